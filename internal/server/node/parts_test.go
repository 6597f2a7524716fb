package node_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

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
	const messages = 2000 // on a short link, that takes five verdicts
	for home := range 2 {
		for reader := range 2 {
			story(t, func(r *rig) {
				account := accountAt(home)
				stock(r)
				r.deliverApart(a, account, messages)
				r.must(r.mark(b, account, "old 0", mailbox.Deleted))
				r.wire.setRoundTrip(2 * time.Millisecond)
				r.wire.repair()
				for numbered := 0; numbered < messages/8; time.Sleep(time.Millisecond / 2) {
					r.must(r.sides[1-home].Peek(account, func(l *ledger.Ledger) { numbered = int(l.Folder(mailbox.InboxID).Messages) }))
					if numbered > messages/2 {
						r.t.Fatalf("the first verdict numbered %d", numbered)
					}
				}
				r.wire.cut()
				if v, err := r.look(reader, account); err != nil || len(v.messages) < messages {
					t.Errorf("a side that is alone shows %d of the messages that it holds, with error %v", len(v.messages), err)
				}
				r.wire.repair()
				r.converge()
				if n := r.renumberings(); n != 0 {
					t.Errorf("mail was renumbered %d times", n)
				}
			})
		}
	}
}

// Home numbered it alone, and nobody has looked since it was deleted. Its body never crosses.
func TestACutBetweenTwoPartsShowsNoMailThatWasDeletedApart(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		const messages = 2000
		account := accountAt(a)
		stock(r)
		r.deliverApart(a, account, messages)
		r.must(r.send(a, account, "doomed", 10))
		r.must(r.mark(a, account, "doomed", mailbox.Deleted))
		r.wire.setRoundTrip(2 * time.Millisecond)
		r.wire.repair()
		for numbered := 0; numbered < messages/8; time.Sleep(time.Millisecond / 2) {
			r.must(r.sides[b].Peek(account, func(l *ledger.Ledger) { numbered = int(l.Folder(mailbox.InboxID).Messages) }))
		}
		r.wire.cut()
		if err := r.read(b, account); err != nil {
			t.Error(err)
		}
		r.wire.repair()
		r.converge()
	})
}
