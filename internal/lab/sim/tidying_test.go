package sim

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// Bug KC4.
func TestAMoveThereAndBackSavesNothingFromADeletion(t *testing.T) { deleteAfterAReturn(t, false) }

// Bug KC4. The link carries neither account, so the deleting side has never shown a second copy.
func TestAMoveThereAndBackSavesNothingThoughTheSidesMetBriefly(t *testing.T) {
	if !isolate.KnownBug(t, "KC4", `seed 0: .* has 1 copies, and should have 0`) {
		deleteAfterAReturn(t, true)
	}
}

func deleteAfterAReturn(t *testing.T, meet bool) {
	w := newWorld(0, nil, mailbox.A, mailbox.A)
	defer w.close()
	err := w.guard(func() {
		st := newStorm(w)
		st.heal()
		st.pace = pace{tick: st.tick, sync: 5 * time.Millisecond, delay: 5 * time.Millisecond}
		td := &tidying{storm: st, own: w.accounts[0], shared: w.accounts[1], first: w.servers[0], second: w.servers[1]}
		td.deliverToBoth()
		td.first.sever()
		td.give(td.first, td.own, td.shared, mailbox.Inbox)
		td.give(td.first, td.shared, td.own, mailbox.Inbox)
		if meet {
			td.blocked = [2]bool{}
			td.until(3*leaseLength, td.second.linked)
			td.second.sever()
		}
		td.expunge(td.second, td.own, mailbox.Inbox)
		td.endsWith(0, judge.Undeleted)
		if td.failed {
			t.Error("a command was refused")
		}
	})
	if err != nil {
		t.Error(err)
	}
}
