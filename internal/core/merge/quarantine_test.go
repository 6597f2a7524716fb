package merge_test

import (
	"math"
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
		r.must(r.a.Release(r.a.Quarantined(), "Found"))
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

// Bug L70.
func TestWhatAPossibleCloneDeletesWaitsForTheOperator(t *testing.T) {
	for _, take := range []func(*merge.Account, []merge.Change){(*merge.Account).MergeLate, (*merge.Account).Inherit} {
		r := newRace(t)
		r.deliver(r.a, 1, "")
		r.shows(mailbox.Inbox, 1, 0)
		tombstone := r.a.Ledger.Recount()[0].Tombstone()
		tombstone.Disposal = mailbox.Purged
		for range 2 { // the answer to the first may be lost
			r.a.KeepingDeleted([]merge.Change{{Position: ledger.Position{Epoch: 99, Seq: 1}, Deletes: true, Message: &tombstone}}, take)
		}
		r.a.Retell()
		r.shows(mailbox.Inbox, 0, 1)
		r.must(r.b.Release(r.b.Quarantined(), ""))
		r.shows(mailbox.Inbox, 1, 0)
	}
}
