package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug PC3.
func TestAStreamBringsDeletedMailWhoseTombstoneHadCrossed(t *testing.T) {
	for _, crossedAlive := range []bool{false, true} {
		o := newOutage(t)
		o.removeFirst(o.a, mailbox.Inbox)
		o.bring('y')
		o.answer()
		if crossedAlive {
			handOver(o.a, o.b)
		}
		o.removeFirst(o.a, mailbox.Inbox)
		o.answer()
		handOver(o.a, o.b)
		o.read()
		o.read()
		var kept string
		for _, b := range o.b.Ledger.AllBinned() {
			kept += string(b.Content[:1])
		}
		if o.wantIn('y', ""); kept != "xy" {
			t.Errorf("if it had crossed alive (%t), the bin has %q, want each of x and y once", crossedAlive, kept)
		}
	}
}
