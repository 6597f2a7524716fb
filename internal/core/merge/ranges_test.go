package merge_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

// The simulator's folders have a few messages each. These tests fill pages, and overfill them.

const flaggedBase = 1_800_000_000

// flagger is one side of an account whose rounds the test runs.
type flagger struct {
	merge.Account
	kv *memkv.KV
}

// flaggers returns a leader and its follower.
func flaggers(fewestInRange int) (pair [2]*flagger) {
	for side := range pair {
		s := &flagger{kv: new(memkv.KV)}
		s.Ledger, s.Home = ledger.Open(s.kv, flaggedBase), side == 0
		s.Self = merge.Self{Side: mailbox.Side(side), Epoch: uint64(1 + side), Base: flaggedBase, Now: time.Unix(flaggedBase, 0), Peer15: true, FewestInRange: fewestInRange}
		s.Ranges = fewestInRange > 0
		pair[side] = s
	}
	pair[0].Stance = merge.Joined
	return pair
}

func (s *flagger) reopen() {
	s.Ledger.Flush()
	s.Ledger = ledger.Open(s.kv, flaggedBase)
}

func (s *flagger) inbox() *ledger.Folder { return s.Ledger.Folder(mailbox.InboxID) }

func (s *flagger) uids() (uids []mailbox.UID) {
	for _, uid := range s.Ledger.Index(s.inbox())[ledger.All].ToArray() {
		uids = append(uids, mailbox.UID(uid))
	}
	return uids
}

func (s *flagger) add(t *testing.T, n int) {
	mail := make([]merge.Mail, n)
	for i := range mail {
		mail[i] = merge.Mail{Content: mailbox.ContentID{1, byte(i)}, Size: 100, Flags: []string{fmt.Sprint("$K", i%40)}[:i/200%2]}
	}
	_, _, err := s.AddAll(mailbox.Inbox, mail, mailbox.Quota{})
	must.Succeed(t, err)
}

func (s *flagger) store(t *testing.T, uids []mailbox.UID, op mailbox.FlagOp, flags ...string) {
	_, err := s.Store(s.inbox().Ref(), uids, mailbox.FlagChange{Op: op, Flags: flags})
	must.Succeed(t, err)
}

func crossed[T any, P interface {
	*T
	codec.Record
}](t *testing.T, sent P) P {
	got := P(new(T))
	must.Succeed(t, codec.Decode(codec.Append(nil, sent), got))
	return got
}

func (s *flagger) tell(t *testing.T, peer *flagger) {
	for s.Ledger.Stored < s.Ledger.Own {
		changes, through := s.ChangesAfter(s.Ledger.Stored, 100)
		for i := range changes {
			peer.Merge([]merge.Change{*crossed(t, &changes[i])})
		}
		s.Ledger.Confirm(through)
	}
}

func flagRound(t *testing.T, pair [2]*flagger, room int) {
	t.Helper()
	leader, follower := pair[0], pair[1]
	follower.tell(t, leader)
	leader.Number(0, math.MaxInt)
	leader.tell(t, follower)
	follower.tell(t, leader)
	leader.Number(0, math.MaxInt)
	var bookmark merge.Bookmark
	for last := false; !last; {
		var part *merge.Views
		if part, last = leader.NextOfLaterVerdict(&bookmark, room, false); !last {
			follower.ApplyPart(crossed(t, part))
		} else if broken := follower.Apply(crossed(t, part), follower.Ledger.Seq); broken != nil {
			t.Fatalf("the follower's folders %v differ", broken)
		}
	}
	leader.Agree(leader.Issue())
}

