package store

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestTheOutboxIsNotRenewedWhileABacklogDrains(t *testing.T) {
	for name, c := range map[string]struct {
		unconfirmed, before int64
		want                bool
	}{
		"apart":            {1_000_000, 990_000, false},
		"catching up":      {100_000, 150_000, false},
		"on a narrow link": {100_000, 100_200, true},
		"caught up":        {20, 300, true},
	} {
		if worthRenewing(1_000_000, c.unconfirmed, c.before) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

// Bug WP3.
func TestTheOutboxIsRenewedBeforeConfirmedRangesOutgrowIt(t *testing.T) {
	const most = 16 << 20
	var c copier
	r := new(ledger.Range)
	for uid := range mailbox.UID(3800) {
		r.Add(uid+1, mailbox.ID{1})
	}
	for !worthRenewing(c.lines.Load(), 0, 0) {
		c.add(accountCopy{account: "u", Unconfirmed: &ledger.Unconfirmed{Lines: []ledger.Change{{Range: r}}}}, false)
		if len(c.gather) > most {
			t.Fatalf("it has %d bytes, which count for %d lines", len(c.gather), c.lines.Load())
		}
	}
}
