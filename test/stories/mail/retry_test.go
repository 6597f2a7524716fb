package mail_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func TestARepeatIsNewMailOnceTheRetryWindowIsOver(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const window = time.Minute
		r.Tweak = func(o *node.Options) { o.RetryWindow = window }
		r.Pair()
		sendAndFind := func(side, want int) {
			t.Helper()
			r.Must(rig.Deliver(r.T.Context(), r.Sides[side].Node, "u0", "the daily report\n"))
			if _, messages, err := rig.Inbox(r.T.Context(), r.Sides[1-side].Node, "u0"); err != nil || len(messages) != want {
				t.Fatalf("got %d messages (%v), want %d", len(messages), err, want)
			}
		}
		began := time.Now()
		sendAndFind(a, 1)
		time.Sleep(window / 2)
		r.Restore(b, vfs.NewCrashableMem()) // a new disk neither starts the window again, nor cuts it short
		r.Start(b)
		r.Settle()
		time.Sleep(time.Until(began.Add(window)))
		sendAndFind(b, 1)
		time.Sleep(3 * time.Second) // ages are whole seconds
		sendAndFind(b, 2)
		sendAndFind(a, 2)
		for side := range r.Sides {
			if got := r.Sides[side].Status().Duplicates; got != 1 {
				t.Errorf("side %d counts %d duplicates, want 1", side, got)
			}
		}
	})
}

// The 250 lets the MTA drop its copy, which may be the only sound one.
func TestARetrySuppliesABodyThatItsSideLacks(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "retried", 2000))
		r.Settle()
		r.Stop(b)
		r.DamageBody(a, "u0", "retried")
		time.Sleep(rig.Bound)
		r.Must(r.Send(a, "u0", "retried", 0))
		afterPowerLoss := r.Image(a, 0)
		r.Stop(a)
		r.Restart(a, afterPowerLoss)
		time.Sleep(rig.Bound)
		r.Must(r.Read(a, "u0"))
	})
}

// Bug K11. The same mail that comes again after the retry window is new mail. But one side may prune a tombstone while the other has yet to hear
// that the deletion was stored. If the link ends just then, the repeat gets its 250 on the first, and the other's tombstone then deletes it.
func TestARepeatAfterTheRetryWindowIsKeptThoughTheLinkEndedJustAfterTheDeletion(t *testing.T) {
	t.Parallel()
	for _, lastWordLost := range []bool{false, true} {
		t.Run(map[bool]string{false: "control: a heard that b had stored it", true: "b's last word was lost"}[lastWordLost], func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				const window, report = 10 * time.Second, "the weekly report\n"
				r.Tweak = func(o *node.Options) { o.RetryWindow = window }
				r.Pair()
				ctx, account := r.T.Context(), rig.AccountAt(a)
				r.Must(rig.Deliver(ctx, r.Sides[a].Node, account, report))
				time.Sleep(2 * window)
				status, messages, err := rig.Inbox(ctx, r.Sides[a].Node, account)
				r.Must(err)

				if lastWordLost {
					r.Wire.HoldUpAllButSignals(b, 3*time.Second)
				}
				h := r.Sides[a].Open(account)
				defer h.Close()
				r.Must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))
				time.Sleep(1500 * time.Millisecond)
				r.Part()

				r.Must(rig.Deliver(ctx, r.Sides[b].Node, account, report))
				r.Rejoin()
				r.Settle()
				if _, messages, err = rig.Inbox(ctx, r.Sides[b].Node, account); err != nil || len(messages) != 1 {
					t.Errorf("the repeat got its 250, and the inbox has %d messages (%v)", len(messages), err)
				}
			})
		})
	}
}

// Bug K11. The peer's word is held up for longer than the tombstone lingers. A stuck stream ends the link, and nothing expires without one.
func TestARepeatIsKeptThoughThePeersWordOfTheDeletionWasHeldUpForLong(t *testing.T) {
	repeatWhileHeldUp(t, func(r *rig.Rig) {
		r.Wire.SetRoundTrip(450 * time.Millisecond) // too long for a detour
		r.Wire.HoldUpAllButSignals(b, time.Minute)
	})
}

// Bug K11. The same hold-up on a short link, where the word goes round by the connection for signals until the link ends.
func TestARepeatIsKeptThoughThePeersWordTookADetour(t *testing.T) {
	repeatWhileHeldUp(t, func(r *rig.Rig) { r.Wire.HoldUpAllButSignals(b, time.Minute) })
}

// Bug K11. The word is in a queue that moves, so the link lives, and the pair counts as caught up.
func TestARepeatIsKeptThoughThePeersWordWasQueuedOnALinkThatLived(t *testing.T) {
	repeatWhileHeldUp(t, func(r *rig.Rig) {
		r.Wire.Drips.Store(true)
		r.Wire.HoldUpAllButSignals(b, 45*time.Second)
	})
}

