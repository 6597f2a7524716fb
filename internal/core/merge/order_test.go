package merge_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// atEachCut lets b have all that setUp does on a, and then each first part of what change does. It checks b then, and once the rest has crossed.
func atEachCut(t *testing.T, setUp, change func(race), atCut, atEnd func(race)) {
	for lines, more := 0, true; more && !t.Failed(); lines++ {
		t.Run(fmt.Sprint(lines, " changes"), func(t *testing.T) {
			r := newRace(t)
			setUp(r)
			r.a.Tree()
			tell(r.a, r.b)
			r.a.Ledger.Confirm(r.a.Ledger.Seq)
			change(r)
			through := r.a.Ledger.Stored
			for range lines {
				var changes []merge.Change
				changes, through = r.a.ChangesAfter(through, 1)
				r.b.Merge(changes)
			}
			more = through < r.a.Ledger.Own
			r.b.Tree()
			atCut(r)
			for range 2 {
				tell(r.a, r.b)
				r.b.Tree()
				tell(r.b, r.a)
				r.a.Tree()
			}
			atEnd(r)
		})
	}
}

// sole returns a folder of a's, and the UID of its one message.
func (r race) sole(name string) (mailbox.Ref, []mailbox.UID) {
	f, err := r.a.OpenName(name)
	r.must(err)
	return f.Ref(), []mailbox.UID{r.a.Ledger.Entries(f, 0, mailbox.MaxUID)[0].UID}
}

func (r race) mailInWork() {
	r.must(r.a.Create("Work", ""))
	r.deliver(r.a, 'x', "Work")
}

func (r race) workIsGone() {
	if r.a.Ledger.Lookup("Work") != nil || r.b.Ledger.Lookup("Work") != nil {
		r.Error("the folder that was deleted is back")
	}
}

// Bug N6.
func TestEveryPartOfTheLogLeavesThePeerACopy(t *testing.T) {
	folders := []string{"Trash", "Sent", "Junk"}
	for _, hops := range []int{1, 2, 3, 40} {
		atEachCut(t, race.mailInWork, func(r race) {
			for i, from := 0, "Work"; i < hops; i++ {
				ref, uids := r.sole(from)
				_, _, err := r.a.Copy(ref, uids, folders[i%3], mailbox.Quota{})
				if r.must(err); from == "Work" {
					r.must(r.a.Delete(from))
				} else {
					r.must(r.a.Remove(ref, uids))
				}
				from = folders[i%3]
			}
		}, func(r race) {
			if r.b.Ledger.Messages == 0 {
				r.Errorf("after %d copies, the peer has none", hops)
			}
		}, func(r race) {
			if r.workIsGone(); r.b.Ledger.Messages != 1 {
				r.Errorf("the peer has %d copies in the end", r.b.Ledger.Messages)
			}
		})
	}
}

// Bug U10.
func TestADeletionThatWaitsForItsLineBringsNoFolderBack(t *testing.T) {
	atEachCut(t, race.mailInWork, func(r race) {
		ref, uids := r.sole("Work")
		_, _, err := r.a.Move(ref, uids, "Trash")
		r.must(err)
		r.must(r.a.Delete("Work"))
		r.must(r.a.Remove(r.sole("Trash")))
	}, func(race) {}, race.workIsGone)
}

// Bug N6.
func TestEveryPartOfTheLogLeavesThePeerTheActiveScript(t *testing.T) {
	hasIt := func(r race) {
		if r.b.ActiveScript().Text == "" {
			r.Error("the peer has no active script")
		}
	}
	atEachCut(t, func(r race) {
		r.must(r.a.PutScript("first", "keep;"))
		r.must(r.a.ActivateScript("first"))
	}, func(r race) {
		r.must(r.a.PutScript("first", "keep; stop;"))
		r.must(r.a.RenameScript("first", "second"))
		r.must(r.a.RenameScript("second", "third"))
	}, hasIt, hasIt)
}

