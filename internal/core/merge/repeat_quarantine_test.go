package merge_test

import (
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug QR1. A rebuild through the log may bring the tombstone after the copy.
func TestARepeatThatAPossibleCloneDeletesStaysInQuarantine(t *testing.T) {
	first, host := emptyAccount(7), emptyAccount(9)
	takeMail(t, first, 1)
	log, _ := first.ChangesAfter(0, math.MaxInt)
	repeat := log[0].Message
	repeat.ID, repeat.Repeats = repeat.ID.Parted(1), repeat.ID
	host.Merge(log)
	gone := repeat.Tombstone()
	gone.Disposal = mailbox.Purged
	deletion := []merge.Change{{Position: ledger.Position{Epoch: 7, Seq: 99}, Deletes: true, Message: &gone}}
	host.KeepingDeleted(deletion, (*merge.Account).Inherit)
	if host.Merge([]merge.Change{{Position: ledger.Position{Epoch: 8, Seq: 1}, Message: &gone}}); len(host.Quarantined()) != 1 {
		t.Errorf("the quarantine has %d messages", len(host.Quarantined()))
	}
}
