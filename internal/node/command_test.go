package node_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

const farAway = 80 * time.Millisecond

// bustle keeps changing an account on a, so that a round is always under way, until it is stopped.
func (r *rig) bustle(account string) (stop func()) {
	return r.every(30*time.Millisecond, func(i int, clients *sync.WaitGroup) {
		clients.Go(func() {
			h := r.sides[a].Open(account)
			defer h.Close()
			_ = h.Subscribe(r.t.Context(), "bustle", i%2 == 0) // it is only load
		})
	})
}

// A command makes several calls, and must not wait for the peer in each.
func TestASlowPeerDoesNotDelayAWholeCommand(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"STORE":  "UID STORE 1:* +FLAGS.SILENT (k)",
		"COPY":   "UID COPY 1:* Trash",
		"FETCH":  "UID FETCH 1:* BODY[]",
		"APPEND": "APPEND Trash {1+}\r\nx",
	} {
		atEachHome(t, name, func(r *rig, account string) {
			c := r.login(account)
			cure, stop := r.stall(time.Second/2, metadata), r.bustle(account)
			time.Sleep(100 * time.Millisecond)
			r.keepsTheLink(func() { r.quickly("the command", func() error { return c.do(command) }) })
			stop()
			cure()
			r.convergeWithin(0)
		})
	}
}

// The link comes back for just long enough to answer one of the command's calls, and for the peer to ask for a lease.
func TestAFlappingLinkDelaysAWholeCommandOnce(t *testing.T) {
	t.Parallel()
	atEachHome(t, "APPEND", func(r *rig, account string) {
		c := r.login(account)
		r.wire.cut()
		time.Sleep(time.Millisecond)
		time.AfterFunc(1200*time.Millisecond, r.wire.repair)
		r.promptly("the command", func() error { return c.append(300*time.Millisecond, r.wire.cut) })
		r.wire.repair()
		r.convergeWithin(0)
	})
}

// The link stalls, recovers for just long enough to renew the leases, and is cut. A command comes at every moment of that.
func TestALinkThatFailsDuringACatchUpDelaysNoCommandForLong(t *testing.T) {
	t.Parallel()
	atEachHome(t, "NOOP", func(r *rig, account string) {
		clients := make([]*client, 25)
		for i := range clients {
			clients[i] = r.login(account)
		}
		r.part()
		r.must(r.send(b, account, "large", 5<<20))
		r.wire.limit(1 << 20)
		r.rejoin()
		time.AfterFunc(200*time.Millisecond, func() {
			r.wire.holdUp(a, time.Second)
			r.wire.holdUp(b, time.Second)
		})
		time.AfterFunc(1700*time.Millisecond, r.wire.cut)
		var commands sync.WaitGroup
		for _, c := range clients {
			commands.Go(func() { r.promptly("the command", func() error { return c.do("NOOP") }) })
			time.Sleep(100 * time.Millisecond)
		}
		commands.Wait()
		r.wire.repair()
		r.convergeWithin(0)
	})
}

// Each of these waits for the peer many times, and for far longer in all than a lease.
func TestALongCommandEndsNoHealthyLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const slowLink = 300 * time.Millisecond
	for name, prepare := range map[string]func(r *rig, account string) (command string){
		"FETCH": func(r *rig, account string) string {
			r.multiply(account, 9)
			return "FETCH 1:* BODY[HEADER.FIELDS (TO)]"
		},
		"LIST": func(r *rig, account string) string {
			h := r.sides[a].Open(account)
			defer h.Close()
			for i := range 20 {
				r.must(h.Create(r.t.Context(), fmt.Sprint(i), ""))
			}
			return `LIST "" * RETURN (STATUS (MESSAGES))`
		},
	} {
		atEachHome(t, name, func(r *rig, account string) {
			command, c := prepare(r, account), r.login(account)
			r.must(c.do("SELECT Trash"))
			r.wire.setRoundTrip(slowLink)
			defer r.bustle(account)()
			time.Sleep(time.Second)
			r.keepsTheLink(func() { r.must(c.do(command)) })
		})
	}
	atEachHome(t, "IDLE", func(r *rig, account string) {
		c := r.login(account)
		r.wire.setRoundTrip(slowLink)
		defer r.bustle(account)()
		time.AfterFunc(10*time.Second, func() { fmt.Fprint(c, "DONE\r\n") })
		r.keepsTheLink(func() { r.must(c.do("IDLE")) })
	})
}

func TestASlowClientEndsNoHealthyLink(t *testing.T) {
	t.Parallel()
	atEachHome(t, "APPEND", func(r *rig, account string) {
		c := r.login(account)
		r.wire.setRoundTrip(farAway)
		defer r.bustle(account)()
		time.Sleep(time.Second)
		r.keepsTheLink(func() { r.must(c.append(10*time.Second, func() {})) })
	})
}

// Only the leader has to wait again after a command's change, and then only for the verdict that is in flight.
func TestACommandDoesNotWaitForLaterChanges(t *testing.T) {
	t.Parallel()
	atEachHome(t, "STORE", func(r *rig, account string) {
		c := r.login(account)
		r.wire.setRoundTrip(farAway)
		defer r.bustle(account)()
		roundTrips := map[mailbox.Side]time.Duration{mailbox.A: 4, mailbox.B: 2}[mailbox.Home(account)]
		for i := range 20 {
			time.Sleep(77 * time.Millisecond)
			began := time.Now()
			r.must(c.do(fmt.Sprintf("STORE 1 +FLAGS (k%d)", i)))
			if took := time.Since(began); took > roundTrips*farAway {
				r.t.Fatalf("it took %v", took)
			}
		}
	})
}

