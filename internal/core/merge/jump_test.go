package merge_test

import (
	"math"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// docs/limits.md gives these figures.
func TestALaterJumpLandsHigher(t *testing.T) {
	const hour, day = 3600, 24 * 3600
	for _, c := range []struct {
		first, later uint32
		room         uint64
	}{{0, 1, 2048}, {100, 101, 2048}, {hour, 2 * hour, 250_000}, {day, day + hour, 10_000}, {7 * day, 8 * day, 40_000}, {45 * day, 90 * day, 250_000}} {
		first, later := merge.ExtraAfter(c.first), merge.ExtraAfter(c.later)
		if later < first+c.room {
			t.Errorf("after %d s it goes %d further, and after %d s only %d", c.first, first, c.later, later)
		}
	}
}

func TestASecondJumpClearsAllThatFollowsTheLongestFirst(t *testing.T) {
	most := merge.ExtraAfter(math.MaxUint32) + merge.MaxUnagreed
	if most > merge.UnwitnessedExtra*3/4 {
		t.Errorf("a lost side may have gone %d beyond its jump", most)
	}
}

// restoredAt returns INBOX's UIDVALIDITY once a backup, whose counter is ahead of the clock, has been restored on new machines.
func restoredAt(t *testing.T, now int64) uint32 {
	a := emptyAccount(uint64(now))
	takeMail(t, a, 1)
	a.Ledger.Counter = 2000 * merge.ValidityJump
	a.Self.Now = time.Unix(now, 0)
	a.Salvage()
	return a.Ledger.Folder(mailbox.InboxID).Validity
}

// Bug V3.
func TestABackupThatIsRestoredTwiceGivesTwoUIDValidities(t *testing.T) {
	const now = 1998 * merge.ValidityJump
	if first, second := restoredAt(t, now), restoredAt(t, now+3600); second <= first {
		t.Errorf("the UIDVALIDITY was %d, and is now %d", first, second)
	}
}
