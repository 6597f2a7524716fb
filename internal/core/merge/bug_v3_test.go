package merge_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// restoredAt returns INBOX's UIDVALIDITY once a backup, whose counter is ahead of the clock, has been restored on new machines.
func restoredAt(t *testing.T, now int64) uint32 {
	a := emptyAccount(uint64(now))
	takeMail(t, a, 1)
	a.Counter = 2000 * merge.ValidityJump
	a.Self.Now = time.Unix(now, 0)
	a.Salvage()
	return a.Folder(mailbox.InboxID).Validity
}

func TestBugV3ABackupThatIsRestoredTwiceGivesTwoUIDValidities(t *testing.T) {
	const now = 1998 * merge.ValidityJump
	if first, second := restoredAt(t, now), restoredAt(t, now+3600); second <= first {
		t.Errorf("the UIDVALIDITY was %d, and is now %d", first, second)
	}
}
