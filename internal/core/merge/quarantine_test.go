package merge_test

import (
	"math"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

// logOfFormat4 returns that of a disk with two messages.
func logOfFormat4(t *testing.T) []merge.Change {
	old := emptyAccount(7)
	takeMail(t, old, 1)
	takeMail(t, old, 2)
	old.Ledger.Heard, old.Self.Epoch = ledger.Heard{}, 8
	log, _ := old.ChangesAfter(0, math.MaxInt)
	return log
}

// shows lets the sides meet, and checks a folder and the quarantine.
func (r race) shows(folder string, messages uint32, quarantined int) {
	r.Helper()
	tell(r.a, r.b)
	tell(r.b, r.a)
	for _, side := range []*merge.Account{r.a, r.b} {
		f := must.Get(side.OpenName(folder))(r.T)
		if f.Messages != messages || len(side.Quarantined()) != quarantined {
			r.Errorf("side %v shows %d messages, and has %d in quarantine; want %d and %d", side.Self.Side, f.Messages, len(side.Quarantined()), messages, quarantined)
		}
	}
}

func (r race) release(on *merge.Account, into string) {
	_, err := on.Returner(merge.AllKnown).Release(on.Quarantined(), into)
	r.must(err)
}

// Bug K1.
func TestMailThatAFormat4DiskBringsLateWaitsForTheOperator(t *testing.T) {
	for _, take := range []func(*merge.Account, []merge.Change){(*merge.Account).MergeLate, (*merge.Account).Inherit} {
		r, log := newRace(t), logOfFormat4(t)
		take(r.a, log[:1])
		take(r.a, log)
		r.a.Retell()
		r.shows(mailbox.Inbox, 0, 2)

		r.deliver(r.b, 1, "") // the MTA's retry
		r.shows(mailbox.Inbox, 1, 2)
		r.release(r.a, "Found")
		r.shows("Found", 1, 0)

		take(r.b, log)
		r.shows(mailbox.Inbox, 1, 0)
	}
}

func TestMailThatASoundFormat4DiskHasYetToSendIsShown(t *testing.T) {
	r := newRace(t)
	r.a.Merge(logOfFormat4(t))
	r.b.Merge(logOfFormat4(t))
	r.shows(mailbox.Inbox, 2, 0)
}

func TestMailThatIsRecoveredFromDamagedMetadataIsShown(t *testing.T) {
	damaged, recovered, r := emptyAccount(7), emptyAccount(8), newRace(t)
	takeMail(t, damaged, 1)
	recovered.Ledger.Recover(nil, []*ledger.Unconfirmed{damaged.Ledger.CopyAll()}, 0, 0)
	log, _ := recovered.ChangesAfter(0, math.MaxInt)
	r.a.Inherit(log)
	r.shows(mailbox.Inbox, 1, 0)
}

// Bugs DR2 and AT1. Both runs of a snapshot make an APPEND at one position, and so under one identity.
func TestOnlyARecordProvesThatASnapshotsMailHasBeenHere(t *testing.T) {
	run := func(content byte) []merge.Change {
		a := emptyAccount(7)
		_, _, err := a.Add(mailbox.Inbox, merge.Mail{Content: mailbox.ContentID{content}, Size: 1}, mailbox.Quota{})
		must.Succeed(t, err)
		log, _ := a.LoggedMail(0, math.MaxInt)
		return log
	}
	for name, take := range map[string]func(*merge.Account, []merge.Change){
		"linked":   func(a *merge.Account, log []merge.Change) { a.MergeLate(a.KeepUnproven(log)) },
		"replaced": func(a *merge.Account, log []merge.Change) { a.InheritInDoubt(log, true) },
		"admitted": func(a *merge.Account, log []merge.Change) {
			if a.Picks(log)[0] == 1 {
				a.Adopt(log)
			}
		},
	} {
		for _, first := range []string{"live", "deleted", "pruned"} {
			t.Run(name+", and the first run's is "+first, func(t *testing.T) {
				host, message := emptyAccount(9), run(1)[0].Message
				host.Self.Bin.Keeps = true
				host.Merge(run(1))
				if first != "live" {
					host.Merge([]merge.Change{{Position: ledger.Position{Epoch: 7, Seq: 99}, Deletes: true, Message: new(message.Tombstone())}})
				}
				if first == "pruned" {
					host.Ledger.Forget(host.Ledger.Message(message.ID))
				}
				for _, content := range []byte{1, 2, 2, 3} { // it may go back more than once, and an answer may be lost
					take(host, run(content))
				}
				var kept []byte
				for _, h := range host.Quarantined() {
					kept = append(kept, h.Content[0])
				}
				if slices.Sort(kept); !slices.Equal(kept, []byte{2, 3}) {
					t.Errorf("the quarantine has the mail of the runs %v", kept)
				}
			})
		}
	}
}

// Bug L70.
func TestWhatAPossibleCloneDeletesWaitsForTheOperator(t *testing.T) { cloneDeletes(t, mailbox.Purged) }

// Bug MR4.
func TestWhatAPossibleCloneMovesToAnotherAccountWaitsForTheOperator(t *testing.T) {
	cloneDeletes(t, mailbox.HandedOff)
}

func cloneDeletes(t *testing.T, how mailbox.Disposal) {
	for _, take := range []func(*merge.Account, []merge.Change){(*merge.Account).MergeLate, (*merge.Account).Inherit} {
		r := newRace(t)
		r.deliver(r.a, 1, "")
		r.shows(mailbox.Inbox, 1, 0)
		tombstone := r.a.Ledger.Recount()[0].Tombstone()
		tombstone.Disposal = how
		for range 2 { // the answer to the first may be lost
			r.a.KeepingDeleted([]merge.Change{{Position: ledger.Position{Epoch: 99, Seq: 1}, Deletes: true, Message: &tombstone}}, take)
		}
		r.a.Retell()
		r.shows(mailbox.Inbox, 0, 1)
		r.release(r.b, "")
		r.shows(mailbox.Inbox, 1, 0)
	}
}

// Bug OY8.
func TestAPurgeTakesTheCopiesInQuarantine(t *testing.T) {
	for _, diskComesFirst := range []bool{true, false} {
		old, r := emptyAccount(7), newRace(t)
		for id, content := range []byte{1, 2} {
			r.must(old.Deliver(mailbox.ID{9, byte(id)}, merge.Mail{Content: mailbox.ContentID{content}}, "", mailbox.Quota{}))
		}
		old.Ledger.Heard, old.Self.Epoch = ledger.Heard{}, 8
		log, _ := old.ChangesAfter(0, math.MaxInt)
		if diskComesFirst {
			r.a.MergeLate(log)
		}
		r.must(r.a.Deliver(mailbox.ID{1}, merge.Mail{Content: mailbox.ContentID{1}}, "", mailbox.Quota{}))
		r.must(r.a.Purge(r.sole(mailbox.Inbox)))
		if !diskComesFirst {
			r.a.MergeLate(log)
		} else if left := len(r.a.Quarantined()); left != 1 {
			t.Errorf("the purge left %d in quarantine", left)
		}
		r.release(r.a, "")
		if all := r.a.Ledger.MessagesWhere(func(m *ledger.Message) bool { return !m.Gone }); len(all) != 1 || all[0].Content[0] != 2 {
			t.Errorf("%d messages were released; want only the one that was not purged", len(all))
		}
	}
}
