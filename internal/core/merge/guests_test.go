package merge

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug FF7.
func TestMailWhoseDeletionWasPresumedReturnsToNoSharedFolder(t *testing.T) {
	const work = mailbox.LastDefaultID + 1
	shared := SharedFolders{"Work": {work, map[string]mailbox.Stamp{"bob": mailbox.StampAt(1)}}}
	for presumed, want := range map[bool]string{false: "Work", true: "Work (recovered)"} {
		if got := shared.Avoid("Work", provenanceOf(&ledger.Binned{FolderID: work, At: 2, Presumed: presumed})); got != want {
			t.Errorf("presumed is %v, and it goes to %q", presumed, got)
		}
	}
}