// readings returns all that the ledger tells of INBOX.
func (s *flagger) readings(since mailbox.ModSeq) map[string]string {
	l, f := s.Ledger, s.inbox()
	survey := ledger.Survey{Since: since}
	for done := false; !done; {
		survey, done = l.Survey(f, survey, 100, math.MaxInt)
	}
	var facts, flags, listed []string
	for _, m := range l.Recount() {
		facts = append(facts, fmt.Sprint(m.ID, m.Folder, m.FlagsOn()))
	}
	for _, e := range l.Pages().FindFlags(f, s.uids()) {
		flags = append(flags, fmt.Sprint(e.UID, e.ModSeq, e.Flags))
	}
	l.EntriesFrom(f, 0, math.MaxInt, func(e *mailbox.Entry, digest uint64) { listed = append(listed, fmt.Sprint(e.UID, digest)) })
	return map[string]string{
		"counts": fmt.Sprint(f.HighWater, f.Digest, f.Unseen, f.Deleted, f.Keywords, l.Sound(f), l.Backlog.Changes, l.Index(f)),
		"facts":  fmt.Sprint(facts), "flags": fmt.Sprint(flags), "listing": fmt.Sprint(listed),
		"since": fmt.Sprint(l.Since(f, since)), "survey": fmt.Sprint(survey.Entries), "slice": fmt.Sprint(l.SliceAbove(f, since, 70)),
		"last": fmt.Sprint(l.LastEntry(f)),
	}
}

func TestRangesLeaveWhatSingleFactsDo(t *testing.T) {
	t.Parallel()
	system := []string{mailbox.Seen, mailbox.Flagged, mailbox.Deleted, `\Answered`, `\Draft`}
	for seed := range uint64(4) {
		r, ways := rand.New(rand.NewPCG(seed, 1)), [...][2]*flagger{flaggers(0), flaggers(1)}
		for _, pair := range ways {
			pair[0].add(t, 450)
			flagRound(t, pair, 256)
		}
		for step := range 120 {
			side, what, room := r.IntN(2), r.IntN(40), 1+r.IntN(50)
			uids, share := ways[0][side].uids(), []int{1, 2, 10, 30, 100}[r.IntN(5)]
			uids = slices.DeleteFunc(uids, func(mailbox.UID) bool { return r.IntN(share) > 0 })
			op, flags := mailbox.FlagOp(min(r.IntN(8), 1+r.IntN(2))), []string{system[r.IntN(5)], system[r.IntN(2)]}[:1+r.IntN(2)]
			longest := max(ways[0][side].Ledger.Seq, ways[1][side].Ledger.Seq)
			rounds, reopens := r.IntN(2+int(seed)*4) == 0, r.IntN(3) == 0
			for _, pair := range ways {
				s := pair[side]
				s.Self.Now = time.Unix(flaggedBase+int64(step), 0)
				pair[1-side].Self.Now = s.Self.Now
				switch what {
				case 0:
					for s.Ledger.Seq < longest { // identities come of positions, and a range brings flags that a deletion would have left out
						s.Ledger.Append(ledger.Change{}, 0)
					}
					s.add(t, room)
				case 1:
					must.Succeed(t, s.Remove(s.inbox().Ref(), uids[:len(uids)/8]))
				case 2, 3:
					_, _, _ = s.Move(s.inbox().Ref(), uids[:len(uids)/8], "Trash") // a follower refuses if it has yet to see some go
				default:
					s.store(t, uids, op, flags...)
				}
				if rounds {
					flagRound(t, pair, room)
				}
				if s.Ledger.Flush(); reopens {
					s.reopen()
				}
			}
			since := mailbox.ModSeq(r.Uint64N(uint64(ways[0][0].inbox().ModSeq)))
			for side := 0; side < 2 && step%6 == 5; side++ {
				got := ways[1][side].readings(since)
				for name, want := range ways[0][side].readings(since) {
					if got[name] != want {
						same := 0
						for same < min(len(want), len(got[name])) && want[same] == got[name][same] {
							same++
						}
						same = max(0, same-100)
						t.Fatalf("seed %d, step %d, side %d: with ranges, %q has\n%.300s\nand not\n%.300s", seed, step, side, name, got[name][same:], want[same:])
					}
				}
			}
		}
		if !ways[1][0].Ledger.Paged || !ways[1][1].Ledger.Paged || ways[0][0].Ledger.Paged {
			t.Fatal("the two ways were not the two that were meant")
		}
	}
}

