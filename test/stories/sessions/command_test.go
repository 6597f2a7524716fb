package sessions_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// A command makes several calls, and must not wait for the peer in each.
func TestASlowPeerDoesNotDelayAWholeCommand(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"STORE":  "UID STORE 1:* +FLAGS.SILENT (k)",
		"COPY":   "UID COPY 1:* Trash",
		"FETCH":  "UID FETCH 1:* BODY[]",
		"APPEND": "APPEND Trash {1+}\r\nx",
	} {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			c := r.Login(account)
			cure, stop := r.Stall(time.Second/2, rig.Metadata), r.Bustle(account)
			time.Sleep(100 * time.Millisecond)
			r.KeepsTheLink(func() { r.Quickly("the command", func() error { return c.Do(command) }) })
			stop()
			cure()
			r.ConvergeWithin(0)
		})
	}
}

// The link comes back for just long enough to answer one of the command's calls, and for the peer to ask for a lease.
func TestAFlappingLinkDelaysAWholeCommandOnce(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "APPEND", func(r *rig.Rig, account string) {
		c := r.Login(account)
		r.Wire.Cut()
		time.Sleep(time.Millisecond)
		time.AfterFunc(1200*time.Millisecond, r.Wire.Repair)
		r.Promptly("the command", func() error { return c.Append(300*time.Millisecond, r.Wire.Cut) })
		r.Wire.Repair()
		r.ConvergeWithin(0)
	})
}

// The link stalls, recovers for just long enough to renew the leases, and is cut. A command comes at every moment of that.
func TestALinkThatFailsDuringACatchUpDelaysNoCommandForLong(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "NOOP", func(r *rig.Rig, account string) {
		clients := make([]*rig.Client, 25)
		for i := range clients {
			clients[i] = r.Login(account)
		}
		r.Part()
		r.Must(r.Send(b, account, "large", 5<<20))
		r.Wire.Limit(1 << 20)
		r.Rejoin()
		time.AfterFunc(200*time.Millisecond, func() {
			r.Wire.HoldUp(a, time.Second)
			r.Wire.HoldUp(b, time.Second)
		})
		time.AfterFunc(1700*time.Millisecond, r.Wire.Cut)
		var commands sync.WaitGroup
		for _, c := range clients {
			commands.Go(func() { r.Promptly("the command", func() error { return c.Do("NOOP") }) })
			time.Sleep(100 * time.Millisecond)
		}
		commands.Wait()
		r.Wire.Repair()
		r.ConvergeWithin(0)
	})
}

// Each of these waits for the peer many times, and for far longer in all than a lease.
func TestALongCommandEndsNoHealthyLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const slowLink = 300 * time.Millisecond
	for name, prepare := range map[string]func(r *rig.Rig, account string) (command string){
		"FETCH": func(r *rig.Rig, account string) string {
			r.Multiply(account, 9)
			return "FETCH 1:* BODY[HEADER.FIELDS (TO)]"
		},
		"LIST": func(r *rig.Rig, account string) string {
			h := r.Sides[a].Open(account)
			defer h.Close()
			for i := range 20 {
				r.Must(h.Create(r.T.Context(), fmt.Sprint(i), ""))
			}
			return `LIST "" * RETURN (STATUS (MESSAGES))`
		},
	} {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			command, c := prepare(r, account), r.Login(account)
			r.Must(c.Do("SELECT Trash"))
			r.Wire.SetRoundTrip(slowLink)
			defer r.Bustle(account)()
			time.Sleep(time.Second)
			r.KeepsTheLink(func() { r.Must(c.Do(command)) })
		})
	}
	rig.AtEachHome(t, "IDLE", func(r *rig.Rig, account string) {
		c := r.Login(account)
		r.Wire.SetRoundTrip(slowLink)
		defer r.Bustle(account)()
		time.AfterFunc(10*time.Second, func() { fmt.Fprint(c, "DONE\r\n") })
		r.KeepsTheLink(func() { r.Must(c.Do("IDLE")) })
	})
}

func TestASlowClientEndsNoHealthyLink(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "APPEND", func(r *rig.Rig, account string) {
		c := r.Login(account)
		r.Wire.SetRoundTrip(rig.FarAway)
		defer r.Bustle(account)()
		time.Sleep(time.Second)
		r.KeepsTheLink(func() { r.Must(c.Append(10*time.Second, func() {})) })
	})
}

// Only the leader has to wait again after a command's change, and then only for the verdict that is in flight.
func TestACommandDoesNotWaitForLaterChanges(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "STORE", func(r *rig.Rig, account string) {
		c := r.Login(account)
		r.Wire.SetRoundTrip(rig.FarAway)
		defer r.Bustle(account)()
		roundTrips := map[mailbox.Side]time.Duration{mailbox.A: 4, mailbox.B: 2}[mailbox.Home(account)]
		for i := range 20 {
			time.Sleep(77 * time.Millisecond)
			began := time.Now()
			r.Must(c.Do(fmt.Sprintf("STORE 1 +FLAGS (k%d)", i)))
			if took := time.Since(began); took > roundTrips*rig.FarAway {
				r.T.Fatalf("it took %v", took)
			}
		}
	})
}

