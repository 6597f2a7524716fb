package sim

import (
	"io"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// repeats is another second act. The same mail is sent in one retry window after another, and retried
// in each. In between its earlier copies may be deleted, the account moved, or a disk replaced.
func (st *storm) repeats() {
	st.log("MAIL IS TO BE REPEATED")
	st.stats["repeats"]++
	st.heal()
	acc := st.account()
	letters := []letter{st.letter(acc), st.letter(acc)}
	attempt := func(on *server) {
		for _, l := range letters {
			st.do(func(t *task) { _ = t.deliver(on, acc, l) }) // the MTA loses the reply, if there is one
		}
	}
	for range 2 {
		if st.chance(0.3) {
			st.server().sever()
		}
		attempt(st.server())
		attempt(st.server())
		st.heal()
		st.deleteSome(acc, letters)
		st.upset(acc)
		st.sleep(time.Second)
		attempt(st.server())

		st.sleep(st.retryWindow + 4*time.Second) // each change of hands may add two seconds
		st.upset(acc)
		for i := range letters {
			letters[i] = st.again(letters[i])
		}
	}
	st.deleteSome(acc, letters)
	st.settle()
	// One side may prune a tombstone well before the other.
	s := st.server()
	s.step(acc, func(a *protocol.Account) {
		if s.disk.Birth+s.disk.PeerBirth > 0 && s.age() < s.disk.Latest+st.window() || s.age() < a.Ledger.WaryUntil { // but none within a retry window of a rebuild
			return
		}
		for _, l := range letters {
			a.Ledger.Expire(append([]byte{ledger.MessageKey}, l.id[:]...), s.age())
		}
	})
	attempt(s)
}

// upset sometimes has the records of deliveries change hands.
func (st *storm) upset(acc *account) {
	st.settle()
	switch s := st.server(); st.rand.IntN(6) {
	case 0:
		st.world.move(acc)
	case 1:
		s.loseDisk(backup{drive: s.emptyDrive()}, witnessKept)
		s.start()
		st.heal()
	}
}

// runLongPartition has a world of its own, whose clocks are right. Each side takes the same mail, over a retry window apart.
func runLongPartition(seed uint64, trace io.Writer, stats Stats) error {
	w := newWorld(seed, trace, mailbox.Side(seed%2))
	defer w.close()
	stats["long_partitions"]++
	return w.guard(func() {
		newStorm(w).longPartition()
		w.converge()
	})
}

func (st *storm) longPartition() {
	st.heal()
	first, acc := st.server(), st.account()
	letters := []letter{st.letter(acc), st.letter(acc), st.letter(acc)}
	attempt := func(on *server) {
		for _, l := range letters {
			st.do(func(t *task) { _ = t.deliver(on, acc, l) }) // the judge knows what came of it
		}
	}
	first.sever()
	attempt(first)
	st.deleteSomeOn(first, acc, letters)
	st.sleep(2 * st.retryWindow)
	for i := range letters {
		letters[i] = st.again(letters[i])
		letters[i].parted = true
	}
	attempt(first.peer())
	st.sleep(st.upTo(2 * st.retryWindow))
	for range st.rand.IntN(4) {
		st.server().sendSome(acc, 1+st.rand.IntN(4))()
	}
	st.heal()
}
