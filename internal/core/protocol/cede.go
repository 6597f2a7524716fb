package protocol

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A bid has to be read from disk, and the other side's clients wait for it. But an account that was not in the queue when the link came up, and has
// had no bid since, has nothing to tell and no live mark. So a side whose bid is late can cede the lead from memory, and its bid then loses.
// The other is a leader that has yet to join, like any: it shows its own view under its mark, once its notice has been received.

// ballot is how far a side has got in an account's election.
//
//	undecided -> pressed  the peer has asked it to hurry
//	pressed   -> ceded    it knows that its disk has nothing to say
//	those     -> hasBid   its bid is made
//	hasBid    -> granted  the peer has ceded, if only by its roll
//	granted   -> hasBid   the peer's bid has come
type ballot uint8

const (
	undecided ballot = iota
	hasBid
	ceded
	granted // it leads, and can't yield before it has the peer's bid
	pressed
)

// Queue names the accounts that were in a side's queue when a link came up. It has only their hashes, so it may seem to name one more.
type Queue struct{ hashes []uint64 }

// Add adds an account.
func (q *Queue) Add(name string) { q.hashes = append(q.hashes, xxhash.Sum64String(name)) }

func (q *Queue) has(name string) bool {
	_, found := slices.BinarySearch(q.hashes, xxhash.Sum64String(name))
	return found
}

// KnowQueue lets a side cede before it is through. It keeps q, which must have been read after the last step from before the link.
// It returns the roll that the peer is to be sent. d is the disk as the meeting left it.
func (s *Side) KnowQueue(id uint64, now Moment, d *Disk, q *Queue) *RollCall {
	slices.Sort(q.hashes)
	roll := q.roll(d)
	defer s.lockToChange(now)()
	roll.page.Alone = s.alone
	if !s.on(id) || !d.SelfSufficient() { // in a rebuild the peer would take a cession for a sound account's
		return roll
	}
	s.link.queue = q
	var waiting []string
	for i := range s.tables {
		for name, t := range s.tables[i].seats {
			if t.ballot == pressed {
				waiting = append(waiting, name)
			}
		}
	}
	slices.Sort(waiting)
	for _, name := range waiting {
		s.cede(s.find(name))
	}
	return roll
}

// hurryAt returns when a call that waits for the peer's bid should ask for the lead instead. That may be never.
func (a *Account) hurryAt(c *Call) Moment {
	p := &a.place
	awaitsBid := p.role == Unelected && a.ours != nil && !a.hasHurried()
	if !awaitsBid || !a.bothSound() || a.ours.Old { // the peer would take us for stale until we spoke, which a leader needn't
		return never
	}
	return c.began + p.patience
}

// hasHurried lets a side ask once more when the peer is through. One that is rebuilding, or runs 1.1.0, cedes nothing before.
func (a *Account) hasHurried() bool { return a.hurried && (a.hurriedThrough || !a.place.peerThrough) }

func (a *Account) hurry(c *Call) {
	if a.place.now < a.hurryAt(c) {
		return
	}
	a.hurried, a.hurriedThrough = true, a.place.peerThrough
	a.atSeat(func(s *Side, t *seat) { s.link.send(&Signal{Kind: Hurry, Account: a.name, Attempt: t.attempt}) })
}

// cede answers a Hurry, unless only the disk can tell who should lead.
func (s *Side) cede(t *seat) {
	if t.attempt > 0 || t.ballot != undecided && t.ballot != pressed {
		return
	}
	t.ballot = pressed
	current := s.link.through && s.link.peerThrough && !s.alone
	unqueued := s.link.queue != nil && !s.link.queue.has(t.name)
	if current || unqueued {
		t.ballot = ceded
		s.joinUp(t.name) // or we would show our own view beside the leader's, as soon as a young link ended
		s.link.send(&Signal{Kind: Cede, Account: t.name})
	}
}

// hearCede reports whether that has given us the lead. The peer's bid may have overtaken it.
func (t *seat) hearCede() bool {
	if t.role != Unelected {
		return false
	}
	t.role, t.ballot = Leading, granted
	return true
}
