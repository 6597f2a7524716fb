package listen

import (
	"container/list"
	"math"
	"net/netip"
	"sync"
	"syscall"
)

// Strangers bounds the connections that have not logged in: so many from one address, and twice that in all.
// A newcomer pushes the oldest out. Refusing it instead would let a guesser shut out all who share his address.
type Strangers struct {
	limit, total int
	within       *Strangers // nil unless a wider limit holds too

	mu        sync.Mutex
	all       list.List // of *stranger, oldest first, as are the others
	byAddress map[netip.Addr]*list.List
}

type stranger struct {
	from            netip.Addr
	evict           func()
	inAll, atOrigin *list.Element // nil once it has left
}

// everyStranger has those of all protocols, who may take half of the process's files. Deliveries and the store need the rest.
var everyStranger = func() *Strangers {
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // or there is no limit that we can know of
	half := int(min(uint64(files.Cur), math.MaxInt32) / 2)
	return &Strangers{limit: half, total: half, byAddress: map[netip.Addr]*list.List{}}
}()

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

// Add counts a connection until leave is first called. It calls evict, which must not wait, once or twice if it has to go.
func (s *Strangers) Add(from netip.Addr, evict func()) (leave func()) {
	leaveOurs := s.add(from, evict)
	if s.within == nil {
		return leaveOurs
	}
	leaveAll := s.within.add(from, evict)
	return func() {
		leaveOurs()
		leaveAll()
	}
}

func (s *Strangers) add(from netip.Addr, evict func()) (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byAddress[from] == nil {
		s.byAddress[from] = list.New()
	}
	neighbours, c := s.byAddress[from], &stranger{from: from, evict: evict}
	c.inAll, c.atOrigin = s.all.PushBack(c), neighbours.PushBack(c)
	switch {
	case neighbours.Len() > s.limit:
		s.evictOldest(neighbours)
	case s.all.Len() > s.total:
		s.evictOldest(&s.all)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(c)
	}
}

func (s *Strangers) evictOldest(of *list.List) {
	c := of.Front().Value.(*stranger)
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
