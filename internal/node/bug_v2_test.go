package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// An import, and some steps of a move, need home to lead. After an outage its peer does, and owes it nothing while it answers promptly.
func TestBugV2HomeGetsTheLeadOfABusyAccountToInstall(t *testing.T) {
	t.Parallel()
	atEachHome(t, "home has been down", func(r *rig, account string) {
		home := int(mailbox.Home(account))
		r.stop(home)
		time.Sleep(bound)
		r.must(r.send(1-home, account, "while alone", 0))
		doWhileMerging(r, 1-home, account)
		stop := r.every(50*time.Millisecond, func(i int, _ *sync.WaitGroup) {
			if err := r.send(1-home, account, fmt.Sprint("busy ", i), 0); err != nil {
				r.t.Error(err)
			}
		})
		r.restart(home, r.sides[home].disk)
		r.awaitLink()
		time.Sleep(time.Second)

		ctx, cancel := context.WithTimeout(r.t.Context(), 3*time.Second)
		defer cancel()
		if err := r.sides[home].Install(ctx, account, func(*merge.Account) error { return nil }); err != nil {
			r.t.Errorf("installing beside 20 deliveries a second: %v", err)
		}
		stop()
		r.converge()
	})
}

// neverIdle delivers so fast that the account's rounds overlap.
func neverIdle(r *rig, account string) (stop func()) {
	r.wire.setRoundTrip(50 * time.Millisecond)
	stop = r.every(10*time.Millisecond, func(i int, clients *sync.WaitGroup) {
		clients.Go(func() {
			if err := r.send(i%2, account, fmt.Sprint("busy ", i), 0); err != nil {
				r.t.Error(err)
			}
		})
	})
	time.Sleep(time.Second)
	return stop
}

// A move notes its seals while clients still use the account.
func TestBugV2AnAccountThatIsNeverIdleIsAmended(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "rounds overlap", func(r *rig, account string) {
		home := int(mailbox.Home(account))
		stop := neverIdle(r, account)

		ctx, cancel := context.WithTimeout(r.t.Context(), 3*time.Second)
		defer cancel()
		if err := r.sides[home].Amend(ctx, account, func(acc *merge.Account) error {
			acc.Seal("a freeze")
			return nil
		}); err != nil {
			r.t.Errorf("amending beside 100 deliveries a second: %v", err)
		}
		var sealed string
		r.must(r.sides[1-home].Peek(account, func(l *ledger.Ledger) { sealed = l.Name(mailbox.Inbox).Fact.Sealed() }))
		if sealed != "a freeze" {
			r.t.Errorf("the peer has the seal %q", sealed)
		}
		stop()
	})
}

// importInbox brings the next batch of a source's inbox, as a run does, and reports whether that was the last.
func importInbox(ctx context.Context, r *rig, account string, validity uint32, total, batch mailbox.UID) (done bool, err error) {
	s := r.sides[mailbox.Home(account)]
	in := merge.Import{Name: mailbox.Inbox, Validity: validity, HighWater: mailbox.HighWater{Next: total + 1, ModSeq: 1}}
	if err := s.Look(ctx, account, func(acc *merge.Account) { in.From = max(acc.Name(mailbox.Inbox).Fact.Arrival.Next, 1) }); err != nil {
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
		r.note(account, nameOf(text), func(f *fate) { f.text, r.texts[pin.Content()] = text, text })
		in.Entries = append(in.Entries, mailbox.Entry{UID: uid, Content: pin.Content(), Size: pin.Size()})
	}
	if err := s.heard(s.Import(ctx, account, func(acc *merge.Account) error {
		_, err := acc.Import(&in)
		return err
	})); err != nil {
		return false, err
	}
	for uid := mailbox.UID(1); uid < in.Through; uid++ {
		r.note(account, fmt.Sprint("imported ", uid), func(f *fate) { f.kept = true })
	}
	return in.Through == in.Next, nil
}

// laterValidity is above the pair's own, so no number that a client has seen goes down.
const laterValidity = 3_000_000_000

func TestBugV2AnAccountThatIsNeverIdleIsImportedInto(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "rounds overlap", func(r *rig, account string) {
		stop := neverIdle(r, account)
		stopReading := r.every(50*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.quickly("a look", func() error { return r.status(i%2, account) }) })
		})
		ctx, cancel := context.WithTimeout(r.t.Context(), 3*time.Second)
		defer cancel()
		for done := false; !done; {
			var err error
			if done, err = importInbox(ctx, r, account, laterValidity, 9, 3); err != nil {
				r.t.Errorf("importing beside 100 deliveries a second: %v", err)
				break
			}
		}
		stopReading()
		stop()
		r.converge()
	})
}

// In the middle of a round, a client's change may be in no view yet.
func TestBugV2AnImportIntoABusyAccountUndoesNoChangeThatHasYetToBeNumbered(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "rounds overlap", func(r *rig, account string) {
		home, ctx := r.sides[mailbox.Home(account)], r.t.Context()
		pin, err := home.Keep(ctx, strings.NewReader("old mail\r\n"))
		r.must(err)
		defer pin.Release()
		bring := func(in merge.Import) (out merge.Imported) {
			r.must(home.Import(ctx, account, func(acc *merge.Account) (err error) {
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
		r.must(err)

		stop := neverIdle(r, account)
		var client sync.WaitGroup
		client.Go(func() {
			if _, err := h.Store(ctx, work.Ref, []mailbox.UID{1}, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Flagged}}); err != nil {
				r.t.Error(err)
			}
		})
		time.Sleep(time.Millisecond)
		if out := bring(merge.Import{Name: "Work"}); len(out.Deleted) > 0 {
			r.t.Error("the import has deleted a folder that is in use")
		}
		client.Wait()
		stop()
	})
}
