package merge_test

import (
	"math"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// outage is a race in which a lodges, and is then lost. Both sides begin with the message x in INBOX.
type outage struct {
	race
	stream []merge.Lodgment
}

func newOutage(t *testing.T) *outage {
	o := &outage{race: newRace(t)}
	o.a.Self.Bin.Keeps, o.b.Self.Bin.Keeps = true, true
	o.bring('x')
	handOver(o.a, o.b)
	return o
}

func (o *outage) bring(letter byte) {
	o.must(o.a.Deliver(mailbox.ID{letter}, merge.Mail{Content: mailbox.ContentID{letter}}, "", mailbox.Quota{}))
}

// answer lodges what a has done, and returns the letters whose bodies go along.
func (o *outage) answer() (letters string) {
	var cursor ledger.Position
	if n := len(o.stream); n > 0 {
		cursor = o.stream[n-1].Last()
	}
	l, bodies := o.a.Lodge(cursor, math.MaxInt)
	var stored merge.Lodgment
	o.must(codec.Decode(codec.Append(nil, &l), &stored))
	o.stream = append(o.stream, stored)
	for _, id := range bodies {
		letters += string(id[:1])
	}
	return letters
}

func (o *outage) read() {
	o.Helper()
	for i := range o.stream {
		if !o.b.InheritLodged(&o.stream[i]) {
			o.Fatalf("entry %d was refused", i)
		}
	}
}

func (o *outage) admit() {
	var all []merge.Change
	for _, l := range o.stream {
		all = append(all, l.Changes...)
	}
	o.b.AdoptLodged(all)
}

// wantIn checks where b has a letter. It has none in "".
func (o *outage) wantIn(letter byte, want string) {
	o.Helper()
	var got string
	if m := o.b.Ledger.Survivor(mailbox.ID{letter}); m != nil {
		got = o.b.Ledger.Folder(m.Folder).Fact.Name
	}
	if got != want {
		o.Errorf("%c is in %q, want %q", letter, got, want)
	}
}

func TestABodyIsLodgedOnceWithTheLineThatMadeIt(t *testing.T) {
	o := newOutage(t)
	o.bring('y')
	first := o.answer()
	o.moveAll(o.a, mailbox.Inbox, "Sent")
	o.a.Retell()
	if second := o.answer(); first != "y" || second != "" {
		t.Errorf("the answers lodge the bodies %q and %q", first, second)
	}
	if got := o.a.BodiesAtRisk(); !slices.Equal(got, []mailbox.ContentID{{'x'}}) {
		t.Errorf("the peer has confirmed only the fact of x, and the bodies at risk are %q", got)
	}
}

func TestALodgmentBehindAHoleWaits(t *testing.T) {
	o := newOutage(t)
	for _, letter := range []byte("yz") {
		o.bring(letter)
		o.answer()
	}
	if o.b.InheritLodged(&o.stream[1]) {
		t.Error("the second entry was taken before the first")
	}
	o.read()
	o.wantIn('y', mailbox.Inbox)
	o.wantIn('z', mailbox.Inbox)
}

func TestALodgedMoveRescues(t *testing.T) {
	for name, meanwhile := range map[string]func(*outage){
		"from a deletion that never crossed":        func(*outage) {},
		"from a deletion that the lost disk stored": func(o *outage) { handOver(o.b, o.a) },
		"that had crossed":                          func(o *outage) { tell(o.a, o.b) },
		"after the rebuild":                         func(o *outage) { o.b.Resupply(new(merge.Offering), 1000) },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t)
			o.moveAll(o.a, mailbox.Inbox, "Sent")
			o.answer()
			o.removeFirst(o.b, mailbox.Inbox)
			meanwhile(o)
			o.read()
			o.wantIn('x', "Sent")
		})
	}
}

func TestARescuedCopyFollowsLaterLodgments(t *testing.T) {
	o := newOutage(t)
	o.moveAll(o.a, mailbox.Inbox, "Sent")
	o.answer()
	o.moveAll(o.a, "Sent", "Junk")
	o.answer()
	o.removeFirst(o.b, mailbox.Inbox)
	o.read()
	o.wantIn('x', "Junk")

	o.removeFirst(o.a, "Junk")
	o.answer()
	o.read()
	o.wantIn('x', "")
}

func TestAUIDThatALostDiskShowedGoneIsGivenUpAfterTheRebuild(t *testing.T) {
	o := newOutage(t)
	for range 2 {
		o.moveAll(o.a, mailbox.Inbox, "Sent")
		o.moveAll(o.a, "Sent", mailbox.Inbox)
	}
	o.answer()
	o.b.Resupply(new(merge.Offering), 1000)
	_, before := o.only(o.b, mailbox.Inbox)
	o.read()
	if _, after := o.only(o.b, mailbox.Inbox); after.UID == before.UID {
		t.Errorf("the message still has UID %d", after.UID)
	}
}