func TestALargeStoreWritesNoMessageOrEntryOnEitherSide(t *testing.T) {
	t.Parallel()
	for side := range 2 {
		pair := flaggers(merge.FewestInRange)
		pair[0].add(t, 200)
		flagRound(t, pair, 256)
		records := func() (all []string) {
			for _, s := range pair {
				s.reopen()
				for _, key := range slices.Concat(s.kv.Keys(string(ledger.MessageKey)), s.kv.Keys(string(ledger.EntryKey))) {
					all = append(all, string(s.kv.Get([]byte(key))))
				}
			}
			return all
		}
		before := records()
		for i := range 41 { // more often than a page has room for
			pair[side].store(t, pair[side].uids(), mailbox.AddFlags+mailbox.FlagOp(i%2), mailbox.Seen)
			flagRound(t, pair, 256)
		}
		if !slices.Equal(records(), before) || pair[0].inbox().Unseen+pair[1].inbox().Unseen != 0 {
			t.Errorf("a STORE on side %d has written records, or left mail unseen", side)
		}
	}
}

// The outbox has a range without its messages. If their records are lost too, the peer must still get the flags.
func TestARangeIsHandedOverFromTheOutboxAlone(t *testing.T) {
	t.Parallel()
	pair := flaggers(merge.FewestInRange)
	pair[0].add(t, 100)
	flagRound(t, pair, 256)
	lost, peer := pair[1], pair[0]
	uids := lost.uids()
	lost.store(t, uids, mailbox.AddFlags, mailbox.Seen, mailbox.Deleted)
	_, moved, err := peer.Move(peer.inbox().Ref(), uids[:1], "Trash")
	must.Succeed(t, err)

	recovered := flaggers(merge.FewestInRange)[1]
	recovered.Ledger.Recover(nil, []*ledger.Unconfirmed{crossed(t, lost.Ledger.CopyAll())}, 0, flaggedBase)
	recovered.reopen()
	changes, _ := recovered.LateChangesAfter(recovered.Ledger.Stored, math.MaxInt)
	own := peer.Ledger.Own
	peer.Inherit(changes)
	peer.Number(0, math.MaxInt)
	if f := peer.inbox(); f.Unseen != 0 || f.Deleted != 99 {
		t.Errorf("%d messages are unseen, and %d marked", f.Unseen, f.Deleted)
	}
	if flags := peer.Ledger.Message(moved[0].ID).FlagsOn(); !slices.Equal(flags, []string{mailbox.Seen}) {
		t.Errorf("the message that was moved meanwhile has %v", flags)
	}
	if passed, _ := peer.ChangesAfter(own, math.MaxInt); len(passed) < len(uids) {
		t.Errorf("only %d changes are passed on to the next disk", len(passed))
	}
}

func TestASalvageKeepsFlagsThatAreInPages(t *testing.T) {
	t.Parallel()
	pair := flaggers(merge.FewestInRange)
	damaged := pair[0]
	damaged.add(t, 100)
	flagRound(t, pair, 256)
	damaged.store(t, damaged.uids(), mailbox.AddFlags, mailbox.Seen)
	flagRound(t, pair, 256)
	damaged.Ledger.Flush()
	for _, key := range slices.Concat(damaged.kv.Keys("h"), damaged.kv.Keys("f")) { // the head and the folders
		damaged.kv.Delete([]byte(key))
	}
	recovered := flaggers(0)[0].Ledger
	recovered.Recover(ledger.Open(damaged.kv, flaggedBase), nil, 0, flaggedBase)
	if seen := recovered.MessagesWhere(func(m *ledger.Message) bool { return m.Has(mailbox.Seen) }); len(seen) != 100 {
		t.Errorf("%d of 100 messages are still seen", len(seen))
	}
}

