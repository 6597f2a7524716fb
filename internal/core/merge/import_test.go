package merge_test

import (
	"fmt"
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

// importRest brings what an account has yet to get of a folder with six messages, so many at a time.
func importRest(t *testing.T, a *merge.Account, batch mailbox.UID) {
	t.Helper()
	const through = 7
	for from := max(a.Ledger.Name("Old").Fact.Arrival.Next, 1); from < through; from = min(from+batch, through) {
		in := &merge.Import{Name: "Old", Validity: 7, HighWater: mailbox.HighWater{Next: 7}, From: from, Through: min(from+batch, through)}
		for uid := from; uid < in.Through; uid++ {
			in.Entries = append(in.Entries, mailbox.Entry{UID: uid, Content: mailbox.ContentID{byte(uid / 2)}}) // some have the same bytes
		}
		if _, err := a.Import(in); err != nil {
			t.Fatal(err)
		}
	}
}

// Bug E7. Home's disk is lost when any part of its log has crossed. The import is run again, in batches of another size, and then that disk turns up.
func TestAnImportThatIsRunAgainAfterALostDiskDoublesNothing(t *testing.T) {
	home := emptyAccount(1)
	importRest(t, home, 3)
	log, _ := home.ChangesAfter(0, math.MaxInt)
	for lines := range len(log) + 1 {
		for _, batch := range []mailbox.UID{1, 6} {
			survivor := emptyAccount(2)
			survivor.Merge(log[:lines])
			survivor.Tree()
			importRest(t, survivor, batch)
			survivor.MergeLate(log)
			f, err := survivor.OpenName("Old")
			if err != nil || f.Messages != 6 || survivor.Ledger.Messages != 6 {
				t.Fatalf("after %d changes, and batches of %d, the account has %d messages of 6 (%v)", lines, batch, survivor.Ledger.Messages, err)
			}
		}
	}
}

// The sender has counted the messages with those bytes, and one is missing, though not the one with that UID.
func TestAnImportTakesTheMailThatItsSenderHasFoundAbsent(t *testing.T) {
	a := emptyAccount(1)
	importRest(t, a, 6)
	again := mailbox.Entry{UID: 6, Content: mailbox.ContentID{3}}
	_, err := a.Import(&merge.Import{Name: "Old", Validity: 7, HighWater: mailbox.HighWater{Next: 7}, From: 6, Through: 7, Rewinds: true, Repeats: 7, Entries: []mailbox.Entry{again}})
	if err != nil || a.Ledger.Messages != 7 {
		t.Errorf("the account has %d messages (%v)", a.Ledger.Messages, err)
	}
}

// cache is what clients have seen of a folder, on either side.
type cache struct {
	race
	folder   string
	messages map[[2]uint32]mailbox.ID // by UIDVALIDITY and UID
	highest  map[uint32]mailbox.HighWater
}

// look fails if a number has named another message, or if the numbers must not have fallen and have.
func (c cache) look(a *merge.Account, mayFall bool) *ledger.Folder {
	c.Helper()
	f, err := a.OpenName(c.folder)
	if err != nil {
		return nil
	}
	for _, e := range a.Ledger.Entries(f, 0, mailbox.MaxUID) {
		number := [2]uint32{f.Validity, uint32(e.UID)}
		if was, seen := c.messages[number]; seen && was != e.Message {
			c.Fatalf("UID %d of UIDVALIDITY %d has named another message", e.UID, f.Validity)
		}
		c.messages[number] = e.Message
	}
	if was := c.highest[f.Validity]; !mayFall && (f.Next < was.Next || f.ModSeq < was.ModSeq) {
		c.Fatalf("UIDVALIDITY %d has gone from %+v to %+v", f.Validity, was, f.HighWater)
	}
	c.highest[f.Validity] = c.highest[f.Validity].Max(f.HighWater)
	return f
}

// bring imports from a source whose UIDNEXT is next, in batches that end at those UIDs. A long batch ends in a gap.
func (c cache) bring(home, peer *merge.Account, validity uint32, next mailbox.UID, ends ...mailbox.UID) {
	c.Helper()
	for _, through := range ends {
		home.Tree()
		in := &merge.Import{Name: c.folder, Validity: validity, HighWater: mailbox.HighWater{Next: next}, From: 1, Through: through}
		if last := home.Ledger.Name(c.folder).Fact.Arrival; last.Validity == validity {
			in.From = last.Next
		}
		for uid := in.From; uid < min(through, in.From+2*mailbox.BlockUIDs); uid++ {
			in.Entries = append(in.Entries, mailbox.Entry{UID: uid, Content: mailbox.ContentID{byte(uid)}})
		}
		seq := home.Ledger.Seq
		if c.must(home.Announce(in)); home.Ledger.Seq > seq {
			handOver(home, peer)
		}
		_, err := home.Import(in)
		c.must(err)
		c.look(home, false)
	}
}

// Bug E11. Home shows a folder's first batch alone, with new mail above it. Its disk is lost when any part of that has crossed, and the import is run again.
func TestAFirstBatchOnALostDiskLeavesNoUIDWithTwoMessages(t *testing.T) {
	eachImport(t, func(t *testing.T, folder string, validity uint32) {
		for _, ends := range [][]mailbox.UID{{4}, {2, 4}} {
			for _, again := range [][]mailbox.UID{{4}, {6}, {5, 6}} {
				for lines, more := 0, true; more; lines++ {
					c := cache{newRace(t), folder, map[[2]uint32]mailbox.ID{}, map[uint32]mailbox.HighWater{}}
					c.bring(c.a, c.b, validity, 4, ends...)
					c.deliver(c.a, 'a', folder)
					c.look(c.a, false)
					log, _ := c.a.ChangesAfter(c.a.Ledger.Stored, math.MaxInt)
					c.b.Merge(log[:lines])
					more = lines < len(log)

					c.b.Self.Harmful++
					c.b.Resupply(new(merge.Offering), math.MaxInt)
					c.b.Home, c.b.Stance = true, merge.Joined // as home's new disk has the same
					c.bring(c.b, emptyAccount(9), validity, again[len(again)-1], again...)
					c.deliver(c.b, 'b', folder)
					f := c.look(c.b, false)
					if got, _ := c.b.Ledger.Entry(f, 1); lines == 0 && (f.Validity != validity || got.Content != mailbox.ContentID{1}) {
						t.Fatalf("the first batch has not kept the source's numbers: %+v", f.View)
					}
					c.b.MergeLate(log)
					if f = c.look(c.b, false); f.Messages != uint32(again[len(again)-1])-1+2 {
						t.Fatalf("after %d changes, and batches to %v and %v, it has %d messages", lines, ends, again, f.Messages)
					}
				}
			}
		}
	})
}

// eachImport tries a folder that the pair has and a new one, under UIDVALIDITYs below and above the pair's.
func eachImport(t *testing.T, story func(t *testing.T, folder string, validity uint32)) {
	for _, folder := range []string{mailbox.Inbox, "Work"} {
		for _, validity := range []uint32{7, 7000} {
			t.Run(fmt.Sprint(folder, validity), func(t *testing.T) { story(t, folder, validity) })
		}
	}
}

// Bug E12. The link ends when any part of the log has crossed, and no verdict. The other side takes mail, and shows the folder alone.
func TestASideThatLacksAnImportsNumbersIssuesNoneUnderItsUIDValidity(t *testing.T) {
	const next = mailbox.BlockUIDs + 10 // the source has used some of that side's UIDs
	eachImport(t, func(t *testing.T, folder string, validity uint32) {
		for lines, more := 0, true; more; lines++ {
			c := cache{newRace(t), folder, map[[2]uint32]mailbox.ID{}, map[uint32]mailbox.HighWater{}}
			c.bring(c.a, c.b, validity, next, next)
			log, _ := c.a.ChangesAfter(c.a.Ledger.Stored, math.MaxInt)
			if lines > 0 {
				lines = max(lines, len(log)-3)
			}
			c.b.Merge(log[:lines])
			more = lines < len(log)
			c.deliver(c.b, 'b', folder)
			c.look(c.b, true)
		}
	})
}

// agree ends a round that a leads.
func (c cache) agree() {
	handOver(c.a, c.b)
	c.b.Apply(views(c.a), c.b.Ledger.Seq)
}

// Bug E12. Both sides have the first batch. The link ends when a part of the next has crossed, in the same run or a later one, and no verdict.
func TestASideThatIsAloneIssuesNoUIDThatAnImportMayHaveBrought(t *testing.T) {
	const next = mailbox.BlockUIDs + 10
	eachImport(t, func(t *testing.T, folder string, validity uint32) {
		for _, firstNext := range []mailbox.UID{2, next} {
			for _, part := range []int{0, 1, 2} {
				c := cache{newRace(t), folder, map[[2]uint32]mailbox.ID{}, map[uint32]mailbox.HighWater{}}
				c.bring(c.a, c.b, validity, firstNext, 2)
				c.agree()
				c.bring(c.a, c.b, validity, next, next)
				log := wholeLog(c.a)
				c.b.Merge(log[:len(log)*part/2])
				c.deliver(c.b, 'b', folder)
				if f := c.look(c.b, true); f.Validity != validity {
					t.Fatalf("it has UIDVALIDITY %d", f.Validity)
				}
			}
		}
	})
}

// Bug E11. A later batch has gone further than a jump does, and is lost with its disk, with new mail above it.
func TestAJumpPassesTheUIDsThatAnImportMayHaveBrought(t *testing.T) {
	const next = 100_000_000
	eachImport(t, func(t *testing.T, folder string, validity uint32) {
		for _, part := range []int{0, 1, 2} {
			c := cache{newRace(t), folder, map[[2]uint32]mailbox.ID{}, map[uint32]mailbox.HighWater{}}
			c.bring(c.a, c.b, validity, 2, 2)
			c.agree()
			c.bring(c.a, c.b, validity, next, next)
			log := wholeLog(c.a)
			c.b.Merge(log[:len(log)*part/2])
			c.deliver(c.a, 'a', folder)
			c.look(c.a, false)

			c.b.Self.Harmful++
			c.b.Resupply(new(merge.Offering), math.MaxInt)
			c.b.Home, c.b.Stance = true, merge.Joined
			c.look(c.b, false)
			c.bring(c.b, emptyAccount(9), validity, next, next)
			c.deliver(c.b, 'b', folder)
			c.look(c.b, false)
		}
	})
}

// Bug J14. Home has imported a batch, and loses its peer's disk before that is agreed. So the batch is promoted, which is no user's change.
func TestAPromotionAfterALostDiskPutsNoFolderInUse(t *testing.T) {
	for name, c := range map[string]struct {
		flagged, senderKnows bool
		left                 int64
	}{"untouched": {false, true, 5}, "flagged here": {true, true, 6}, "the sender has saved nothing": {false, false, 6}} {
		t.Run(name, func(t *testing.T) {
			a := emptyAccount(1)
			importRest(t, a, 2)
			more := merge.Import{Name: "Old", Validity: 7, HighWater: mailbox.HighWater{Next: 8}, From: 7, Through: 8,
				Entries: []mailbox.Entry{{UID: 2, Flags: []string{mailbox.Seen}}, {UID: 7}}, Vanished: []mailbox.UID{1}}
			must.Get(a.Import(&more))(t)
			for range 2 {
				a.Self.Harmful++
				a.Overtake()
			}
			f := must.Get(a.OpenName("Old"))(t)
			entries := a.Ledger.Entries(f, 0, mailbox.MaxUID)
			if entries[0].UID < 8 {
				t.Fatalf("nothing was promoted: %v", entries)
			}
			if c.flagged {
				must.Get(a.Store(f.Ref(), []mailbox.UID{entries[2].UID}, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Seen}}))(t)
				must.Get(a.OpenName("Old"))(t)
			}
			must.Get(a.Import(&merge.Import{Name: "Old", Validity: 7, HighWater: mailbox.HighWater{Next: 8}, From: 8, Through: 8,
				Untouched: c.senderKnows, Removed: []mailbox.UID{entries[1].UID}}))(t)
			if a.Ledger.Messages != c.left {
				t.Errorf("%d messages are left, want %d", a.Ledger.Messages, c.left)
			}
		})
	}
}

