package slowdisk_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func TestASlowLeaderHandsOverAndRenumbersNothing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		account := rig.AccountAt(b)
		c := r.Login(account)
		r.KeepsTheLink(func() {
			cure := r.Stall(1500*time.Millisecond, rig.Metadata, rig.Bodies)
			for i := range 5 {
				r.Quickly("a delivery", func() error { return r.Send(a, account, fmt.Sprint(i), 10) })
				r.Quickly("a listing", func() error { return r.Current(a, account) })
				r.Quickly("a change", func() error { return c.Do(fmt.Sprintf("STORE 1 +FLAGS (k%d)", i)) })
			}
			r.Must(r.Current(b, account))
			cure()
			r.ConvergeWithin(0)
		})
	})
}

// Two clients race to claim a message, as those of a shared mailbox do.
func TestOnlyOneSideWinsAConditionalStore(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 900 * time.Millisecond} {
		for _, later := range []time.Duration{-300 * time.Millisecond, 0, 300 * time.Millisecond} {
			rig.AtEachHome(t, fmt.Sprint("syncs of ", delay, ", b later by ", later), func(r *rig.Rig, account string) {
				v, err := r.List(a, account)
				r.Must(err)
				r.Wire.SetRoundTrip(rig.FarAway)
				cure := r.Stall(delay, rig.Metadata)
				var winners atomic.Int64
				var clients sync.WaitGroup
				for side, s := range r.Sides {
					clients.Go(func() {
						h := s.Open(account)
						defer h.Close()
						time.Sleep(time.Second + time.Duration(side)*later)
						claim := mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{fmt.Sprint("side", side)}, Conditional: true, UnchangedSince: v.ModSeq}
						modified, err := h.Store(r.T.Context(), v.Ref, []mailbox.UID{v.Listed[0].UID}, claim)
						if r.Must(err); len(modified) == 0 {
							winners.Add(1)
						}
					})
				}
				clients.Wait()
				cure()
				r.ConvergeWithin(0)
				v, err = r.List(a, account)
				if flags := v.Listed[0].Flags; err != nil || winners.Load() != 1 || len(flags) != 1 {
					r.T.Errorf("%d clients won, and the flags are %v, with error %v", winners.Load(), flags, err)
				}
			})
		}
	}
}

// Only signals cross for a while, so all that b knows of the delivery is the notice.
func TestANoticeOutlivesItsAccountInMemory(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a listing on b", func(r *rig.Rig, joined string) {
		r.KeepsTheLink(func() {
			r.Wire.HoldUpAllButSignals(a, 1500*time.Millisecond)
			accounts := []string{joined, joined + " is not spoken of"}
			for _, account := range accounts {
				r.Quickly("a delivery", func() error { return r.Send(a, account, "on one disk", 10) })
			}
			for i := range 30_000 { // far more than stay loaded
				r.Sides[b].Open(fmt.Sprint("passing ", i)).Close()
			}
			var clients sync.WaitGroup
			for _, account := range accounts {
				clients.Go(func() { r.Must(r.Current(b, account)) })
			}
			clients.Wait()
			r.ConvergeWithin(0)
		})
	})
}

// b has had the mail on its disk for long, but always has later writes of that account under way.
func TestDurableMailDoesNotWaitBehindItsAccountsLaterWrites(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a returns", func(r *rig.Rig, account string) {
		r.Stop(a)
		r.Must(r.Send(b, account, "meanwhile", 10))
		cure := r.Stall(900*time.Millisecond, rig.Metadata)
		stop := r.Every(100*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Must(r.Send(b, account, fmt.Sprint(i), 10)) })
		})
		time.Sleep(rig.Bound)
		r.Restart(a, r.Sides[a].FS)
		r.AwaitLink()
		stopReading := r.Every(50*time.Millisecond, func(_ int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Quickly("a listing", func() error { return r.Current(a, account) }) })
		})
		r.Quickly("the first listing", func() error { return r.Current(a, account) })
		time.Sleep(rig.Bound)
		stopReading()
		stop()
		cure()
		r.ConvergeWithin(0)
	})
}

// Bug R14. A follower asks a slow leader for the lead only once it has sent all of its log (protocol.Account.press), and it sends no more than
// a window of 1,024 changes that the leader has not stored. So after a burst, the clients of the healthy side wait while the slow disk
// takes window after window. If that disk has hung they wait for ever: a side whose syncs hang on its witness never says goodbye,
// as the bodies that its peer pushes keep the other disk's pulse beating (Replica.keepTime).