// Bug U5.
func TestAPartOfADeleteSparesAFolderThatHasBeenRenamed(t *testing.T) {
	r := newRace(t)
	r.mailInWork()
	r.a.Ledger.Confirm(r.a.Ledger.Seq)
	ref, uids := r.sole("Work")
	r.must(r.a.Rename("Work", "Kept"))
	r.must(r.a.Create("Work", ""))
	for _, part := range [][]mailbox.UID{uids, nil} {
		if err := r.a.DeletePart("Work", ref, part); err != mailbox.ErrNoFolder || r.a.Ledger.Messages != 1 {
			t.Errorf("the part %v got %v, and leaves %d messages", part, err, r.a.Ledger.Messages)
		}
	}
}

// Bug U2. The source's disk has forgotten the first MOVE, and somebody has tidied its copy away.
func TestAMoveIsFiledAgainOnceItsFirstCopyHasGone(t *testing.T) {
	mark := mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Deleted}}
	for name, tidy := range map[string]func(*merge.Account, mailbox.Ref, []mailbox.UID) error{
		"deleted": (*merge.Account).Remove,
		"moved": func(a *merge.Account, ref mailbox.Ref, uids []mailbox.UID) error {
			_, _, err := a.Move(ref, uids, "Trash")
			return err
		},
		"marked": func(a *merge.Account, ref mailbox.Ref, uids []mailbox.UID) error {
			_, err := a.Store(ref, uids, mark)
			return err
		},
	} {
		team := newRace(t)
		move := func() {
			ann := newRace(t)
			ann.mailInWork()
			ref, uids := ann.sole("Work")
			entries, err := ann.a.Sources(ref, uids, mailbox.MayRemove)
			ann.must(err)
			welcome, err := team.a.Welcome("ann", "team", mailbox.Inbox, entries, mailbox.Quota{}, mailbox.Usage{})
			ann.must(err)
			handed, err := ann.a.HandOff(ref, uids, welcome)
			ann.must(err)
			team.a.Take("ann", handed[0])
		}
		move()
		ref, uids := team.sole(mailbox.Inbox)
		team.must(tidy(team.a, ref, uids))
		move()
		team.must(team.a.Expunge(ref, nil))
		if n := team.a.Ledger.Folder(mailbox.InboxID).Holds; n != 1 {
			t.Errorf("the first copy was %s, and the folder has %d", name, n)
		}
	}
}

// Bug F4.
func TestAnImportAfterAMoveGrantsNothingThatWasRevoked(t *testing.T) {
	from, to := newRace(t), newRace(t)
	lists := map[string]map[string]mailbox.Rights{mailbox.Inbox: {"bob": mailbox.MayList | mailbox.MayRead}}
	from.a.ImportRights(lists)
	from.must(from.a.SetRights(mailbox.Inbox, "bob", mailbox.Exactly(0)))
	to.a.Vacate()
	parcel, _ := from.a.Pack(to.a.Outline())
	to.must(to.a.Mirror(parcel))
	if to.a.ImportRights(lists); to.a.Ledger.RightsOf(mailbox.InboxID, "bob") != 0 {
		t.Error("the guest has his rights again")
	}
}

// Bug N6. Each copy is sent. The peer has one from the middle of the chain, and its word of that was lost.
func TestAVeryLongChainOfCopiesLeavesThePeerOne(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "Trash")
	folders := []string{"Trash", "Sent"}
	var through uint64
	for i := range 65 {
		ref, uids := r.sole(folders[i%2])
		_, _, err := r.a.Copy(ref, uids, folders[(i+1)%2], mailbox.Quota{})
		r.must(err)
		r.must(r.a.Remove(ref, uids))
		if r.a.ChangesAfter(0, math.MaxInt); i == 20 {
			tell(r.a, r.b)
			through = r.a.Ledger.Seq
		}
	}
	for through < r.a.Ledger.Own && r.b.Ledger.Messages > 0 {
		var changes []merge.Change
		changes, through = r.a.ChangesAfter(through, 1)
		r.b.Merge(changes)
	}
	if r.b.Ledger.Messages == 0 {
		t.Error("a part of the log leaves the peer no copy")
	}
}

