package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

// An import, and some steps of a move, need home to lead. After an outage its peer does, and owes it nothing while it answers promptly.
func TestBugV2HomeGetsTheLeadOfABusyAccountToInstall(t *testing.T) {
	t.Parallel()
	atEachHome(t, "home has been down", func(r *rig, account string) {
		home := int(mailbox.Home(account))
		r.stop(home)
		time.Sleep(bound)
		r.must(r.send(1-home, account, "while alone", 0))
		u3Do(r, 1-home, account)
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

func TestBugV2AnAccountThatIsNeverIdleIsImportedInto(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	atEachHome(t, "rounds overlap", func(r *rig, account string) {
		stop := neverIdle(r, account)
		ctx, cancel := context.WithTimeout(r.t.Context(), 3*time.Second)
		defer cancel()
		if err := r.sides[mailbox.Home(account)].Install(ctx, account, func(*merge.Account) error { return nil }); err != nil {
			r.t.Errorf("installing beside 100 deliveries a second: %v", err)
		}
		stop()
	})
}
