package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/waits"
)

// A body that a message here uses, and that can't be read here, is in one of three states:
//
//	awaited  It has never been here, and the peer has yet to answer. Nothing is wrong, and it is not listed.
//	damaged  Our copy is bad or gone, and the peer has yet to answer. That is known loss while there is no link.
//	lost     The peer has answered that it has no sound copy either. That is known loss.
//
// Package body lists the last two on disk. A body becomes lost only in Lose, and leaves either state only in
// find, or when its last message is deleted. The peer is asked again for as long as it is listed.

// summary is the last count of the list.
type summary struct {
	replica.LossSummary
	version      int64     // of the list that was counted
	damagedSince time.Time // when Damaged was last 0, or the server started
}

type losses struct {
	repaired atomic.Int64 // since the start
	mu       waits.Lock   // keeps Lose and find of one body in order
	summary  atomic.Pointer[summary]
	// turn is held by the review that is running. Unlike a mutex it can be waited for with a context.
	turn   chan struct{}
	repair chan struct{} // tells the link that there is damage
}

// Lose is called each time that the peer answers that it has no sound copy of a body.
// Whatever a crash cuts short is therefore done again at the next link.
func (r *Repairer) Lose(id mailbox.ContentID) {
	r.losses.mu.Lock()
	defer r.losses.mu.Unlock()
	// Our own trouble may have passed, or the message have been deleted. After an error the next answer will tell.
	if lacks, _ := r.opts.Bodies.Lacks(id); !lacks {
		return
	}
	owners, _ := r.opts.Bodies.Owners(id)
	users := store.Users(owners)
	_ = r.opts.Bodies.NoteLacking(id) // first, as nothing else asks for the body of a message that is hidden
	r.setLost(users, true)
	if news, _ := r.opts.Bodies.NotePeerLacks(id); news {
		r.log.Error("neither side has a sound copy of a message; see `twinbox loss`", "content", id, "accounts", accountsOf(users))
	}
}

// find is called once a body that was damaged or lost has a good copy here, from wherever that came.
// The body stays listed until this has finished, so it too is done again after a crash.
func (r *Repairer) find(loss body.Loss) error {
	r.losses.mu.Lock()
	defer r.losses.mu.Unlock()
	users := store.Users(loss.Owners)
	if loss.PeerToo {
		r.log.Warn("a message that was lost has been found", "content", loss.ID, "accounts", accountsOf(users))
	}
	r.setLost(users, false)
	r.losses.repaired.Add(1)
	return r.opts.Bodies.ForgetLoss(loss.ID)
}

// Recheck is for bodies that a fact calls lost. Whoever said so may be gone with its list, so each side goes by
// its own copy: a sound one brings the messages back, and any other is listed, to be named and asked for.
func (r *Repairer) Recheck(ctx context.Context, ids []mailbox.ContentID) {
	for _, id := range ids {
		if ctx.Err() != nil {
			return
		}
		// After any error, the scrub will come back to it.
		r.losses.mu.Lock()
		if err := r.opts.Bodies.Verify(id); err == nil {
			owners, _ := r.opts.Bodies.Owners(id)
			r.setLost(store.Users(owners), false)
		} else if body.Absent(err) {
			_ = r.opts.Bodies.NoteLacking(id)
		}
		r.losses.mu.Unlock()
	}
}

// setLost has the messages' UIDs withdrawn, or new ones issued.
func (r *Repairer) setLost(users []store.User, lost bool) {
	for _, u := range users {
		r.engine.Nudge(u.Account, func(a replica.Account) {
			a.Rules.SetLost(u.Message, lost)
			a.Rules.Arrived(u.Message)
		})
	}
}

func accountsOf(users []store.User) (accounts []string) {
	for _, u := range users {
		accounts = append(accounts, u.Account)
	}
	return slices.Compact(accounts) // the index keeps them sorted
}

// watchLosses notices files that have gone, and bodies that have come back or been deleted.
func (r *Repairer) watchLosses() {
	const rest = 50 // times as long as the work took, which grows with the list
	for {
		err := r.opts.Bodies.CheckFiles(r.ctx)
		began := time.Now()
		if err == nil {
			_, err = r.Review(r.ctx)
		}
		if err != nil && r.ctx.Err() == nil && r.store.Err() == nil {
			r.log.Error("looking for damaged mail", "error", err)
		}
		select {
		case <-r.opts.Bodies.LossGrew():
		case <-time.After(min(max(time.Second, rest*time.Since(began)), time.Minute)):
		case <-r.ctx.Done():
			return
		}
	}
}

// Review takes off the list what has been repaired or deleted, and counts the rest.
func (r *Repairer) Review(ctx context.Context) (replica.LossSummary, error) {
	select {
	case r.losses.turn <- struct{}{}:
		defer func() { <-r.losses.turn }()
	case <-ctx.Done():
		return replica.LossSummary{}, ctx.Err()
	}
	sum := summary{version: r.opts.Bodies.Stats().LossVersion}
	accounts := map[string]bool{}
	err := r.opts.Bodies.Losses(ctx, func(page []body.Loss) (err error) {
		for _, loss := range page {
			switch {
			case len(loss.Owners) == 0:
				err = cmp.Or(err, r.opts.Bodies.ForgetLoss(loss.ID))
				continue
			case loss.Repaired:
				err = cmp.Or(err, r.find(loss))
				continue
			case loss.PeerToo:
				sum.Lost++
			default:
				sum.Damaged++
			}
			for _, u := range store.Users(loss.Owners) {
				accounts[u.Account] = true
			}
		}
		return err
	})
	if err != nil {
		return sum.LossSummary, err
	}
	if sum.Damaged > 0 {
		select {
		case r.losses.repair <- struct{}{}:
		default:
		}
	}
	// What the status has once said must outlast a crash.
	if last := r.losses.summary.Load(); sum.version != last.version || sum.Damaged+sum.Lost < last.Damaged+last.Lost {
		if err := r.store.Sync(); err != nil {
			return sum.LossSummary, err
		}
	}
	if sum.Damaged > 0 {
		sum.damagedSince = cmp.Or(r.losses.summary.Load().damagedSince, time.Now())
	}
	sum.Accounts = slices.Sorted(maps.Keys(accounts))
	r.losses.summary.Store(&sum)
	return sum.LossSummary, nil
}

// KeepRepairing asks for damaged bodies at once, and for lost ones now and then: the peer may have been restored.
func (r *Repairer) KeepRepairing(l *replica.Link) {
	const pause = 8 // lease times
	again := time.NewTicker(pause * r.opts.Lease)
	defer again.Stop()
	for lostToo := true; ; {
		_ = r.Repair(l.Context(), l, lostToo) // the link has ended, or the disk is full and the status says so
		select {
		case <-r.losses.repair:
			lostToo = false
		case <-again.C:
			lostToo = true
		case <-l.Done():
			return
		}
	}
}

// Repair pulls the bodies that are damaged, and perhaps the lost ones too.
func (r *Repairer) Repair(ctx context.Context, l *replica.Link, lostToo bool) error {
	return r.opts.Bodies.Losses(ctx, func(page []body.Loss) error {
		var ids []mailbox.ContentID
		for _, loss := range page {
			if !loss.Repaired && len(loss.Owners) > 0 && (lostToo || !loss.PeerToo) {
				ids = append(ids, loss.ID)
			}
		}
		pins, err := l.Pull(ctx, ids)
		body.ReleaseAll(pins)
		return err
	})
}
