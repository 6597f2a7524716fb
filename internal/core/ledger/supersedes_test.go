package ledger_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug OY9. A deletion by 1.1.0 has no stamp.
func TestTheLaterDeletionStandsThoughItHasNoStamp(t *testing.T) {
	earlier, later := &ledger.Binned{At: 1, Deleted: 5}, &ledger.Binned{ID: mailbox.ID{1}, At: 2}
	if !later.Supersedes(earlier) || earlier.Supersedes(later) {
		t.Error("the earlier deletion stands")
	}
}