// Its parts need only what was there at the first.
func TestALongFetchDoesNotWaitForLaterChanges(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "FETCH", func(r *rig, account string) {
		r.multiply(account, 11) // seven parts
		c := r.login(account)
		r.must(c.do("SELECT Trash"))
		r.wire.setRoundTrip(farAway)
		defer r.bustle(account)()
		time.Sleep(time.Second)
		roundTrips := map[mailbox.Side]time.Duration{mailbox.A: 3, mailbox.B: 2}[mailbox.Home(account)]
		began := time.Now()
		r.must(c.do("FETCH 1:* FLAGS"))
		if took := time.Since(began); took > roundTrips*farAway {
			r.t.Errorf("it took %v", took)
		}
	})
}

// The leader shows the entries that the peer holds too at once. Of any other, the peer must have notice first.
func TestAnEntryIsShownOnlyOnceThePeerHasHeardOfIt(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{mailbox.Flagged, mailbox.Deleted} {
		story(t, func(r *rig) {
			const held = 400 * time.Millisecond
			stock(r)
			account := accountAt(a)
			r.must(r.send(a, account, "chosen", 10))
			h, ctx := r.sides[a].Open(account), r.t.Context()
			defer h.Close()
			v, err := r.look(a, account)
			r.must(err)
			uids := []mailbox.UID{v.messages[len(v.messages)-1].UID}
			change := func() error {
				_, err := h.Store(ctx, v.Ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{flag}})
				return err
			}
			if flag == mailbox.Deleted {
				r.must(change())
				change = func() error { return h.Expunge(ctx, v.Ref, nil) }
			}
			r.wire.holdUp(a, held)
			began := time.Now()
			var changing sync.WaitGroup
			changing.Go(func() { r.must(change()) })
			defer changing.Wait()
			time.Sleep(held / 4)
			if _, err := h.Entries(ctx, v.Ref, uids); err != nil || time.Since(began) < held {
				t.Errorf("%s was shown after %v, with error %v", flag, time.Since(began), err)
			}
		})
	}
}

// A look at the folder is nearly always under way when DONE comes, and another is due.
func TestDoneWaitsForOneLookOnly(t *testing.T) {
	t.Parallel()
	atEachHome(t, "IDLE", func(r *rig, account string) {
		c := r.login(account)
		r.wire.setRoundTrip(farAway)
		defer r.bustle(account)()
		const idling = 333 * time.Millisecond
		for range 10 {
			began := time.Now()
			time.AfterFunc(idling, func() { fmt.Fprint(c, "DONE\r\n") })
			r.must(c.do("IDLE"))
			if took := time.Since(began) - idling; took > 2*farAway {
				r.t.Fatalf("it took %v", took)
			}
		}
	})
}

func TestATransactionWaitsForThePeerOnceForAllRecipients(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a slow peer", func(r *rig, account string) {
		r.stall(900*time.Millisecond, metadata)
		r.keepsTheLink(func() { r.quickly("the transaction", func() error { return r.transact(account, 5) }) })
	})
	atEachHome(t, "a peer that is late, and then hangs", func(r *rig, account string) {
		r.wire.cut()
		time.Sleep(time.Millisecond)
		r.stall(time.Hour, bodies)
		time.AfterFunc(1500*time.Millisecond, r.wire.repair)
		r.promptly("the transaction", func() error { return r.transact(account, 2) })
	})
	atEachHome(t, "a healthy peer", func(r *rig, account string) {
		r.wire.setRoundTrip(farAway)
		r.keepsTheLink(func() { r.promptly("the transaction", func() error { return r.transact(account, 100) }) })
		synctest.Wait() // no time passes, but the status takes in what has been heard
		if n := r.sides[a].Status().Backlog.Messages; n > 0 {
			r.t.Errorf("%d messages were acknowledged on one disk", n)
		}
	})
}

// After a partition the link comes back, is cut again, and is up once more just before the lease ends. Both sides have a backlog.
func TestClientsThatWaitedThroughACutEndNoLink(t *testing.T) {
	t.Parallel()
	atEachHome(t, "STATUS", func(r *rig, account string) {
		r.part()
		r.must(r.status(b, "served alone"))
		r.must(r.send(a, "other", "backlog", 2<<20))
		r.must(r.send(b, account, "backlog", 2<<20))
		r.wire.limit(512 << 10)
		r.wire.setRoundTrip(farAway)
		r.rejoin()
		r.wire.cut()
		links, began := r.sides[a].Status().Links, time.Now()
		time.AfterFunc(1450*time.Millisecond, r.wire.repair)
		stop := r.every(100*time.Millisecond, func(_ int, clients *sync.WaitGroup) {
			clients.Go(func() { r.promptly("a STATUS on a", func() error { return r.status(a, account) }) })
			if time.Since(began) > 2100*time.Millisecond {
				clients.Go(func() { r.promptly("a STATUS on b", func() error { return r.status(b, "other") }) })
			}
		})
		r.await("the catch-up", func() bool { return r.sides[a].Status().CaughtUp })
		stop()
		if n := r.sides[a].Status().Links - links; n != 1 {
			r.t.Errorf("it took %d links", n)
		}
		r.convergeWithin(0)
	})
}
