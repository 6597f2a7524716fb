package sim

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

// Bug SJ1.
func TestAUIDThatALostDeclarerWithdrewStaysGone(t *testing.T) { loseADeclarer(t, witnessKept) }

// Bug SJ1.
func TestAUIDThatADeclarerWithdrewStaysGoneWithoutItsWitness(t *testing.T) {
	if !isolate.KnownBug(t, "SJ1", "seed 0: a number appeared below a UIDNEXT") {
		loseADeclarer(t, witnessMissing)
	}
}

func loseADeclarer(t *testing.T, witness fate) {
	w := newWorld(0, nil, mailbox.A)
	defer w.close()
	err := w.guard(func() {
		st, a, b, acc := &storm{world: w}, w.servers[0], w.servers[1], w.accounts[0]
		st.settle()
		st.delay = 100 * time.Millisecond
		st.spawn(func(t *task) { _ = t.deliver(a, acc, st.newLetter(acc, 1000, mailbox.Inbox)) })
		st.until(time.Minute, func() bool { return b.inbox(acc).Agreed.Next > 1 })
		b.sync()
		a.sever() // before the acknowledgement arrives
		a.declarePeerGone()
		st.sleep(2 * leaseLength)
		st.viewsOn(a)
		st.wipe(a, witness)
		a.start()
		st.heal()
		st.viewsOn(b)
	})
	if err != nil {
		t.Error(err)
	}
}
