package protocol

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
)

// One election for a whole side. As a link begins, each side sends the peer its roll: short hashes of the accounts in its queue.
// Of any other account it has nothing to tell and no live mark, until it sends a notice or a bid. So for such an account the peer
//
//   - shows the agreed views at once, if it has nothing to tell either;
//   - shows again what it has shown alone, and leaves the join to the catch-up (see glance.go);
//   - takes the lead with its bid, and does not wait for the answer.
//
// A side takes only what is on its own roll, or what the peer must be given again. So no account is taken by both.
// A hash that two names share, or a page that is never sent, costs only the usual election. See journal/one-election.md.

const (
	rollBits = 24      // of a hash, which then takes about two bytes
	maxRoll  = 1 << 18 // hashes; what lies beyond them counts as on the roll
)

func rollHash(hash uint64) uint32 { return uint32(hash >> (64 - rollBits)) }

// RollPage is the next part of a roll. It speaks for all hashes from the last page's End up to its own.
type RollPage struct {
	Gaps     []uint32 // from each hash to the next
	End      uint32
	Alone    bool // the sender is
	Unfilled bool // its disk is being rebuilt
}

// Code implements codec.Record.
func (p *RollPage) Code(c *codec.Coder) {
	codec.Ints(c, 1, &p.Gaps)
	codec.Int(c, 2, &p.End)
	codec.Bool(c, 3, &p.Alone)
	codec.Bool(c, 4, &p.Unfilled)
}

// Last reports whether the page ends a roll that is complete.
func (p *RollPage) Last() bool { return p.End == 1<<rollBits }

// callsRoll reports whether a disk that has just met its peer has nothing to tell but what is in its queue.
// One that is late offers all its mail, and one that was recovered may have lost a part of its queue.
func callsRoll(d *Disk) bool {
	refilling := d.MayServe() && d.Fill == merge.Filling && d.Late == 0 && !d.Recovered
	return d.PeerProtocol15 && (d.SelfSufficient() || refilling)
}

// RollCall is the part of our roll that has yet to be sent.
type RollCall struct {
	hashes []uint32
	last   uint32 // the hash before those
	limit  uint32 // the last page's End
	page   RollPage
}

// Next returns a page of at most so many hashes, or nil after the last.
func (r *RollCall) Next(most int) *RollPage {
	if r.page.End == r.limit {
		return nil
	}
	page, n := r.page, min(most, len(r.hashes))
	for _, hash := range r.hashes[:n] {
		page.Gaps, r.last = append(page.Gaps, hash-r.last), hash
	}
	if r.hashes, page.End = r.hashes[n:], r.limit; len(r.hashes) > 0 {
		page.End = r.hashes[0]
	}
	r.page.End = page.End
	return &page
}

// NeedsQueue reports whether a side with this disk should read its queue for KnowQueue.
func NeedsQueue(d *Disk) bool { return d.SelfSufficient() || callsRoll(d) }

// roll returns it for a sorted queue.
func (q *Queue) roll(d *Disk) *RollCall {
	r := &RollCall{page: RollPage{Unfilled: !d.SelfSufficient()}}
	if !callsRoll(d) {
		return r
	}
	for _, hash := range q.hashes {
		r.hashes = append(r.hashes, rollHash(hash))
	}
	if r.hashes, r.limit = slices.Compact(r.hashes), 1<<rollBits; len(r.hashes) > maxRoll {
		r.hashes, r.limit = r.hashes[:maxRoll], r.hashes[maxRoll]
	}
	return r
}

// roll is the peer's, as far as it has come.
type roll struct {
	hashes          []uint32
	end             uint32
	alone, unfilled bool
	ignored         bool // a page has been
}

// HearRoll takes the pages of the peer's roll, in order. d is our disk as the meeting left it.
func (s *Side) HearRoll(id uint64, now Moment, d *Disk, page *RollPage) error {
	defer s.lockToChange(now)()
	if !s.on(id) {
		return nil
	}
	// If neither disk is sound, both hand over all that they have. A page makes no sense without those before it.
	if r := &s.link.roll; r.ignored || !d.MayServe() || !d.Refilled() {
		r.ignored = true
		return nil
	}
	return s.link.roll.add(page)
}

func (r *roll) add(page *RollPage) error {
	if page.End <= r.end || page.End > 1<<rollBits || len(r.hashes)+len(page.Gaps) > maxRoll {
		return codec.ErrMalformed
	}
	hashes, hash := r.hashes, uint64(0)
	if len(hashes) > 0 {
		hash = uint64(hashes[len(hashes)-1])
	}
	for _, gap := range page.Gaps {
		if hash += uint64(gap); hash < uint64(r.end) || hash >= uint64(page.End) {
			return codec.ErrMalformed
		}
		hashes = append(hashes, uint32(hash))
	}
	*r = roll{hashes: hashes, end: page.End, alone: page.Alone, unfilled: page.Unfilled}
	return nil
}

// omits reports whether an account is known not to be on the roll.
func (r *roll) omits(name string) bool {
	hash := rollHash(xxhash.Sum64String(name))
	_, found := slices.BinarySearch(r.hashes, hash)
	return hash < r.end && !found
}

// offRoll reports whether the peer's roll omits an account. Once both sides are through, the rolls have nothing more to say.
func (l *link) offRoll(name string) bool { return !(l.through && l.peerThrough) && l.roll.omits(name) }

// quiet reports whether the peer is known to have nothing to tell of an account that has had no election.
func (p *Place) quiet() bool {
	return (p.peerThrough || p.offRoll) && p.attempt == 0 && p.noticed == 0
}

// mayTake reports whether our bid, which has yet to leave, may win whatever the peer's says. A side that is alone gives way only to another.
// Home keeps a tie in which we have shown nothing. And a slow leader's mark would stay live, and keep the peer's clients waiting.
func (s *Side) mayTake(t *seat, a *Account) bool {
	l, ours := &s.link, a.ours
	if t.attempt > 0 || ours.Old || ours.Cedes || l.through || !l.offRoll(t.name) {
		return false
	}
	queued := l.queue != nil && l.queue.has(t.name)
	wins := ours.Alone && !l.roll.alone || a.Rules.Home || a.Ledger.Mark > a.Ledger.Confirmed
	return l.roll.unfilled || queued && wins && !a.place.slow && (ours.Alone || !l.roll.alone)
}

// outranks reports whether a bid of ours is sure to win as it is, though it may have left before the roll came.
func (s *Side) outranks(t *seat, ours *Bid) bool {
	return t.attempt == 0 && ours.Alone && !ours.Old && !ours.Cedes && !s.link.roll.alone && s.link.offRoll(t.name)
}

// leadAtOnce gives us the lead ahead of the peer's bid, if that can't win.
func (s *Side) leadAtOnce(t *seat, ours *Bid, p *Place) {
	if ours.Takes || s.outranks(t, ours) {
		t.hearCede()
		p.read(t)
	}
}
