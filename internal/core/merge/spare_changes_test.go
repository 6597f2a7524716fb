package merge_test

import (
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug admit. A snapshot with its memory writes other lines under positions that the pair has heard.
func TestASnapshotsChangesAreKeptThoughItsPositionsWereUsed(t *testing.T) {
	r := newRace(t)
	deleted := r.draft(r.a, 'x', "Drafts")
	namesake := r.draft(r.a, 'y', "Drafts")
	tell(r.a, r.b)
	agreed := r.a.Ledger.Seq
	r.a.Ledger.Confirm(agreed)
	r.removeFirst(r.a, "Drafts")
	r.removeFirst(r.a, "Drafts")
	r.must(r.a.Create("Work", ""))
	r.b.Ledger.NoteHeard(ledger.Position{Epoch: r.a.Self.Epoch, Seq: r.a.Ledger.Seq})
	log, _ := r.a.LateChangesAfter(agreed, math.MaxInt)
	for _, ch := range log {
		if ch.Message != nil && ch.Message.ID == namesake {
			ch.Message.Was = [8]byte{'z'}
		}
	}
	r.b.KeepChanges(log)
	if gone := [2]bool{r.b.Ledger.Message(deleted).Gone, r.b.Ledger.Message(namesake).Gone}; gone != [2]bool{true, false} {
		t.Errorf("the deleted message and the namesake are gone: %v", gone)
	}
	if q := r.b.Quarantined(); len(q) != 1 || q[0].Content != (mailbox.ContentID{'x'}) || r.b.FolderNamed("Work") == 0 {
		t.Errorf("quarantine has %v, and the new folder is %v", q, r.b.FolderNamed("Work"))
	}
}
