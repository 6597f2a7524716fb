package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug UL1.
func TestARaiseOvertakesTheChangesThatAreInFlight(t *testing.T) {
	p := newLimited(t, true, *shrink)
	p.take(0, 100_000 / *shrink)
	p.meet()
	connect(p.servers)
	a, b := p.servers[0], p.servers[1]
	passRaises := func(frames [][]byte, to *server) (answers [][]byte) {
		for _, frame := range frames {
			m := new(Message)
			must.Succeed(t, codec.Decode(frame, m))
			if len(m.Raises)+len(m.Raised) > 0 {
				answers = append(answers, to.receive(m)...)
			}
		}
		return answers
	}
	passRaises(passRaises(a.step(func() { a.account.Want(true) }), b), a)
	if stored := a.account.Ledger.Folder(mailbox.InboxID).Reach.Stored; stored.Limit == 0 || stored != p.inbox(1).Bounds {
		t.Errorf("a counts on %+v, and b holds %+v", stored, p.inbox(1).Bounds)
	}
}