// stallWitness makes each of b's syncs wait for its witness, until it is cured.
func stallWitness(r *rig.Rig, while time.Duration) (cure func()) {
	cured := make(chan struct{})
	r.Inject(func(side int, op errorfs.Op) error {
		if side == b && strings.HasPrefix(op.Path, "/state") && !rig.IsSync(op) {
			select {
			case <-cured:
			case <-time.After(while):
			}
		}
		return nil
	})
	cure = sync.OnceFunc(func() { close(cured) })
	r.T.Cleanup(cure)
	return cure
}

func sendBurst(r *rig.Rig, account string, messages int) {
	for sent := 0; sent < messages; {
		var senders sync.WaitGroup
		for range 100 {
			name := fmt.Sprint(sent)
			senders.Go(func() { r.Must(r.Send(a, account, name, 10)) })
			sent++
		}
		senders.Wait()
	}
}

// Bug R14.
func TestAfterABurstASlowLeaderDelaysNoClientOfItsPeer(t *testing.T) {
	rig.Long(t)
	for _, messages := range []int{900, 4000} { // the first is the control
		t.Run(fmt.Sprint(messages, " messages"), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				account := rig.AccountAt(b)
				cure := stallWitness(r, 1500*time.Millisecond)
				r.KeepsTheLink(func() {
					sendBurst(r, account, messages)
					r.Promptly("a listing on a", func() error { return r.Current(a, account) })
				})
				cure()
				r.ConvergeWithin(0)
			})
		})
	}
}

// Bug R14. On the new link a has yet to report, and can't until it has sent all of its log.
func TestAfterABurstAndAResetASlowLeaderDelaysNoClientOfItsPeer(t *testing.T) {
	rig.Long(t)
	for _, messages := range []int{900, 5000} { // the first is the control
		t.Run(fmt.Sprint(messages, " messages"), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				account := rig.AccountAt(b)
				cure := stallWitness(r, 1500*time.Millisecond)
				sendBurst(r, account, messages)
				links := r.Sides[a].Status().Links
				r.Wire.Repair() // which resets the connections
				r.Await("the next link", func() bool { return r.Sides[a].Status().Links > links })
				r.Promptly("a listing on a", func() error { return r.Current(a, account) })
				cure()
				r.ConvergeWithin(0)
			})
		})
	}
}

// Bug R14.
func TestAPeerWhoseWitnessHangsDelaysNoClientForLong(t *testing.T) {
	for _, messages := range []int{900, 1100} { // the first is the control
		t.Run(fmt.Sprint(messages, " messages"), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				account := rig.AccountAt(b)
				cure := stallWitness(r, 5*time.Minute)
				stop := r.Every(time.Second, func(i int, _ *sync.WaitGroup) { r.Must(r.Send(a, "other", fmt.Sprint(i), 10)) })
				time.Sleep(time.Second)
				sendBurst(r, account, messages)
				time.Sleep(10 * time.Second)
				r.Promptly("a listing on a", func() error { return r.Current(a, account) })
				cure()
				stop()
				r.ConvergeWithin(0)
			})
		})
	}
}

// Bug V2. An import, and some steps of a move, need home to lead. After an outage its peer does, and owes it nothing while it answers promptly.
func TestHomeGetsTheLeadOfABusyAccountToInstall(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "home has been down", func(r *rig.Rig, account string) {
		home := int(mailbox.Home(account))
		r.Stop(home)
		time.Sleep(rig.Bound)
		r.Must(r.Send(1-home, account, "while alone", 0))
		rig.RunCommands(r, 1-home, account)
		stop := r.Every(50*time.Millisecond, func(i int, _ *sync.WaitGroup) {
			if err := r.Send(1-home, account, fmt.Sprint("busy ", i), 0); err != nil {
				r.T.Error(err)
			}
		})
		r.Restart(home, r.Sides[home].FS)
		r.AwaitLink()
		time.Sleep(time.Second)

		ctx, cancel := context.WithTimeout(r.T.Context(), 3*time.Second)
		defer cancel()
		if err := r.Sides[home].Install(ctx, account, func(replica.Installer) error { return nil }); err != nil {
			r.T.Errorf("installing beside 20 deliveries a second: %v", err)
		}
		stop()
		r.Converge()
	})
}

// neverIdle delivers so fast that the account's rounds overlap.
func neverIdle(r *rig.Rig, account string) (stop func()) {
	r.Wire.SetRoundTrip(50 * time.Millisecond)
	stop = r.Every(10*time.Millisecond, func(i int, clients *sync.WaitGroup) {
		clients.Go(func() {
			if err := r.Send(i%2, account, fmt.Sprint("busy ", i), 0); err != nil {
				r.T.Error(err)
			}
		})
	})
	time.Sleep(time.Second)
	return stop
}

