package rebuild_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/status"
)

// slowRate lets the records of about 3,000 messages cross in a second.
const slowRate = 64 << 10

const doublings = 14

// deepAccounts starts a pair with so many accounts, each with 1<<doublings messages in its Trash.
func deepAccounts(r *rig.Rig, n int) (names []string) {
	r.Pair()
	for i := range n {
		names = append(names, fmt.Sprintf("deep%02d", i))
		r.Must(r.Send(a, names[i], "stranded", 10))
		r.Multiply(names[i], doublings)
	}
	r.Settle()
	return names
}

func startSlowRebuild(r *rig.Rig, rate int) {
	r.AwaitClearWitness(b)
	r.Restore(b, vfs.NewCrashableMem())
	r.Wire.Limit(rate)
	r.Start(b)
	r.AwaitLink()
}

// delayTables makes a large snapshot take so long to install.
func delayTables(r *rig.Rig, delay time.Duration) {
	r.Inject(func(_ int, op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".incoming") {
			time.Sleep(delay)
		}
		return nil
	})
}

func wantAllCopies(r *rig.Rig, account string) {
	h := r.Sides[b].Open(account)
	defer h.Close()
	if trash, err := h.Status(r.T.Context(), "Trash"); err != nil || trash.Messages != 1<<doublings {
		r.T.Errorf("the new side shows %d copies, with error %v", trash.Messages, err)
	}
}

func TestTheSoundSidesClientsDoNotWaitForASnapshot(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		account := deepAccounts(r, 1)[0]
		delayTables(r, 3*time.Second)
		startSlowRebuild(r, 0)
		time.Sleep(time.Second / 20)
		const patience = 100 * time.Millisecond // less than a side waits for a peer that lags
		for i := range 3 {
			r.InTime(patience, "a delivery", func() error { return r.Send(a, account, fmt.Sprint("meanwhile ", i), 10) })
			r.InTime(patience, "opening the inbox", func() error { return r.Current(a, account) })
		}
		if r.Sides[a].Status().Current {
			t.Fatal("the story needs the snapshot to be still crossing")
		}
		r.ConvergeWithin(0)
		wantAllCopies(r, account)
	})
}

// Bug S93.
func TestTheNewSidesDeliveriesDoNotWaitForASnapshot(t *testing.T) {
	if isolate.KnownBug(t, "S93", `a delivery at \S+ took \S+, with error <nil>`) {
		return
	}
	rig.Story(t, func(r *rig.Rig) {
		account := deepAccounts(r, 1)[0]
		delayTables(r, 2*time.Second)
		startSlowRebuild(r, 0)
		for i := 0; !r.Sides[a].Status().Current; i++ {
			r.InTime(rig.LinkedBound, "a delivery", func() error { return r.Send(b, account, fmt.Sprint("meanwhile ", i), 10) })
			time.Sleep(100 * time.Millisecond)
		}
		r.ConvergeWithin(0)
		wantAllCopies(r, account)
	})
}

func TestAnAccountThatIsOpenedIsRebuiltFirst(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		accounts := deepAccounts(r, 4)
		startSlowRebuild(r, slowRate)
		began := time.Now()
		for _, account := range accounts[:len(accounts)-1] {
			r.Must(r.Send(a, account, "meanwhile", 10))
		}
		r.Must(r.Current(b, accounts[len(accounts)-1]))
		opened := time.Since(began)
		r.Await("the records", func() bool { return r.Sides[a].Status().Current })
		if all := time.Since(began); opened > all/2 {
			t.Errorf("opening the last account took %v, and all of them %v", opened, all)
		}
		r.ConvergeWithin(0)
	})
}

func TestMailForTheNewSideKeepsItsAccountOnTheQuickPath(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		account := deepAccounts(r, 1)[0]
		startSlowRebuild(r, slowRate)
		r.Must(r.Send(b, account, "stranded", 10)) // a retry
		for i := 0; !r.Sides[a].Status().Current; i++ {
			r.Must(r.Send(b, account, fmt.Sprint("meanwhile ", i), 10))
			if changes := r.Sides[a].Status().Backlog.Changes; changes >= 1<<doublings {
				t.Fatalf("the sound side has logged %d changes", changes)
			}
			time.Sleep(300 * time.Millisecond)
		}
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
		wantAllCopies(r, account)
	})
}

func TestStatusShowsARebuildsRecordsAdvancing(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		accounts := deepAccounts(r, 3)
		startSlowRebuild(r, slowRate/6)
		r.Must(r.Send(a, accounts[len(accounts)-1], "waits for the snapshot", 10))
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		var monitors [2]*status.Monitor
		for side := range monitors {
			monitors[side] = status.NewMonitor(r.Sides[side].Node, "")
			go monitors[side].Run(ctx)
		}
		began, shown := time.Now(), map[int]bool{}
		for ; !r.Sides[a].Status().Current; time.Sleep(time.Second) {
			pair := status.Judge("", [2]status.Side{monitors[a].Side(false), monitors[b].Side(false)})
			if text := fmt.Sprint(pair.Problems); strings.Contains(text, "stuck") || time.Since(began) > time.Hour {
				t.Fatalf("after %v status says %s", time.Since(began), text)
			}
			if pair.CatchUp != nil {
				shown[int(100*pair.CatchUp.Done)] = true
			}
		}
		if took := time.Since(began); took < 70*time.Second || len(shown) < 3 {
			t.Errorf("in %v status has shown only the percentages %v", took, shown)
		}
	})
}

// Bug S90.
func TestStatusShowsOneLargeAccountAdvancing(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		deepAccounts(r, 1)
		startSlowRebuild(r, slowRate)
		shown := map[int]bool{}
		for ; !r.Sides[a].Status().Current; time.Sleep(100 * time.Millisecond) {
			shown[int(10*r.Sides[a].Status().Unrebuilt)] = true
		}
		if len(shown) < 4 {
			t.Errorf("status has shown only the tenths %v", shown)
		}
	})
}

func TestAccountsThatShareAConvoyAllArrive(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const accounts, doublings = 12, 6
		r.Pair()
		for i := range accounts {
			r.Must(r.Send(a, fmt.Sprint("m", i), "stranded", 10))
			r.Multiply(fmt.Sprint("m", i), doublings)
		}
		r.Settle()
		startSlowRebuild(r, 0)
		r.ConvergeWithin(0)
		r.Part()
		for i := range accounts {
			r.WantCopies(b, fmt.Sprint("m", i), 1<<doublings)
		}
	})
}

func TestOnlyAnAccountThatIsTooLargeForTheMemoryGoesThroughTheLog(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for memory, wantLog := range map[int64]bool{40 << 20: true, 200 << 20: false} {
		rig.Story(t, func(r *rig.Rig) {
			r.Tweak = func(o *node.Options) { o.Memory = memory }
			account := deepAccounts(r, 1)[0]
			startSlowRebuild(r, slowRate)
			logged := false
			for ; !r.Sides[a].Status().Current; time.Sleep(100 * time.Millisecond) {
				logged = logged || r.Sides[a].Status().Backlog.Changes >= 1<<doublings/4
			}
			if logged != wantLog {
				t.Errorf("with %d bytes, going through the log was %v", memory, logged)
			}
			r.Wire.Limit(0)
			r.ConvergeWithin(0)
			wantAllCopies(r, account)
		})
	}
}
