package fairness

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"
)

const (
	placesPerCore = 16
	// maxDoorWait leaves whoever is let in half of the minute that it has to log in.
	maxDoorWait = 30 * time.Second
	// A ticket is spent once its client has kept us waiting for patience in all, or has had more turns or input than a login takes.
	patience    = 2 * time.Second
	loginTurns  = 64
	ticketInput = 8 << 10

	maxFamiliar = 1 << 17
)

var errCrowd = errors.New("too many clients are logging in")

// The door lets strangers in to what is costly, a TLS handshake and a password's hash, no faster than the
// server finishes with them. So a crowd waits before it has cost anything (journal/the-door.md).
//
// A place is taken only while a stranger waits for our cores or uses them, so slow clients and throttled guessers
// take none. One who is inside gets a place back without waiting, even if that makes too many. All from one address share a place.
type door struct {
	places int

	mu       sync.Mutex
	taken    map[netip.Addr]int  // by how many strangers
	familiar map[netip.Addr]bool // somebody has logged in from there
	waiting  [2]queue            // the unfamiliar and the familiar, who go by turns
	last     int                 // which of those went last
}

type stage int

const (
	outside stage = iota // it has asked for nothing costly
	atDoor
	inside
	spent // it has logged in, left, or had its chance
)

// A need is something of ours that a stranger waits for or uses.
type need int

const (
	aTurn need = iota
	aHash
	needs
)

// A Ticket is one stranger's way through the door. It is safe for concurrent use.
type Ticket struct {
	door *door
	turn *Turn // stands in the door's queue

	// Under the door's lock.
	stage     stage
	needs     [needs]bool
	turns     int
	hashed    bool
	idleSince time.Time     // while it needs nothing
	idled     time.Duration // before that
}

// enter waits to be let in, unless that is behind it. It then has the need.
func (t *Ticket) enter(ctx context.Context, n need) error {
	d := t.door
	d.mu.Lock()
	defer d.mu.Unlock()
	t.set(n, true)
	if t.stage != outside {
		return nil
	}
	line := &d.waiting[0]
	if d.familiar[t.turn.from] {
		line = &d.waiting[1]
	}
	t.stage, t.turn.granted = atDoor, make(chan struct{})
	line.push(t.turn)
	d.admit()

	d.mu.Unlock()
	select {
	case <-t.turn.granted:
	case <-ctx.Done():
	case <-time.After(maxDoorWait):
	}
	d.mu.Lock()
	if t.stage != atDoor {
		return nil
	}
	line.remove(t.turn)
	t.stage, t.needs[n] = outside, false
	return errCrowd
}

func (d *door) admit() {
	for len(d.taken) < d.places {
		if !d.waiting[1-d.last].empty() {
			d.last = 1 - d.last
		}
		line := &d.waiting[d.last]
		if line.empty() {
			return
		}
		t := line.next().ticket
		line.remove(t.turn)
		t.stage = inside
		d.taken[t.turn.from]++
		close(t.turn.granted)
	}
}

func (d *door) vacate(from netip.Addr) {
	d.taken[from]--
	if d.taken[from] == 0 {
		delete(d.taken, from)
		d.admit()
	}
}

func (t *Ticket) inNeed() bool { return t.needs[aTurn] || t.needs[aHash] }

// set notes a need or its end, under the door's lock.
func (t *Ticket) set(n need, has bool) {
	had := t.inNeed()
	t.needs[n] = has
	switch {
	case t.stage != inside || had == t.inNeed():
	case had:
		t.idleSince = time.Now()
		t.door.vacate(t.turn.from)
	case t.hashed && n == aTurn, t.turns >= loginTurns, t.overdue(): // a turn after a hash is for a refusal
		t.stage = spent
	default:
		t.turns++
		t.idled += time.Since(t.idleSince)
		t.door.taken[t.turn.from]++
	}
}

func (t *Ticket) overdue() bool { return t.idled+time.Since(t.idleSince) > patience }

// note is set, for a ticket that may be nil.
func (t *Ticket) note(n need, has bool) {
	if t != nil {
		t.door.mu.Lock()
		defer t.door.mu.Unlock()
		t.set(n, has)
	}
}

// end spends the ticket.
func (t *Ticket) end(loggedIn bool) {
	d := t.door
	d.mu.Lock()
	defer d.mu.Unlock()
	if t.stage == inside {
		t.stage = spent
		if t.inNeed() {
			d.vacate(t.turn.from)
		}
	}
	if loggedIn {
		if len(d.familiar) >= maxFamiliar {
			clear(d.familiar)
		}
		d.familiar[t.turn.from] = true
	}
}

// Owed reports whether the stranger is waiting for the server, or is part of the way through a login at a fair pace.
func (t *Ticket) Owed() bool {
	t.door.mu.Lock()
	defer t.door.mu.Unlock()
	return t.stage == atDoor || t.stage == inside && (t.inNeed() || !t.overdue())
}

// BeginHash waits at the door if need be, and reports whether the connection has tried a password before. Unless it fails, call EndHash.
func (t *Ticket) BeginHash(ctx context.Context) (again bool, _ error) {
	err := t.enter(ctx, aHash)
	t.door.mu.Lock()
	defer t.door.mu.Unlock()
	return t.hashed && t.stage == spent, err
}

// EndHash undoes BeginHash.
func (t *Ticket) EndHash() {
	t.door.mu.Lock()
	defer t.door.mu.Unlock()
	t.hashed = true
	t.set(aHash, false)
}
