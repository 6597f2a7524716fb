package merge

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug K85.
func TestANameIsChargedOnceThoughItsFactWasFirstBlank(t *testing.T) {
	a := Account{Ledger: ledger.Open(new(memkv.KV), 0)}
	a.recordName(mailbox.Name{Name: "Work"}, theirs)
	a.recordName(mailbox.Name{Name: "Work", Subscribed: true, Changed: 1}, theirs)
	if want := mailbox.NameCharge("Work"); a.Ledger.NameBytes != want {
		t.Errorf("the name counts for %d bytes, and not %d", a.Ledger.NameBytes, want)
	}
}
