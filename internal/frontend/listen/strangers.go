package listen

import (
	"container/list"
	"net/netip"
	"sync"
	"syscall"
)

// Strangers bounds the connections that have not logged in: so many from one address, and twice that in all.
// A newcomer pushes the oldest out. Refusing it instead would let a guesser shut out all who share his address.
type Strangers struct {
	limit, total int

	mu        sync.Mutex
	all       list.List // of *stranger, oldest first, as are the others
	byAddress map[netip.Addr]*list.List
}

type stranger struct {
	from            netip.Addr
	evict           func()
	inAll, atOrigin *list.Element // nil once it has left
}

// NewStrangers takes the limit for one address.
func NewStrangers(limit int) *Strangers {
	s := &Strangers{limit: limit, total: 2 * limit, byAddress: map[netip.Addr]*list.List{}}
	// Deliveries and the store need files too.
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		s.total = int(min(uint64(s.total), uint64(files.Cur)/2))
	}
	return s
}

// Add counts a connection until leave is first called. It calls evict, which must not wait, if it has to go.
func (s *Strangers) Add(from netip.Addr, evict func()) (leave func()) {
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