// Bug N6. While nothing crosses, the copies in the middle of a chain never will, and so don't count.
func TestMailCanBeCopiedToAndFroAnyNumberOfTimesInAnOutage(t *testing.T) {
	folders := []string{"Trash", "Sent"}
	atEachCut(t, func(r race) { r.deliver(r.a, 'x', "Trash") }, func(r race) {
		for i := range 70 {
			ref, uids := r.sole(folders[i%2])
			_, _, err := r.a.Copy(ref, uids, folders[(i+1)%2], mailbox.Quota{})
			r.must(err)
			r.must(r.a.Remove(ref, uids))
		}
	}, func(r race) {
		if r.b.Ledger.Messages == 0 {
			r.Error("a part of the log leaves the peer no copy")
		}
	}, func(race) {})
}

// Bug N6. One message is copied, moved, flagged and deleted at random, but never its last copy, while its log crosses and is confirmed in pieces.
func TestAPeerThatHasHadAnOriginalAlwaysHasACopy(t *testing.T) {
	folders := []string{"Trash", "Sent", "Junk"}
	for seed := range uint64(1000) {
		r, random := newRace(t), rand.New(rand.NewPCG(seed, 0))
		r.deliver(r.a, 'x', "Trash")
		var sent uint64
		held, original := map[mailbox.ID]bool{}, map[mailbox.ID]mailbox.ID{}
		cross := func() {
			var changes []merge.Change
			changes, sent = r.a.ChangesAfter(sent, 1)
			r.b.Merge(changes)
			for _, m := range r.b.Ledger.Recount() {
				held[m.ID] = held[m.ID] || !m.Gone
			}
			for _, m := range r.a.Ledger.Recount() {
				for id := m.ID; !m.Gone && r.b.Ledger.Messages == 0 && id != (mailbox.ID{}); id = original[id] {
					if held[id] {
						t.Fatalf("seed %d: the peer has had an original of %v, and has no copy now", seed, m.ID)
					}
				}
			}
		}
		for range 100 {
			f, err := r.a.OpenName(folders[random.IntN(len(folders))])
			r.must(err)
			var uids []mailbox.UID
			var e mailbox.Entry
			if all := r.a.Ledger.Entries(f, 0, mailbox.MaxUID); len(all) > 0 {
				e = all[random.IntN(len(all))]
				uids = append(uids, e.UID)
			}
			switch n, to := random.IntN(14), folders[random.IntN(len(folders))]; {
			case n < 3:
				var made []merge.Sent
				if _, made, err = r.a.Copy(f.Ref(), uids, to, mailbox.Quota{}); len(made) > 0 {
					original[made[0].ID] = e.Message
				}
			case n < 9 && r.a.Ledger.Messages > 1:
				err = r.a.Remove(f.Ref(), uids)
			case n == 9:
				_, _, err = r.a.Move(f.Ref(), uids, to)
			case n == 10:
				_, err = r.a.Store(f.Ref(), uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{to}})
			case n == 11:
				r.a.Ledger.Confirm(max(r.a.Ledger.Stored, sent-min(sent, random.Uint64N(20))))
			case n >= 12 && random.Uint64N(4) <= seed%4:
				cross()
			}
			r.must(err)
		}
		for sent < r.a.Ledger.Own {
			cross()
		}
		if r.b.Ledger.Messages != r.a.Ledger.Messages {
			t.Fatalf("seed %d: the peer ends with %d copies of %d", seed, r.b.Ledger.Messages, r.a.Ledger.Messages)
		}
	}
}

// Bug N6. An account that is opened again no longer knows how far its log has been sent.
func TestALongChainThatNeverCrossedCanGoOnAfterARestart(t *testing.T) {
	r, kv := newRace(t), new(memkv.KV)
	r.a.Ledger = ledger.Open(kv, 3000)
	_, _, err := r.a.Add("Trash", merge.Mail{}, mailbox.Quota{})
	r.must(err)
	for range 3 {
		r.copyToAndFro(70)
		r.a.Ledger.Flush()
		r.a.Ledger = ledger.Open(kv, 3000)
		r.a.Self.Epoch += 2
	}
}

// logDeletionAgain does what a side does that has inherited a deletion, and what 1.1.0 did for a chain of copies.
func logDeletionAgain(a *merge.Account, id mailbox.ID) {
	a.Ledger.Append(ledger.Change{Position: ledger.Position{Epoch: a.Self.Epoch}, Own: true, Message: id, Deletes: true}, a.Self.Now.Unix())
	a.Ledger.NoteDeletion(a.Ledger.Message(id))
}