func TestALodgedHoldKeepsWhatWasDeletedUnderIt(t *testing.T) {
	o := newOutage(t)
	o.b.Self.Bin.Keeps = false
	o.a.SetLegalHold(true)
	o.bring('y')
	o.answer()
	o.removeFirst(o.a, mailbox.Inbox)
	o.removeFirst(o.a, mailbox.Inbox)
	o.answer()
	o.read()
	if bin := o.b.Ledger.Bin; !bin.Held || bin.Messages != 2 || o.b.Ledger.Messages != 0 {
		t.Errorf("%d messages are left, and the bin is %+v", o.b.Ledger.Messages, bin)
	}
}

func TestAStreamThatIsPutBackRevivesNoErasedMail(t *testing.T) {
	o := newOutage(t)
	o.bring('y')
	o.answer()
	o.read()
	o.must(o.b.Erase())
	if o.read(); o.b.HasMail() {
		t.Error("the erased account has mail again")
	}
}

func TestAnAdmittedStreamGivesOnlyItsMailAndItsHold(t *testing.T) {
	o := newOutage(t)
	o.bring('y')
	o.answer()
	o.removeFirst(o.a, mailbox.Inbox)
	o.removeFirst(o.a, mailbox.Inbox)
	o.bring('z')
	o.answer()
	o.must(o.a.Create("Work", ""))
	o.moveAll(o.a, mailbox.Inbox, "Work")
	o.a.SetLegalHold(true)
	o.answer()
	o.admit()
	o.wantIn('x', mailbox.Inbox)
	o.wantIn('y', "")
	o.wantIn('z', "Work")
	if !o.b.Ledger.Bin.Held {
		t.Error("the hold was dropped")
	}
}

func TestALodgedBodyRepairsAMessageThatWasGivenUp(t *testing.T) {
	o := newOutage(t)
	o.b.SetLost(mailbox.ID{'x'}, true)
	o.answer()
	if o.read(); len(o.b.Ledger.AllLost()) > 0 {
		t.Error("the message still counts as lost")
	}
}

func TestALodgmentRetellsTheTreeOnlyIfItChangesThat(t *testing.T) {
	o := newOutage(t)
	o.moveAll(o.a, mailbox.Inbox, "Sent")
	o.answer()
	o.read()
	before := o.b.Ledger.Seq
	o.moveAll(o.a, "Sent", mailbox.Inbox)
	o.answer()
	o.read()
	o.b.Ledger.Log(before, func(line *ledger.Change) bool {
		if line.Folder != nil {
			t.Errorf("a move has retold %s", line.Folder.Name)
		}
		return true
	})
}

// Side b drops its double for a's copy. Side a shows both, and its user deletes a's.
func TestALodgedDeletionSparesADoubleUnlessItsDiskHadTheDrop(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*outage)
		want      int64
	}{
		"the drop never crossed": {func(*outage) {}, 1},
		"b has deleted that copy too": {func(o *outage) {
			o.removeFirst(o.b, o.b.Ledger.Folder(o.b.Ledger.Message(mailbox.ID{'x'}).Folder).Fact.Name)
		}, 1},
		"a had the drop before its user": {func(o *outage) { tell(o.b, o.a) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			o := &outage{race: newRace(t)}
			o.deliver(o.a, 'x', "Junk")
			o.fileByScript(o.b, "Junk", "Junk")
			o.showBoth("Junk")
			c.meanwhile(o)
			o.removeFirst(o.a, "Sent")
			o.answer()
			o.read()
			if o.b.Resupply(new(merge.Offering), math.MaxInt); o.b.Ledger.Messages != c.want {
				t.Errorf("the pair has %d copies, want %d", o.b.Ledger.Messages, c.want)
			}
		})
	}
}

func TestALodgedMoveAndDeletionTakeNoMailThatWeHaveMoved(t *testing.T) {
	o := newOutage(t)
	o.moveAll(o.b, mailbox.Inbox, "Sent")
	o.moveAll(o.a, mailbox.Inbox, "Junk")
	o.answer()
	o.removeFirst(o.a, "Junk")
	o.answer()
	o.read()
	o.wantIn('x', "Sent")
}

// Bug SD4. Side b's last move leaves the message where it is, and a link brings the move that beats it.
func TestALodgedDeletionKnowsWhereAMoveThatALinkOverruledHadGone(t *testing.T) {
	for deletedIn, want := range map[string]string{"Trash": "", "Junk": "Trash", mailbox.Inbox: "Trash"} {
		t.Run(deletedIn, func(t *testing.T) {
			o := newOutage(t)
			o.moveAll(o.a, mailbox.Inbox, "Sent")
			handOver(o.a, o.b)
			o.moveAll(o.b, "Sent", "Trash")
			o.moveAll(o.b, "Trash", "Trash")
			o.moveAll(o.a, "Sent", "Drafts")
			o.moveAll(o.a, "Drafts", deletedIn)
			handOver(o.a, o.b)
			o.wantIn('x', deletedIn)
			o.removeFirst(o.a, deletedIn)
			o.answer()
			o.read()
			o.wantIn('x', want)
		})
	}
}
