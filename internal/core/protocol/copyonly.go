package protocol

import (
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/core/merge"
)

// On a bad network the sides are apart, so that no client waits for it. But they keep a copy-only link, which carries each
// side's log and its bodies, and nothing else: no lease, bid, report or verdict. To every other rule it is no link at all.
// What it leaves on the disks is what an ordinary link leaves that ends just before each join.
//
// A link is of one kind from its greeting to its end. To change that, a side ends it.

// Why a side ends a link, so that the next is of the other kind.
var (
	ErrBadNetwork = errors.New("the network is losing packets, or keeps breaking")
	ErrRecovered  = errors.New("the network has recovered")
)

// A Wish is the kind of link that a side would have. A link is copy-only if either wishes that, and the other can bear it.
type Wish uint8

// The wishes.
const (
	NeedsFull   Wish = iota // its disk, or its peer's, needs what only a full link does; so says every release before 13
	PrefersFull             // the network seems good
	PrefersCopyOnly
)

func copyOnly(ours, theirs Wish) bool {
	return min(ours, theirs) != NeedsFull && max(ours, theirs) == PrefersCopyOnly
}

// wishes is one side's: as it said with its first Ready, which decides the link's kind, and as it last said.
type wishes struct{ first, last Wish }

func (s *Side) wish() Wish {
	switch {
	case !s.link.mayCopy:
		return NeedsFull
	case s.network.bad, s.hearsay != 0:
		return PrefersCopyOnly
	}
	return PrefersFull
}

// hearsayTime is how long a side remembers that its absent peer found the network bad. It covers a reboot.
const hearsayTime = 10 * time.Minute

// keepPeersWish is for the end of a link. A peer that restarts forgets what it knew, and perhaps only its packets are lost.
// The sides would then join until it had found out again, and each join can cost a message its UID.
func (s *Side) keepPeersWish(now Moment) {
	if s.contact == copying && s.link.theirs.last == PrefersCopyOnly {
		s.hearsay = now + hearsayTime
	}
}

// ageHearsay drops it once the peer has had the time to judge for itself, or the sides have had to join anyway.
func (s *Side) ageHearsay(now Moment) {
	judged := s.contact == copying && now >= s.link.opened+calmTime
	if judged || s.contact == linked || now >= s.hearsay {
		s.hearsay = 0
	}
}

// MayCopyOnly says that this side could do with a copy-only link: it may serve alone, and no disk is being rebuilt.
// That counts for the present link if it comes before Met. The link's version must be 13 or more.
func (s *Side) MayCopyOnly(id uint64, now Moment) {
	defer s.lockToChange(now)()
	if s.on(id) {
		s.link.mayCopy = true
	}
}

// MetAnother comes before Met, if the peer is not the machine that it was. What was found of the path to that says nothing of this one.
func (s *Side) MetAnother(now Moment) {
	defer s.lockToChange(now)()
	s.network, s.hearsay = network{}, 0
}

// SelfSufficient reports whether a disk that has just met its peer needs nothing of it but its changes.
func (d *Disk) SelfSufficient() bool { return d.MayServe() && d.Fill == merge.Rebuilt }

// openCopyOnly ends the greeting. The peer holds no lease, as its last ended with its last link.
func (s *Side) openCopyOnly(now Moment) {
	s.contact, s.mature = copying, true
	s.endGrace()
	s.silent, s.given = min(s.silent, now), min(s.given, now)
}

// unfit returns why the network calls for another link, if it does.
func (s *Side) unfit(now Moment) error {
	bad := copyOnly(s.wish(), s.link.theirs.last)
	switch {
	case s.contact == linked && bad:
		return ErrBadNetwork
	case s.contact == linked && s.network.stuck(now, s.Timing):
		return ErrStuck
	case s.contact == copying && !bad:
		return ErrRecovered
	case s.contact == copying && min(s.network.calm, s.network.moving, s.network.stalled) >= stuckTime: // until then new connections would fare no better
		return ErrStuck
	}
	return nil
}

// CopyOnly returns the link's id if it is copy-only, and otherwise 0.
func (s *Side) CopyOnly() uint64 {
	defer s.tables[0].lock().Unlock()
	if s.contact != copying {
		return 0
	}
	return s.link.id
}

// copies reports whether the account's changes cross a copy-only link. One that is not sound waits for a full one.
func (a *Account) copies() bool {
	return a.place.copyOnly != 0 && !a.place.aside && a.Trusted() && !a.Rules.OwesResupply()
}

// sendCopies is advance on a copy-only link. All of the log goes as new work, so that the peer pulls each body.
func (a *Account) sendCopies() {
	if !a.spoken {
		a.atSeat(func(*Side, *seat) { a.spoken = true })
		a.Rules.ListAwaited() // no stream will bring them
	}
	if a.spoken {
		a.backlog = 0
		a.send()
		if a.Ledger.Stored >= a.Ledger.Own {
			a.endAside()
		}
	}
}

// takeCopies is Receive on a copy-only link.
func (a *Account) takeCopies(m *Message) {
	a.garbled = !a.copies()
	if a.garbled {
		return
	}
	if m.Through > 0 {
		a.takeChanges(m)
	}
	if m.Holding != nil {
		a.confirm(m.Holding)
	}
}