func FuzzRange(f *testing.F) {
	r := ledger.Range{Flags: []mailbox.Flag{{Name: mailbox.Deleted, On: true, Changed: math.MaxInt64}}, UIDs: []mailbox.UID{1, 300}, IDs: []mailbox.ID{{7: 1, 15: 1}, {2}}}
	f.Add(codec.Append(nil, &merge.Range{Range: r, Folder: mailbox.InboxID}))
	f.Add(codec.Append(nil, &merge.FolderView{Groups: []ledger.Group{{ModSeq: 9, Flags: []string{mailbox.Seen}, UIDs: r.UIDs}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		pair := flaggers(1)
		pair[0].add(t, 3)
		flagRound(t, pair, 256)
		s := pair[0]
		if r := new(merge.Range); codec.Decode(data, r) == nil {
			s.Merge([]merge.Change{{Position: ledger.Position{Epoch: 2, Seq: 9}, Range: r}})
		}
		s.Number(0, math.MaxInt)
		if v := new(merge.FolderView); codec.Decode(data, v) == nil {
			s.Ledger.Pages().PutGroups(s.inbox(), v.Groups)
		}
		if s.reopen(); !s.Ledger.Sound(s.inbox()) {
			t.Fatal("the entries no longer add up")
		}
	})
}

// Bug FP1. A range may wait behind a full window while its side hears of the peer's move. That adds no line if the message has
// been deleted or moved again since. \Deleted must stay behind all the same, or an EXPUNGE would take the mail from its new folder.
func TestARangeThatHasWaitedMarksNothingThatThePeerHasMoved(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*flagger, []mailbox.UID) error{
		"expunged": func(s *flagger, uids []mailbox.UID) error { return s.Expunge(s.inbox().Ref(), uids) },
		"moved": func(s *flagger, uids []mailbox.UID) error {
			_, _, err := s.Move(s.inbox().Ref(), uids, "Junk")
			return err
		},
	} {
		for side := range 2 {
			pair := flaggers(merge.FewestInRange)
			pair[0].add(t, 100)
			flagRound(t, pair, 256)
			marker, mover := pair[side], pair[1-side]
			uids := marker.uids()
			marker.store(t, uids, mailbox.AddFlags, mailbox.Deleted)
			trash, _, err := mover.Move(mover.inbox().Ref(), uids[:1], "Trash")
			must.Succeed(t, err)
			marker.Self.Now = marker.Self.Now.Add(time.Second)
			must.Succeed(t, then(marker, uids[:1]))
			mover.tell(t, marker)

			changes, _ := marker.ChangesAfter(marker.Ledger.Stored, math.MaxInt)
			for i := range changes { // the link may end after any
				mover.Merge([]merge.Change{*crossed(t, &changes[i])})
				kept := mover.Ledger.MessagesWhere(func(m *ledger.Message) bool { return !m.Gone && m.Folder != mailbox.InboxID })
				if len(kept) != 1 || kept[0].Folder == trash && kept[0].Has(mailbox.Deleted) { // a later move takes its own side's mark along
					t.Errorf("%s on side %d: after %d of %d changes the peer's moved message is lost or marked", name, side, i+1, len(changes))
				}
			}
		}
	}
}

// Bug WP1.
func TestRecordsDoNotGrowWithTheRangesOfAnOutage(t *testing.T) {
	s := flaggers(merge.FewestInRange)[0]
	s.add(t, 100)
	largest := func(stores int) (size int) {
		for i := range stores {
			s.store(t, s.uids(), []mailbox.FlagOp{mailbox.AddFlags, mailbox.RemoveFlags}[i%2], mailbox.Seen)
			s.reopen()
		}
		for _, m := range s.Ledger.Recount() {
			size = max(size, len(codec.Append(nil, m)))
		}
		return size
	}
	if early, late := largest(20), largest(100); late > 2*early {
		t.Errorf("a message's record has grown from %d bytes to %d", early, late)
	}
}
