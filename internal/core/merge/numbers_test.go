package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug CO1. Nobody looks at INBOX in between.
func TestMailThatIsMovedBackGetsANewUID(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	_, before := r.sole(mailbox.Inbox)
	r.must(r.a.Rename(mailbox.Inbox, "Old"))
	r.moveAll(r.a, "Old", mailbox.Inbox)
	if _, after := r.sole(mailbox.Inbox); after[0] <= before[0] {
		t.Errorf("it left as UID %d, and is back as %d", before[0], after[0])
	}
}

// Bug CO2. Each side may first have renamed the other folder, which then no longer has that UIDVALIDITY.
func TestImportedFoldersBringNoSharedUIDValidityToOneName(t *testing.T) {
	for validity := uint32(1_500_000_000); validity < 1_500_000_006; validity++ {
		r := newRace(t)
		renamed := func(side *merge.Account, name, other string) uint32 {
			for _, imported := range []string{"Ads", "Work"} {
				_, err := side.Import(&merge.Import{Name: imported, Validity: validity, HighWater: mailbox.HighWater{Next: 2}, From: 1, Through: 2,
					Entries: []mailbox.Entry{{UID: 1, Content: mailbox.ContentID{imported[0]}}}})
				r.must(err)
			}
			side.Ledger.Confirm(side.Ledger.Seq)
			if validity%2 == 1 {
				r.must(side.Rename(other, "Other"))
			}
			r.must(side.Rename(name, "Old"))
			f, err := side.OpenName("Old")
			r.must(err)
			return f.Validity
		}
		if onA := renamed(r.a, "Ads", "Work"); onA == renamed(r.b, "Work", "Ads") {
			t.Errorf("two folders are shown as Old with UIDVALIDITY %d", onA)
		}
	}
}
