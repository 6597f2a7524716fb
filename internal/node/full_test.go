package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

// fillable starts a pair, and returns b's disk.
func fillable(r *rig) (disk *disktest.Disk) {
	r.tweak = func(o *node.Options) {
		if o.Side == mailbox.B && disk == nil {
			disk = disktest.Wrap(o.FS)
			o.FS = disk
		}
	}
	stock(r)
	return disk
}

// churn makes the nth of a series of changes on b, which take room in its log.
func churn(r *rig, n int) error {
	h := r.sides[b].Open("churner")
	defer h.Close()
	return h.Subscribe(r.t.Context(), strings.Repeat("x", 200), n%2 == 0)
}

// exhaust changes things on b until it refuses, and calls between after every hundredth change.
func exhaust(r *rig, between func(round int)) {
	r.t.Helper()
	for n := 0; n < 100_000; n++ {
		err := churn(r, n)
		if err == nil && n%100 == 0 {
			between(n / 100)
		} else if errors.Is(err, backend.ErrDiskFull) {
			r.t.Logf("refused after %d changes", n)
			return
		} else {
			r.must(err)
		}
	}
	r.t.Fatal("a full disk takes changes without end")
}

func (r *rig) refuses(what string, err error) {
	r.t.Helper()
	if !errors.Is(err, backend.ErrDiskFull) {
		r.t.Errorf("%s on a full disk: %v", what, err)
	}
}

// peerServes checks that b's trouble holds up none of a's clients.
func peerServes(r *rig) {
	together(func(account string) {
		for i := range 5 {
			r.promptly("a delivery to the peer", func() error { return r.send(a, account, fmt.Sprint("diverted ", i), 1000) })
			r.promptly("a read on the peer", func() error { return r.read(a, account) })
			time.Sleep(3 * time.Second)
		}
	})
}

func TestADiskThatIsKeptFull(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"room", "power loss"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				disk := fillable(r)
				const messages = 100
				for i := range messages {
					r.must(r.send(b, "u0", fmt.Sprintf("doomed %03d", i), 10))
				}
				r.converge()
				disk.SetFull(true)
				time.Sleep(time.Second)
				r.refuses("a delivery", r.send(b, "u0", "deferred", 100))

				var logs atomic.Int64
				r.inject(func(side int, op errorfs.Op) error {
					if side == b && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, metadata) {
						logs.Add(1)
					}
					return nil
				})
				var deletedInLog int64
				exhaust(r, func(round int) {
					log := logs.Load()
					if err := r.mark(b, "u0", fmt.Sprintf("doomed %03d", round), mailbox.Deleted); err != nil {
						r.refuses("a deletion", err)
					} else if round < messages {
						deletedInLog = log
					}
				})
				if deletedInLog < 2 {
					t.Errorf("deleting stopped after %d new logs", deletedInLog)
				}
				links := r.sides[b].Status().Links
				time.Sleep(time.Second)
				if s := r.sides[b].Status(); s.CaughtUp {
					t.Error("the peer's changes can use up the last log")
				}
				peerServes(r)
				if n := r.sides[b].Status().Links - links; n > 0 {
					t.Errorf("it made %d links", n)
				}
				together(func(account string) { r.promptly("a read", func() error { return r.read(b, account) }) })
				r.refuses("a change", r.mark(b, "u0", "doomed", mailbox.Flagged))

				if ending == "power loss" {
					r.sides[b].dead.Store(true)
					r.unplug(b)
					image := r.image(b, 50)
					disk.SetFull(false)
					r.restart(b, image)
				}
				disk.SetFull(false)
				r.converge()
				r.must(r.send(b, "u0", "deferred", 0))
				r.converge()
			})
		})
	}
}

// starve leaves no room for any write to a part of b's disk, as if it could neither set blocks aside nor overwrite them.
func (r *rig) starve(part string) {
	r.inject(func(side int, op errorfs.Op) error {
		if side == b && strings.HasSuffix(op.Path, part) && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestNoRoomForAnyWrite(t *testing.T) {
	t.Parallel()
	for _, part := range []string{metadata, "witness"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				stock(r)
				r.wire.cut()
				r.must(r.send(b, "unread", "mail", 100))
				r.must(r.read(b, "u0"))
				r.starve(part)
				begun := make(chan error, 1)
				go func() { begun <- r.send(b, "other", "begun", 100) }()
				time.Sleep(time.Millisecond)
				r.refuses("a read that must be recorded", r.read(b, "unread"))
				r.wire.repair()
				peerServes(r)
				r.promptly("a read", func() error { return r.read(b, "u0") })
				r.refuses("a change", churn(r, 0))
				r.refuses("a delivery", r.send(b, "u0", "deferred", 100))
				if len(begun) > 0 {
					t.Error("a delivery that can't be made durable got an answer")
				}
				r.fault.Store(nil)
				r.must(<-begun)
				r.converge()
			})
		})
	}
}

// This runs on the real clock, as the server leaves Pebble running, for the process's exit to end.
func TestAServerWithAFullDiskCanBeStopped(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.tweak = func(o *node.Options) { o.Log = nil } // it may outlive the test
	stock(r)
	r.starve(metadata)
	stopped := make(chan error, 1)
	go func() { stopped <- r.sides[b].Close() }()
	must.Await(t, "the server to stop", func() bool { return len(stopped) > 0 })
	r.must(<-stopped)
	image := r.image(b, 0)
	r.fault.Store(nil)
	r.restart(b, image)
	r.converge()
}

// No new mail can cross, so it must not take the whole of any window on every link.
func TestDeletionsReachAFullDiskPastNewMail(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for name, recipient := range map[string]func(i int) string{
		"of many accounts": func(i int) string { return fmt.Sprint("m", i%500) },
		"of their own":     func(i int) string { return accountAt(i % 2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				fill(r)
				r.wire.cut()
				time.Sleep(bound)
				for i := range 2100 {
					r.must(r.send(a, recipient(i), fmt.Sprint(i), 0))
				}
				together(func(account string) { r.must(r.mark(a, account, "filling", mailbox.Deleted)) })
				r.wire.repair()
				r.converge()
			})
		})
	}
}
