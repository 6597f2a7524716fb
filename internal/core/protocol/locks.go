package protocol

import (
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// Every step and every answer asks the Side, so its accounts are spread over tables, each with a lock of its own.
//
//   - A table's lock guards its seats. Holding it also allows reading all else of the Side.
//   - Changing anything else takes every table's lock. So a lease is still given wholly before a notice, or after it.
//   - That time has merely passed changes nothing. It is noted in passing, under any table's lock.
//   - Many callers notice a pause at once. They take Side.looking first, so that only one takes every table's lock.
//   - The link's debts have a lock of their own, which is taken last.

// table is what a side knows of some of the accounts.
type table struct {
	sync.Mutex
	seated
	together map[string]struct{}    // see Side.alone
	sessions map[string]int32       // see use.go
	slips    map[string][]*HeldSlip // see slipbox.go; oldest first
	read     reading                // of the clocks, in passing
	_        [64]byte               // keeps the next lock out of this one's cache line
}

// seated is forgotten when the link ends.
type seated struct {
	seats  map[string]*seat
	packed map[string]string // more seats; see rest.go
	aside  map[string]*seat
	uses   uses
}

// passing is what callers have noted since every table's lock was last taken. Whoever takes them next brings the Side up to date with it.
// On a starved machine, gathering those locks waits for each holder that has lost its core, and thousands of callers wait behind that.
type passing struct {
	awake, queued atomic.Int64 // for the lease's
}

// advance needs a table's lock. It writes once an instant, so that the cores can share the cache line.
func (s *Side) advance(noted *atomic.Int64, now Moment) {
	for was := noted.Load(); now > Moment(was)+s.instant() && !noted.CompareAndSwap(was, int64(now)); {
		was = noted.Load()
	}
}

// ranUntil notes that the process is running, unless it may have been paused: that is for lease.wake to judge. It needs a table's lock.
func (s *Side) ranUntil(now Moment) bool {
	if now > max(s.awake, Moment(s.passing.awake.Load()))+s.Interval() {
		return false
	}
	s.advance(&s.passing.awake, now)
	return true
}

// takeInPassing needs every table's lock.
func (s *Side) takeInPassing() {
	s.awake = max(s.awake, Moment(s.passing.awake.Load()))
	s.queued = max(s.queued, Moment(s.passing.queued.Load()))
	for i := range s.tables {
		t := &s.tables[i]
		s.latest, t.read = t.read.orLater(s.latest), reading{}
	}
}

func (s *Side) tableOf(name string) *table {
	return &s.tables[xxhash.Sum64String(name)%uint64(len(s.tables))]
}

// anyTable is for a caller that only reads.
func (s *Side) anyTable(now Moment) *table { return &s.tables[uint64(now)>>6%uint64(len(s.tables))] }

func (t *table) lock() *table {
	t.Lock()
	return t
}

// put makes a map when it is first needed, as most tables of a small pair stay empty.
func put[V any](m *map[string]V, name string, value V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[name] = value
}

// lockAndLook locks a table, and has the side look at the clock first if that would change anything.
func (s *Side) lockAndLook(t *table, now Moment) *table {
	t.Lock()
	if !s.mustLook(t, now) {
		return t
	}
	t.Unlock()
	s.looking.Lock()
	defer s.looking.Unlock()
	if s.mustLook(t.lock(), now) {
		t.Unlock()
		unlock := s.lockToChange(now)
		s.look(now)
		unlock()
		t.Lock()
	}
	return t
}

// mustLook needs the table's lock.
func (s *Side) mustLook(t *table, now Moment) bool {
	becomesAlone := s.contact.leaseless() && now >= s.free() && (!s.alone || t.together != nil)
	return becomesAlone || !s.ranUntil(now)
}

// lockToChange is for whatever may change the link or the lease. Unlocking wakes the calls that this concerns.
func (s *Side) lockToChange(now Moment) (unlock func()) {
	for i := range s.tables {
		s.tables[i].Lock()
	}
	s.takeInPassing()
	before, held, given := s.outlook(), s.held, s.given
	lapsed := held <= max(now, s.awake)+2*s.instant() // a call may have read the clock after the caller did
	return func() {
		stirred := s.outlook() != before || lapsed && s.held > held || s.given < given
		for i := range s.tables {
			s.tables[i].Unlock()
		}
		if stirred {
			s.Stirred()
		}
	}
}