// Its parts need only what was there at the first.
func TestALongFetchDoesNotWaitForLaterChanges(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "FETCH", func(r *rig.Rig, account string) {
		r.Multiply(account, 11) // seven parts
		c := r.Login(account)
		r.Must(c.Do("SELECT Trash"))
		r.Wire.SetRoundTrip(rig.FarAway)
		defer r.Bustle(account)()
		time.Sleep(time.Second)
		roundTrips := map[mailbox.Side]time.Duration{mailbox.A: 3, mailbox.B: 2}[mailbox.Home(account)]
		began := time.Now()
		r.Must(c.Do("FETCH 1:* FLAGS"))
		if took := time.Since(began); took > roundTrips*rig.FarAway {
			r.T.Errorf("it took %v", took)
		}
	})
}

// The leader shows the entries that the peer holds too at once. Of any other, the peer must have notice first.
func TestAnEntryIsShownOnlyOnceThePeerHasHeardOfIt(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{mailbox.Flagged, mailbox.Deleted} {
		rig.Story(t, func(r *rig.Rig) {
			const held = 400 * time.Millisecond
			rig.Stock(r)
			account := rig.AccountAt(a)
			r.Must(r.Send(a, account, "chosen", 10))
			h, ctx := r.Sides[a].Open(account), r.T.Context()
			defer h.Close()
			v, err := r.Look(a, account)
			r.Must(err)
			uids := []mailbox.UID{v.Listed[len(v.Listed)-1].UID}
			change := func() error {
				_, err := h.Store(ctx, v.Ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{flag}})
				return err
			}
			if flag == mailbox.Deleted {
				r.Must(change())
				change = func() error { return h.Expunge(ctx, v.Ref, nil) }
			}
			r.Wire.HoldUp(a, held)
			began := time.Now()
			var changing sync.WaitGroup
			changing.Go(func() { r.Must(change()) })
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
	rig.AtEachHome(t, "IDLE", func(r *rig.Rig, account string) {
		c := r.Login(account)
		r.Wire.SetRoundTrip(rig.FarAway)
		defer r.Bustle(account)()
		const idling = 333 * time.Millisecond
		for range 10 {
			began := time.Now()
			time.AfterFunc(idling, func() { fmt.Fprint(c, "DONE\r\n") })
			r.Must(c.Do("IDLE"))
			if took := time.Since(began) - idling; took > 2*rig.FarAway {
				r.T.Fatalf("it took %v", took)
			}
		}
	})
}

func TestATransactionWaitsForThePeerOnceForAllRecipients(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a slow peer", func(r *rig.Rig, account string) {
		r.Stall(900*time.Millisecond, rig.Metadata)
		r.KeepsTheLink(func() { r.Quickly("the transaction", func() error { return r.Transact(account, 5) }) })
	})
	rig.AtEachHome(t, "a peer that is late, and then hangs", func(r *rig.Rig, account string) {
		r.Wire.Cut()
		time.Sleep(time.Millisecond)
		r.Stall(time.Hour, rig.Bodies)
		time.AfterFunc(1500*time.Millisecond, r.Wire.Repair)
		r.Promptly("the transaction", func() error { return r.Transact(account, 2) })
	})
	rig.AtEachHome(t, "a healthy peer", func(r *rig.Rig, account string) {
		r.Wire.SetRoundTrip(rig.FarAway)
		r.KeepsTheLink(func() { r.Promptly("the transaction", func() error { return r.Transact(account, 100) }) })
		r.Wire.Cut()
		r.Restart(b, r.Image(b, 0))
		r.Part()
		const stocked = 2
		if _, shown, err := rig.Inbox(r.T.Context(), r.Sides[b].Node, account); err != nil || len(shown) != stocked+100 {
			r.T.Errorf("after a power cut the peer has %d messages: %v", len(shown), err)
		}
	})
}

// After a partition the link comes back, is cut again, and is up once more just before the lease ends. Both sides have a backlog.
func TestClientsThatWaitedThroughACutEndNoLink(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "STATUS", func(r *rig.Rig, account string) {
		r.Part()
		r.Must(r.Status(b, "served alone"))
		r.Must(r.Send(a, "other", "backlog", 2<<20))
		r.Must(r.Send(b, account, "backlog", 2<<20))
		r.Wire.Limit(512 << 10)
		r.Wire.SetRoundTrip(rig.FarAway)
		r.Rejoin()
		r.Wire.Cut()
		links, began := r.Sides[a].Status().Links, time.Now()
		time.AfterFunc(1450*time.Millisecond, r.Wire.Repair)
		stop := r.Every(100*time.Millisecond, func(_ int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Promptly("a STATUS on a", func() error { return r.Status(a, account) }) })
			if time.Since(began) > 2100*time.Millisecond {
				clients.Go(func() { r.Promptly("a STATUS on b", func() error { return r.Status(b, "other") }) })
			}
		})
		r.Await("the catch-up", func() bool { return r.Sides[a].Status().CaughtUp })
		stop()
		if n := r.Sides[a].Status().Links - links; n != 1 {
			r.T.Errorf("it took %d links", n)
		}
		r.ConvergeWithin(0)
	})
}