func repeatWhileHeldUp(t *testing.T, holdUp func(*rig.Rig)) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const window, report = 10 * time.Second, "the weekly report\n"
		r.Tweak = func(o *node.Options) { o.RetryWindow = window } // a tombstone lingers no longer than that
		r.Pair()
		ctx, account := r.T.Context(), rig.AccountAt(a)
		r.Must(rig.Deliver(ctx, r.Sides[a].Node, account, report))
		time.Sleep(2 * window)
		status, messages, err := rig.Inbox(ctx, r.Sides[a].Node, account)
		r.Must(err)

		holdUp(r)
		h := r.Sides[a].Open(account)
		defer h.Close()
		r.Must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))
		time.Sleep(4 * window)
		r.Part()

		r.Must(rig.Deliver(ctx, r.Sides[b].Node, account, report))
		time.Sleep(3 * window)
		r.Rejoin()
		r.Settle()
		if _, messages, err = rig.Inbox(ctx, r.Sides[b].Node, account); err != nil || len(messages) != 1 {
			t.Errorf("the repeat got its 250, and the inbox has %d messages (%v)", len(messages), err)
		}
	})
}

// Bug K11. The peer may have read the word and have yet to act on it, so to wait for that is not enough.
func TestADeliverysTombstoneLingersOnAnIdleLink(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const window = 10 * time.Second // a tombstone lingers no longer than that
		r.Tweak = func(o *node.Options) { o.RetryWindow = window }
		r.Pair()
		ctx, account := r.T.Context(), rig.AccountAt(a)
		r.Must(rig.Deliver(ctx, r.Sides[a].Node, account, "the weekly report\n"))
		time.Sleep(2 * window)
		status, messages, err := rig.Inbox(ctx, r.Sides[a].Node, account)
		r.Must(err)
		h := r.Sides[a].Open(account)
		defer h.Close()
		r.Must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))

		for _, step := range []struct {
			pause time.Duration
			kept  bool
		}{{window / 2, true}, {window, false}} {
			time.Sleep(step.pause)
			for side, s := range r.Sides {
				r.Must(s.Look(ctx, account, func(acc replica.Reader) {
					if kept := acc.Knows(messages[0].Message); kept != step.kept {
						r.T.Errorf("side %d has the tombstone: %v, want %v", side, kept, step.kept)
					}
				}))
			}
		}
	})
}

// Bug M3. A script's copies are numbered by their rank among the folders that this side files in, so when the sides file one
// retry differently, one identity names copies in two folders. A deletion then takes a copy that its side never saw,
// in another folder, and leaves the one that the user deleted to come back under the other identity.

// invoiceScript is `fileinto "Invoices"; keep;`, on both sides.
type invoiceScript struct{}

func (invoiceScript) Always() bool { return true }

func (invoiceScript) Run(context.Context, backend.Case) (mailbox.Filing, error) {
	return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Invoices"}, {Folder: mailbox.Inbox}}}, nil
}

// Bug M3.
func TestDeletingOneCopyOfARetryTakesThatCopyAndNoOther(t *testing.T) {
	t.Run("control: both sides know the folder", func(t *testing.T) { deleteOneCopy(t, true, a, b) })
	t.Run("the copy in INBOX is deleted on b", func(t *testing.T) { deleteOneCopy(t, false, b) })
	t.Run("the copy in INBOX is deleted on both sides", func(t *testing.T) { deleteOneCopy(t, false, a, b) })
}

func deleteOneCopy(t *testing.T, folderIsOld bool, deleteOn ...int) {
	rig.Story(t, func(r *rig.Rig) {
		const text = "Subject: invoice\r\n\r\nplease pay\r\n"
		account, ctx := rig.AccountAt(a), r.T.Context()
		r.Tweak = func(o *node.Options) { o.Filter = invoiceScript{} }
		r.Pair()
		create := func() {
			h := r.Sides[a].Open(account)
			defer h.Close()
			r.Must(h.Create(ctx, "Invoices", ""))
		}
		if folderIsOld {
			create()
		}
		r.Part()
		if !folderIsOld {
			create()
		}
		r.Must(rig.Deliver(ctx, r.Sides[a].Node, account, text))
		r.Must(rig.Deliver(ctx, r.Sides[b].Node, account, text)) // the MTA's retry
		for _, side := range deleteOn {
			status, messages, err := rig.Inbox(ctx, r.Sides[side].Node, account)
			r.Must(err)
			h := r.Sides[side].Open(account)
			r.Must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))
			h.Close()
		}
		if _, kept, err := rig.ReadFolder(ctx, r.Sides[a].Node, account, "Invoices"); err != nil || len(kept) != 1 {
			t.Fatalf("while apart, a shows %d messages in Invoices (%v)", len(kept), err)
		}
		r.Rejoin()
		r.Settle()

		for side, s := range r.Sides {
			if _, kept, err := rig.ReadFolder(ctx, s.Node, account, "Invoices"); err != nil || len(kept) != 1 {
				t.Errorf("side %d has %d messages in Invoices, where nobody deleted anything (%v)", side, len(kept), err)
			}
			if _, back, err := rig.Inbox(ctx, s.Node, account); err != nil || len(back) != 0 {
				t.Errorf("side %d shows the deleted message in INBOX again (%v)", side, err)
			}
		}
	})
}
