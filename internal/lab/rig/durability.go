package rig

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

// With -thorough about 1,500 outages are tried. What more that finds was not measured. It is off to keep make test short. Use it
// after changing what is synced, or when. See journal/checks/review.md.
var Thorough = flag.Bool("thorough", false, "try every kind of outage at each sync, and run the tests that take a minute")

// Stock starts a pair with some mail that clients have seen.
func Stock(r *Rig) {
	r.Pair()
	Together(func(account string) {
		for side := range r.Sides {
			r.Must(r.Send(side, account, fmt.Sprint("old ", side), 1000))
			r.Must(r.Read(side, account))
		}
	})
	r.Settle()
}

// Fill gives b a small disk, and delivers to it until it is full.
func Fill(r *Rig) {
	r.Tweak = func(o *node.Options) {
		if o.Side == mailbox.B {
			o.DiskBudget = 200 << 10
		}
	}
	Stock(r)
	for i := 0; ; i++ {
		if err := r.Send(B, AccountAt(i%2), fmt.Sprint("filling ", i), 40<<10); errors.Is(err, backend.ErrDiskFull) {
			return
		} else {
			r.Must(err)
		}
	}
}

func (r *Rig) AwaitSpace(side int) {
	r.T.Helper()
	r.Await("the space to come back", func() bool { return r.Sides[side].Status().Bodies.Bytes < 20<<10 })
}

// FailReads fails the reads of a side's bodies while when says so.
func (r *Rig) FailReads(failing int, kind errorfs.OpKind, when func() bool) {
	AwaitSegments()
	r.Inject(func(side int, op errorfs.Op) error {
		if side == failing && op.Kind == kind && strings.HasSuffix(op.Path, Bodies) && when() {
			return syscall.EIO
		}
		return nil
	})
}

// Fillable starts a pair, and returns b's disk.
func Fillable(r *Rig) (disk *disktest.Disk) {
	r.Tweak = func(o *node.Options) {
		if o.Side == mailbox.B && disk == nil {
			disk = disktest.Wrap(o.FS)
			o.FS = disk
		}
	}
	Stock(r)
	return disk
}

// Churn makes the nth of a series of changes on b, which take room in its log.
func Churn(r *Rig, n int) error {
	h := r.Sides[B].Open("churner")
	defer h.Close()
	return h.Subscribe(r.T.Context(), strings.Repeat("x", 200), n%2 == 0)
}

// Exhaust changes things on b until it refuses, and calls between after every hundredth change.
func Exhaust(r *Rig, between func(round int)) {
	r.T.Helper()
	for n := 0; n < 100_000; n++ {
		err := Churn(r, n)
		if err == nil && n%100 == 0 {
			between(n / 100)
		} else if errors.Is(err, backend.ErrDiskFull) {
			r.T.Logf("refused after %d changes", n)
			return
		} else {
			r.Must(err)
		}
	}
	r.T.Fatal("a full disk takes changes without end")
}

// Starve leaves no room for any write to a part of b's disk, as if it could neither set blocks aside nor overwrite them.
func (r *Rig) Starve(part string) {
	r.Inject(func(side int, op errorfs.Op) error {
		if side == B && Touches(op, part) && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})
}

// WantCopies fails the test unless a side shows so many in Trash, and can read them.
func (r *Rig) WantCopies(side int, account string, want int) {
	r.T.Helper()
	h, ctx := r.Sides[side].Open(account), r.T.Context()
	defer h.Close()
	status, err := h.Status(ctx, "Trash")
	r.Must(err)
	changes, err := h.Changes(ctx, status.Ref, 0, 100)
	r.Must(err)
	if len(changes.Entries) != want {
		r.T.Errorf("side %d shows %d copies, want %d", side, len(changes.Entries), want)
	}
	for _, e := range changes.Entries {
		body, err := h.Read(ctx, e)
		r.Must(err)
		r.Must(body.Close())
	}
}

// DeliverApart cuts the link, and gives a side some small messages that nobody looks at.
func (r *Rig) DeliverApart(side int, account string, n int) {
	r.Part()
	for i := range n {
		r.Must(r.Send(side, account, fmt.Sprint("kept ", i), 10))
	}
}
