package merge_test

import (
	"math"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// draft appends a message whose bytes go by a letter, and returns its identity.
func (r race) draft(on *merge.Account, letter byte, folder string) mailbox.ID {
	r.Helper()
	_, _, err := on.Add(folder, merge.Mail{Content: mailbox.ContentID{letter}}, mailbox.Quota{})
	r.must(err)
	f, err := on.OpenName(folder)
	r.must(err)
	entries := on.Ledger.Entries(f, 0, mailbox.MaxUID)
	return entries[len(entries)-1].Message
}

func TestARebuildPinsOnlyWhatTheLostDiskMayHaveHadToo(t *testing.T) {
	for peer15, want := range map[bool][]bool{true: {false, true, false, true}, false: {true, true, true, true}} {
		r := newRace(t)
		r.a.Self.Peer15 = peer15
		for loss := range byte(2) { // no record is rewritten in between
			start := 100 * ledger.Age(loss+1)
			r.a.Self.Age = start
			r.deliver(r.a, 2*loss, "")
			r.a.Self.Age = start + 20 - r.a.Self.RetryWindow
			r.deliver(r.a, 2*loss+1, "")
			r.a.Self.Age, r.a.Self.LostSince = start+90, start+20 // however long the outage
			r.a.Self.PeerBirth++
			r.a.Prepare(new(merge.Offering), new(merge.Views), 3000, math.MaxInt)
		}
		var pinned []bool
		for letter := range byte(4) {
			pinned = append(pinned, r.a.Ledger.Message(mailbox.ID{letter}).Pinned)
		}
		if !slices.Equal(pinned, want) {
			t.Errorf("with Peer15=%v: pinned are %v, want %v", peer15, pinned, want)
		}
	}
}

func TestAMoveCarriesEveryTombstone(t *testing.T) {
	r := newRace(t)
	id := r.draft(r.a, 'x', "Drafts")
	r.removeFirst(r.a, "Drafts")
	r.open("Drafts")
	r.b.Vacate()
	p, _ := r.a.Pack(r.b.Outline())
	r.must(r.b.Mirror(p))
	if m := r.b.Ledger.Message(id); m == nil || !m.Gone || m.Delivered || m.Was != [8]byte{'x'} {
		t.Errorf("the new pair has %+v", m)
	}
}

// Bug O9. The user's choice comes between two batches of the late disk's.
func TestALateDiskSparesTheCopyThatAUserKeptMeanwhile(t *testing.T) {
	r := newRace(t)
	r.a.Self.Bin.Keeps, r.b.Self.Bin.Keeps, r.b.Self.Peer15 = true, true, true
	r.draft(r.b, 'w', "Drafts")
	r.draft(r.b, 'x', "Drafts")
	r.draft(r.b, 'x', "Sent")
	tell(r.b, r.a)
	r.a.Ledger.PinDeliveries(0, 0, true)
	r.removeFirst(r.b, "Drafts")
	r.removeFirst(r.b, "Drafts")
	tombstones := r.lateTombstones(r.b)
	slices.SortFunc(tombstones, func(x, y merge.Change) int { return int(x.Message.Was[0]) - int(y.Message.Was[0]) })
	r.a.MergeLate(tombstones[:1])
	r.removeFirst(r.a, "Sent")
	r.a.MergeLate(tombstones[1:])
	live := r.a.Ledger.MessagesWhere(func(m *ledger.Message) bool { return !m.Gone })
	if len(live) != 1 || live[0].Content != (mailbox.ContentID{'x'}) {
		t.Errorf("%d messages are left, want only one x", len(live))
	}
}

// lateTombstones returns those that a disk offers when it turns up after a gap, with its deletions long agreed.
func (r race) lateTombstones(of *merge.Account) []merge.Change {
	_, err := of.OpenName("Drafts")
	r.must(err)
	of.Ledger.Trim(of.Ledger.Seq, 0)
	self := of.Self
	self.Late = 1
	of.Begin(self)
	offered, _ := of.ChangesAfter(of.Ledger.Stored, math.MaxInt)
	return slices.DeleteFunc(offered, func(ch merge.Change) bool { return ch.Message == nil || !ch.Message.Gone })
}

func TestALateDiskGivesTheLastReleaseNoTombstoneThatItWouldHavePruned(t *testing.T) {
	for peer15, want := range map[bool]int{true: 1, false: 0} {
		r := newRace(t)
		r.b.Self.Peer15 = peer15
		r.draft(r.b, 'x', "Drafts")
		r.removeFirst(r.b, "Drafts")
		if got := len(r.lateTombstones(r.b)); got != want {
			t.Errorf("with Peer15=%v it offers %d, want %d", peer15, got, want)
		}
	}
}