// Bug J14. Home's disk is lost after any number of messages to its peer, of any size, and the import is run again.
func TestNorDoesABatchThatHadHalfCrossed(t *testing.T) {
	batch := merge.Import{Name: "Old", Validity: 7, HighWater: mailbox.HighWater{Next: 9}, From: 7, Through: 9,
		Entries: []mailbox.Entry{{UID: 2, Flags: []string{mailbox.Seen}}, {UID: 3, Flags: []string{mailbox.Seen}}, {UID: 7}, {UID: 8}}, Vanished: []mailbox.UID{1}}
	for room := 1; room < 8; room++ {
		for messages, more := 0, true; more; messages++ {
			c := cache{race: newRace(t), folder: "Old"}
			c.a.Stance = merge.Joined
			importRest(t, c.a, 3)
			c.agree()
			must.Get(c.a.Import(&batch))(t)
			through := c.a.Ledger.Stored
			for range messages {
				var log []merge.Change
				log, through = c.a.ChangesAfter(through, room)
				c.b.Merge(log)
			}
			more = through < c.a.Ledger.Own
			c.b.Self.Harmful++
			c.b.Overtake()
			f := must.Get(c.b.OpenName("Old"))(t)
			if !merge.AsImported(f.View, c.b.Ledger.Name("Old").Fact.Arrival, func() []mailbox.Entry { return c.b.Ledger.Entries(f, 0, mailbox.MaxUID) }) {
				t.Fatalf("after %d messages of %d changes, the folder counts as in use", messages, room)
			}
		}
	}
}