// Bug V2. A move notes its seals while clients still use the account.
func TestAnAccountThatIsNeverIdleIsAmended(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "rounds overlap", func(r *rig.Rig, account string) {
		home := int(mailbox.Home(account))
		stop := neverIdle(r, account)

		ctx, cancel := context.WithTimeout(r.T.Context(), 3*time.Second)
		defer cancel()
		if err := r.Sides[home].Amend(ctx, account, func(acc replica.Editor) error {
			acc.Seal("a freeze")
			return nil
		}); err != nil {
			r.T.Errorf("amending beside 100 deliveries a second: %v", err)
		}
		var sealed string
		r.Must(r.Sides[1-home].Peek(account, func(l *ledger.Ledger) { sealed = l.Name(mailbox.Inbox).Fact.Sealed() }))
		if sealed != "a freeze" {
			r.T.Errorf("the peer has the seal %q", sealed)
		}
		stop()
	})
}

// importInbox brings the next batch of a source's inbox, as a run does, and reports whether that was the last.
func importInbox(ctx context.Context, r *rig.Rig, account string, validity uint32, total, batch mailbox.UID) (done bool, err error) {
	s := r.Sides[mailbox.Home(account)]
	in := merge.Import{Name: mailbox.Inbox, Validity: validity, HighWater: mailbox.HighWater{Next: total + 1, ModSeq: 1}}
	if err := s.Look(ctx, account, func(acc replica.Reader) { in.From = max(acc.Arrival().Next, 1) }); err != nil {
		return false, err
	}
	in.Through = min(in.From+batch, in.Next)
	for uid := in.From; uid < in.Through; uid++ {
		text := fmt.Sprintln("imported", uid)
		pin, err := s.Keep(ctx, strings.NewReader(text))
		if err != nil {
			return false, err
		}
		defer pin.Release()
		r.Note(account, rig.NameOf(text), func(f *rig.Fate) { f.Text, r.Texts[pin.Content()] = text, text })
		in.Entries = append(in.Entries, mailbox.Entry{UID: uid, Content: pin.Content(), Size: pin.Size()})
	}
	if err := s.Heard(s.Import(ctx, account, func(acc replica.Installer) error {
		_, err := acc.Import(&in)
		return err
	})); err != nil {
		return false, err
	}
	for uid := mailbox.UID(1); uid < in.Through; uid++ {
		r.Note(account, fmt.Sprint("imported ", uid), func(f *rig.Fate) { f.Kept = true })
	}
	return in.Through == in.Next, nil
}

// laterValidity is above the pair's own, so no number that a client has seen goes down.
const laterValidity = 3_000_000_000

// Bug V2.
func TestAnAccountThatIsNeverIdleIsImportedInto(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "rounds overlap", func(r *rig.Rig, account string) {
		stop := neverIdle(r, account)
		stopReading := r.Every(50*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Quickly("a look", func() error { return r.Status(i%2, account) }) })
		})
		ctx, cancel := context.WithTimeout(r.T.Context(), 3*time.Second)
		defer cancel()
		for done := false; !done; {
			var err error
			if done, err = importInbox(ctx, r, account, laterValidity, 9, 3); err != nil {
				r.T.Errorf("importing beside 100 deliveries a second: %v", err)
				break
			}
		}
		stopReading()
		stop()
		r.Converge()
	})
}

// Bug V2. In the middle of a round, a client's change may be in no view yet.
func TestAnImportIntoABusyAccountUndoesNoChangeThatHasYetToBeNumbered(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "rounds overlap", func(r *rig.Rig, account string) {
		home, ctx := r.Sides[mailbox.Home(account)], r.T.Context()
		pin, err := home.Keep(ctx, strings.NewReader("old mail\r\n"))
		r.Must(err)
		defer pin.Release()
		bring := func(in merge.Import) (out merge.Imported) {
			r.Must(home.Import(ctx, account, func(acc replica.Installer) (err error) {
				out, err = acc.Import(&in)
				return err
			}))
			return out
		}
		bring(merge.Import{Name: "Work", Validity: 7, HighWater: mailbox.HighWater{Next: 2, ModSeq: 1}, From: 1, Through: 2,
			Entries: []mailbox.Entry{{UID: 1, Content: pin.Content(), Size: pin.Size()}}})
		h := home.Open(account)
		defer h.Close()
		work, err := h.Status(ctx, "Work")
		r.Must(err)

		stop := neverIdle(r, account)
		var client sync.WaitGroup
		client.Go(func() {
			if _, err := h.Store(ctx, work.Ref, []mailbox.UID{1}, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Flagged}}); err != nil {
				r.T.Error(err)
			}
		})
		time.Sleep(time.Millisecond)
		if out := bring(merge.Import{Name: "Work"}); len(out.Deleted) > 0 {
			r.T.Error("the import has deleted a folder that is in use")
		}
		client.Wait()
		stop()
	})
}
