package merge_test

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug CY1.
func TestTheFlagsForAMissingFolderDoNotGoToInbox(t *testing.T) {
	filed := mailbox.Copy{Folder: "Spool", Flags: []string{mailbox.Seen, mailbox.Deleted}}
	kept := mailbox.Copy{Folder: "Detail", Kept: true, Flags: []string{mailbox.Flagged}}
	for _, c := range []struct {
		copies []mailbox.Copy
		want   []string
	}{
		{[]mailbox.Copy{filed}, nil},
		{[]mailbox.Copy{filed, kept}, kept.Flags},
		{[]mailbox.Copy{{Folder: kept.Folder, Flags: filed.Flags}, kept}, kept.Flags}, // Bug MF2.
	} {
		r := newRace(t)
		must.Get(r.a.File(mailbox.ID{1}, merge.Mail{}, mailbox.Filing{Copies: c.copies}, mailbox.Quota{}))(t)
		if _, e := r.only(r.a, mailbox.Inbox); !slices.Equal(e.Flags, c.want) {
			t.Errorf("%v gives INBOX %v", c.copies, e.Flags)
		}
	}
}
