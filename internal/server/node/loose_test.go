package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// share has clients deliver to an account on both sides, and read it there. Only a's must be prompt.
// Stopping them fails the test if a side has renumbered any message twice.
func (r *rig) share(account string) (stop func()) {
	var shown [2]record
	look := func(side int) error {
		v, err := r.look(side, account)
		shown[side].note(account, "", func(*fate) { shown[side].views[account] = append(shown[side].views[account], v) })
		return err
	}
	stopClients := r.every(time.Second/2, func(i int, clients *sync.WaitGroup) {
		clients.Go(func() { r.must(r.send(i%2, account, fmt.Sprint("shared", i), 10)) })
		clients.Go(func() { r.promptly("a STATUS", func() error { return r.status(a, account) }) })
		clients.Go(func() { r.must(look(a)) })
		clients.Go(func() { _ = look(b) })
	})
	return func() {
		stopClients()
		r.settle()
		for side := range shown {
			if r.must(look(side)); shown[side].renumberings() > 1 {
				r.t.Errorf("side %d renumbered a message %d times", side, shown[side].renumberings())
			}
		}
	}
}

// Each full link would end before the slow side had stored its promotion, and the next would promote the same mail.
func TestASlowDiskRenumbersMailOnce(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, delay := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond} {
		for _, apart := range []time.Duration{0, 5 * time.Second} {
			atEachHome(t, fmt.Sprint("syncs of ", delay, ", apart for ", apart), func(r *rig, account string) {
				cure, stop := r.stall(delay, metadata, bodies), r.share(account)
				if apart > 0 {
					r.wire.cut()
					time.AfterFunc(apart, r.wire.repair)
				}
				time.Sleep(20 * time.Second)
				cure()
				r.await("the link", func() bool { return r.sides[a].Status().CaughtUp })
				stop()
				r.converge()
			})
		}
	}
}

func TestMailCrossesALooseLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "both ways", func(r *rig, account string) {
		r.wire.cut()
		time.Sleep(bound)
		r.must(r.send(a, "idle", "backlog", 10))
		r.stall(900*time.Millisecond, metadata, bodies)
		stop := r.share(account)
		time.Sleep(bound)
		r.wire.repair()
		time.Sleep(6 * time.Second)
		if s := r.sides[a].Status(); s.Linked || !strings.Contains(fmt.Sprint(s.Trouble), "side b's disk") {
			r.t.Errorf("the operator is told %+v", s)
		}
		for side := range r.sides {
			r.must(r.send(side, fmt.Sprint("from", side), "live", 10))
		}
		time.Sleep(6 * time.Second)
		for account, side := range map[string]int{"idle": b, "from0": b, "from1": a} {
			began := time.Now()
			if v, err := r.look(side, account); err != nil || len(v.messages) != 1 || side == a && time.Since(began) > time.Second/2 {
				r.t.Errorf("%s has %d messages after %v, with error %v", account, len(v.messages), time.Since(began), err)
			}
		}
		stop() // with no clients, even this disk will do
		r.converge()
	})
}

// On a loose link it would serve alone: stale mail first, and then under numbers that must be withdrawn.
func TestASideThatReturnsToASlowPeerRenumbersNothing(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "SELECT", func(r *rig, account string) {
		r.stop(a)
		cure := r.stall(400*time.Millisecond, metadata)
		stop := r.every(100*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(b, "busy", fmt.Sprint(i), 10)) })
		})
		r.must(r.send(b, account, "meanwhile", 10))
		r.must(r.read(b, account))
		time.Sleep(5 * time.Second)
		r.restart(a, r.sides[a].disk)
		r.must(r.read(a, account))
		stop()
		cure()
		if r.converge(); r.renumberings() > 0 {
			r.t.Error("mail was renumbered")
		}
	})
}

// The backlog would excuse the peer for as long as its disk is slow, and the healthy side would refuse its clients.
func TestABacklogIsNoExcuseForASlowDisk(t *testing.T) {
	t.Parallel()
	atEachHome(t, "STATUS", func(r *rig, account string) {
		r.wire.cut()
		time.Sleep(bound)
		r.must(r.send(b, account, "large", 5<<20))
		r.wire.limit(256 << 10)
		r.wire.repair()
		r.await("the link", func() bool { return r.sides[a].Status().Linked })
		cure := r.stall(900*time.Millisecond, metadata)
		stop := r.every(time.Second/2, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(b, "busy", fmt.Sprint(i), 10)) })
		})
		time.Sleep(bound)
		r.promptly("the command", func() error { return r.status(a, account) })
		stop()
		cure()
		r.converge()
	})
}

// The disk is slow enough to end links under load, and quick enough for a join.
func TestADiskThatIsRatherSlowGetsAnotherTry(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "after a cut", func(r *rig, account string) {
		r.stall(250*time.Millisecond, metadata)
		defer r.every(3*time.Second, func(i int, _ *sync.WaitGroup) { r.must(r.send(b, "busy", fmt.Sprint(i), 10)) })()
		r.wire.cut()
		time.Sleep(10 * time.Second)
		r.must(r.read(a, account))
		r.wire.repair()
		time.Sleep(10 * time.Second)
		if r.sides[a].Status().Linked {
			r.t.Error("the link is not loose")
		}
		r.await("a full link", func() bool { return r.sides[a].Status().CaughtUp })
	})
}

// Only its disk remembers that b has served alone, as it has no readers now.
func TestASlowSideThatIsRestartedRenumbersMailOnceMore(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "a is read", func(r *rig, account string) {
		r.wire.cut()
		time.Sleep(bound)
		for side := range r.sides {
			r.must(r.send(side, account, fmt.Sprint("apart", side), 10))
			r.must(r.status(side, account))
		}
		r.restart(b, r.sides[b].disk)
		cure := r.stall(900*time.Millisecond, metadata, bodies)
		stop := r.every(400*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(a, account, fmt.Sprint(i), 10)) })
			clients.Go(func() { r.must(r.read(a, account)) })
		})
		r.wire.repair()
		time.Sleep(22 * time.Second)
		stop()
		cure()
		if r.converge(); r.renumberings() > 2 {
			r.t.Errorf("a message was renumbered %d times", r.renumberings())
		}
	})
}

func TestSlowBodiesMakeASlowDisk(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "quick metadata", func(r *rig, account string) {
		cure, stop := r.stall(1500*time.Millisecond, bodies), r.share(account)
		time.Sleep(20 * time.Second)
		cure()
		stop()
		r.converge()
	})
}
