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

// Bug OP2.
func TestAKeywordThatNoMessageCanHaveIsRefused(t *testing.T) {
	for flag, valid := range map[string]bool{"$Label1": true, "gepr&APw-ft": true, `\Seen`: true, "geprüft": false, "a]": false, "keep,x": false, "a\x7f": false, "a b": false, `\ſeen`: false} {
		if err := (Query{NoFlags: []string{flag}}).check(); (err == nil) != valid {
			t.Errorf("%q: %v", flag, err)
		}
	}
}
