package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// unprovenFile, in the data folder, keeps Options.Unproven across a restart.
const unprovenFile = "unproven"

// A proof reads every body of an unproven data folder. Catching up reads none, so it would count a damaged one as a second copy.
type proof struct {
	due     atomic.Bool
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// markUnproven comes before the store is opened, as the folder then no longer looks like a backup.
func markUnproven(o Options) error {
	if !o.Unproven {
		return nil
	}
	path := o.FS.PathJoin(o.Data, unprovenFile)
	return errors.Join(disk.WriteFile(o.FS, path, ""), disk.SyncDir(o.FS, o.Data))
}

// Unproven reports whether it has yet to read all the mail of such a folder, or to repair what it has found.
func (n *Node) Unproven() bool { return n.proof.due.Load() }

func (n *Node) startProof(o Options) {
	ctx, cancel := context.WithCancel(context.Background())
	n.proof.cancel = cancel
	path := o.FS.PathJoin(o.Data, unprovenFile)
	if _, err := o.FS.Stat(path); err != nil {
		return
	}
	o.Log.Warn("the data folder is a backup that `twinbox restore server` has not checked: reading all its mail once")
	n.proof.due.Store(true)
	n.proof.running.Go(func() {
		for err := n.prove(ctx); err != nil; err = n.prove(ctx) {
			if ctx.Err() != nil {
				return
			}
			o.Log.Error("can't read all the restored mail; trying again in a minute", "err", err)
			sleep.For(ctx, time.Minute)
		}
		_ = o.FS.Remove(path) // or else the next start reads it all again
		n.proof.due.Store(false)
		o.Log.Info("all the restored mail has been read")
	})
}

// prove leaves the repairs to the replica, which hears of whatever a read finds damaged.
func (n *Node) prove(ctx context.Context) error {
	err := n.bodies.Scrub(ctx, body.ScrubPlace{}, nil, func(body.ScrubPlace, mailbox.ContentID, body.Finding) {})
	for ; err == nil; err = ctx.Err() {
		s := n.Status()
		if !s.Checking && s.Losses.Damaged == 0 {
			return ctx.Err()
		}
		sleep.For(ctx, 100*time.Millisecond)
	}
	return err
}

func (p *proof) stop() {
	p.cancel()
	p.running.Wait()
}
