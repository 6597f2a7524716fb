package durability_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

func refuses(r *rig.Rig, what string, err error) {
	r.T.Helper()
	if !errors.Is(err, backend.ErrDiskFull) {
		r.T.Errorf("%s on a full disk: %v", what, err)
	}
}

// peerServes checks that b's trouble holds up none of a's clients.
func peerServes(r *rig.Rig) {
	rig.Together(func(account string) {
		for i := range 5 {
			r.Promptly("a delivery to the peer", func() error { return r.Send(a, account, fmt.Sprint("diverted ", i), 1000) })
			r.Promptly("a read on the peer", func() error { return r.Read(a, account) })
			time.Sleep(3 * time.Second)
		}
	})
}

func TestADiskThatIsKeptFull(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"room", "power loss"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				disk := rig.Fillable(r)
				const messages = 100
				for i := range messages {
					r.Must(r.Send(b, "u0", fmt.Sprintf("doomed %03d", i), 10))
				}
				r.Converge()
				disk.SetFull(true)
				time.Sleep(time.Second)
				refuses(r, "a delivery", r.Send(b, "u0", "deferred", 100))

				var logs atomic.Int64
				r.Inject(func(side int, op errorfs.Op) error {
					if side == b && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, rig.Metadata) {
						logs.Add(1)
					}
					return nil
				})
				var deletedInLog int64
				rig.Exhaust(r, func(round int) {
					log := logs.Load()
					if err := r.Mark(b, "u0", fmt.Sprintf("doomed %03d", round), mailbox.Deleted); err != nil {
						refuses(r, "a deletion", err)
					} else if round < messages {
						deletedInLog = log
					}
				})
				if deletedInLog < 2 {
					t.Errorf("deleting stopped after %d new logs", deletedInLog)
				}
				links := r.Sides[b].Status().Links
				time.Sleep(time.Second)
				if s := r.Sides[b].Status(); s.CaughtUp {
					t.Error("the peer's changes can use up the last log")
				}
				peerServes(r)
				if n := r.Sides[b].Status().Links - links; n > 0 {
					t.Errorf("it made %d links", n)
				}
				rig.Together(func(account string) { r.Promptly("a read", func() error { return r.Read(b, account) }) })
				refuses(r, "a change", r.Mark(b, "u0", "doomed", mailbox.Flagged))

				if ending == "power loss" {
					r.Sides[b].Dead.Store(true)
					r.Unplug(b)
					image := r.Image(b, 50)
					disk.SetFull(false)
					r.Restart(b, image)
				}
				disk.SetFull(false)
				r.Converge()
				r.Must(r.Send(b, "u0", "deferred", 0))
				r.Converge()
			})
		})
	}
}

func TestNoRoomForAnyWrite(t *testing.T) {
	t.Parallel()
	for _, part := range []string{rig.Metadata, "witness"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Part()
				r.Must(r.Send(b, "unread", "mail", 100))
				r.Must(r.Read(b, "u0"))
				r.Starve(part)
				begun := make(chan error, 1)
				go func() { begun <- r.Send(b, "other", "begun", 100) }()
				time.Sleep(time.Millisecond)
				refuses(r, "a read that must be recorded", r.Read(b, "unread"))
				r.Wire.Repair()
				peerServes(r)
				r.Promptly("a read", func() error { return r.Read(b, "u0") })
				refuses(r, "a change", rig.Churn(r, 0))
				refuses(r, "a delivery", r.Send(b, "u0", "deferred", 100))
				if len(begun) > 0 {
					t.Error("a delivery that can't be made durable got an answer")
				}
				r.Fault.Store(nil)
				r.Must(<-begun)
				r.Converge()
			})
		})
	}
}

// This runs on the real clock, as the server leaves Pebble running, for the process's exit to end.
func TestAServerWithAFullDiskCanBeStopped(t *testing.T) {
	t.Parallel()
	r := rig.NewRig(t)
	r.Tweak = func(o *node.Options) { o.Log = nil } // it may outlive the test
	rig.Stock(r)
	r.Starve(rig.Metadata)
	stopped := make(chan error, 1)
	go func() { stopped <- r.Sides[b].Close() }()
	must.Await(t, "the server to stop", func() bool { return len(stopped) > 0 })
	r.Must(<-stopped)
	image := r.Image(b, 0)
	r.Fault.Store(nil)
	r.Restart(b, image)
	r.Converge()
}

// No new mail can cross, so it must not take the whole of any window on every link.
func TestDeletionsReachAFullDiskPastNewMail(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, recipient := range map[string]func(i int) string{
		"of many accounts": func(i int) string { return fmt.Sprint("m", i%500) },
		"of their own":     func(i int) string { return rig.AccountAt(i % 2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Fill(r)
				r.Wire.Cut()
				time.Sleep(rig.Bound)
				for i := range 2100 {
					r.Must(r.Send(a, recipient(i), fmt.Sprint(i), 0))
				}
				rig.Together(func(account string) { r.Must(r.Mark(a, account, "filling", mailbox.Deleted)) })
				r.Wire.Repair()
				r.Converge()
			})
		})
	}
}
