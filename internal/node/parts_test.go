package node_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/ledger"
	"twinbox.dev/twinbox/internal/mailbox"
)

const longLog = 1000 // on a short link, that takes three verdicts

// deliverApart cuts the link, and gives a side some small messages that nobody looks at.
func (r *rig) deliverApart(side int, account string, n int) {
	r.wire.cut()
	time.Sleep(bound)
	for i := range n {
		r.must(r.send(side, account, fmt.Sprint("kept ", i), 10))
	}
}

func TestACutBetweenTwoPartsLosesAndRenumbersNothing(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for home := range 2 {
		for reader := range 2 {
			story(t, func(r *rig) {
				account := accountAt(home)
				stock(r)
				r.deliverApart(a, account, 2*longLog)
				r.must(r.mark(b, account, "old 0", mailbox.Deleted))
				r.wire.setRoundTrip(2 * time.Millisecond)
				r.wire.mend()
				for numbered := 0; numbered < longLog/4; time.Sleep(time.Millisecond / 2) {
					r.must(r.sides[1-home].Peek(account, func(l *ledger.Ledger) { numbered = int(l.Folder(mailbox.InboxID).Messages) }))
					if numbered > longLog {
						r.t.Fatalf("the first verdict numbered %d", numbered)
					}
				}
				r.wire.cut()
				r.must(r.read(reader, account))
				r.wire.mend()
				r.converge()
				if n := r.renumberings(); n != 0 {
					t.Errorf("mail was renumbered %d times", n)
				}
			})
		}
	}
}
