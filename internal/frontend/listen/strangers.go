package listen

import (
	"cmp"
	"container/list"
	"net/netip"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/support/openfiles"
)

// Strangers bounds the connections that have not logged in: so many from one address, and twice that in all.
// A newcomer pushes the oldest out. Refusing it instead would let a guesser shut out all who share his address.
// But one who is owed, as it is waiting for the server, stays: or in a crowd each would go just before its turn.
type Strangers struct {
	limit, total int
	within       *Strangers // nil unless a wider limit holds too

	mu        sync.Mutex
	all       list.List // of *stranger, oldest first, as are the others
	byAddress map[netip.Addr]*list.List
}

// few is how many strangers are looked at for one eviction, and how many connections one mail client makes.
const few = 4

type stranger struct {
	from            netip.Addr
	came            time.Time
	owed            func() bool
	evict           func()
	inAll, atOrigin *list.Element // nil once it has left
}

// everyStranger has those of all protocols, who may take the files that sessions have no use for. See Budgeted.
var everyStranger = NewSubset(openfiles.Process.Clients())

// CountStrangers returns how many the process has.
func CountStrangers() int {
	everyStranger.mu.Lock()
	defer everyStranger.mu.Unlock()
	return everyStranger.all.Len()
}

// NewStrangers returns one protocol's. It takes the limit for one address.
func NewStrangers(limit int) *Strangers {
	s := NewSubset(limit)
	s.within = everyStranger
	return s
}

// NewSubset is NewStrangers for some of those that another list has already.
func NewSubset(limit int) *Strangers {
	return &Strangers{limit: limit, total: 2 * limit, byAddress: map[netip.Addr]*list.List{}}
}

// Add counts a connection until leave is first called. It calls evict once or twice if it has to go. Neither that nor owed may wait.
func (s *Strangers) Add(from netip.Addr, owed func() bool, evict func()) (leave func()) {
	leaveOurs := s.add(from, owed, evict)
	if s.within == nil {
		return leaveOurs
	}
	leaveAll := s.within.add(from, owed, evict)
	return func() {
		leaveOurs()
		leaveAll()
	}
}

func (s *Strangers) add(from netip.Addr, owed func() bool, evict func()) (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byAddress[from] == nil {
		s.byAddress[from] = list.New()
	}
	neighbours, c := s.byAddress[from], &stranger{from: from, came: time.Now(), owed: owed, evict: evict}
	c.inAll, c.atOrigin = s.all.PushBack(c), neighbours.PushBack(c)
	switch {
	case neighbours.Len() > s.limit:
		s.evict(s.choose(neighbours, c))
	case s.all.Len() > s.total:
		s.evict(s.choose(&s.all, c))
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(c)
	}
}

// choose returns who must go for a newcomer. If a few in a row are owed, and none has more neighbours, that is itself.
func (s *Strangers) choose(of *list.List, newcomer *stranger) *stranger {
	return cmp.Or(s.search(of, min(few, of.Len()-1), s.byAddress[newcomer.from].Len()+1), newcomer)
}

// search returns the first of the oldest n that is not owed. Those that it passes go to the back. If all are
// owed, it returns the newest from the largest of their addresses, if that has more than most, and otherwise nil.
func (s *Strangers) search(of *list.List, n, most int) (last *stranger) {
	for range n {
		c := of.Front().Value.(*stranger)
		if !c.owed() {
			return c
		}
		of.MoveToBack(of.Front())
		if neighbours := s.byAddress[c.from]; neighbours.Len() > most {
			last, most = neighbours.Back().Value.(*stranger), neighbours.Len()
		}
	}
	return last
}

// evictSilent evicts the first in line, if there are more than keep, and it has kept the server waiting for so long.
func (s *Strangers) evictSilent(keep int, silence time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all.Len() <= keep {
		return
	}
	first := s.all.Front().Value.(*stranger)
	switch {
	case first.owed():
		s.all.MoveToBack(first.inAll)
	case time.Since(first.came) >= silence:
		s.evict(first)
	}
}

// mostPassed bounds the search for one who is not owed, when the alternative is to turn a connection away.
const mostPassed = 256

// evictAny evicts the first in line who is not owed, or else the newest from an address that has more than a few.
// It reports whether there was either.
func (s *Strangers) evictAny() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.search(&s.all, min(mostPassed, s.all.Len()), few)
	if c != nil {
		s.evict(c)
	}
	return c != nil
}

func (s *Strangers) evict(c *stranger) {
	s.remove(c)
	c.evict()
}

func (s *Strangers) remove(c *stranger) {
	if c.inAll == nil {
		return
	}
	neighbours := s.byAddress[c.from]
	s.all.Remove(c.inAll)
	if neighbours.Remove(c.atOrigin); neighbours.Len() == 0 {
		delete(s.byAddress, c.from)
	}
	c.inAll, c.atOrigin = nil, nil
}
