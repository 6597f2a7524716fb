package manage

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug J20.
func TestAQueryTakesAnEmptyMessage(t *testing.T) {
	if !(Query{Every: true}).takesEntry(mailbox.Entry{}) || (Query{Larger: 1}).takesEntry(mailbox.Entry{Size: 1}) {
		t.Error("only a size that is asked for may leave a message out")
	}
}

// Bug J20.
func TestAPatternThatBeginsLikeInboxTakesOtherFoldersToo(t *testing.T) {
	for name, want := range map[string]bool{"INBOX": true, "INBOX/Old": true, "inboxes": true, "Inboxes": false} {
		if mailbox.FolderMatches("inbox*", name, "") != want {
			t.Errorf("inbox* takes %s: %v", name, !want)
		}
	}
}
