package replica

import (
	"context"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Which bodies an account uses and lacks, for a restore or a backup.

// Inventory returns the bodies that an account's messages use, whether or not a view shows
// them, and those that can't be had from either disk. It reads them all. Mail that only waits for the relay, or is deleted and held, is not in use.
func (r *Replica) Inventory(ctx context.Context, account string) (used, lacking []mailbox.ContentID, err error) {
	var all []mailbox.ContentID
	if err := r.look(ctx, account, func(a *merge.Account) {
		used, all = a.Ledger.KeptContents(), append(a.Ledger.Contents(), a.Ledger.HeldContents()...)
	}); err != nil {
		return nil, nil, err
	}
	for _, id := range all {
		if lacks, err := r.opts.Bodies.Lacks(id); err != nil || ctx.Err() != nil {
			return nil, nil, errors.Join(err, ctx.Err())
		} else if lacks {
			lacking = append(lacking, id)
		}
	}
	lacking, err = r.Gather(ctx, lacking)
	return used, lacking, err
}

// Unused reports whether it is known that no message has a body. A disk that may be old or empty can't know.
func (r *Replica) Unused(id mailbox.ContentID) bool {
	if s := r.Status(); !s.Ready || s.Rebuilding {
		return false
	}
	owners, err := r.opts.Bodies.Owners(id)
	return err == nil && len(owners) == 0
}

// Returned is a body that only restored messages use, and their UIDLs.
type Returned struct {
	Content mailbox.ContentID
	UIDLs   []string
}

// Returned lists those of an account.
func (r *Replica) Returned(ctx context.Context, account string) (all []Returned, err error) {
	uidls, ordinary := map[mailbox.ContentID][]string{}, map[mailbox.ContentID]bool{}
	err = r.look(ctx, account, func(a *merge.Account) {
		if !a.Ledger.Replacements {
			return
		}
		restored := a.Ledger.MessagesWhere(func(m *ledger.Message) bool {
			if m.Gone || m.Post != nil {
				return false
			}
			ordinary[m.Content] = ordinary[m.Content] || m.Restored == 0
			return m.Restored != 0
		})
		for _, m := range restored {
			uidls[m.Content] = append(uidls[m.Content], m.ID.UIDL(m.UIDL))
		}
	})
	for id := range uidls {
		if !ordinary[id] {
			all = append(all, Returned{id, uidls[id]})
		}
	}
	return all, err
}

// UsesAny reports whether a message of an account has one of some bodies, as Inventory would. Those with some UIDLs don't count.
// For a body that the caller has itself returned, only restored messages count: a client may have copied the caller's.
func (r *Replica) UsesAny(ctx context.Context, account string, absent, returned []mailbox.ContentID, except []string) (uses bool, err error) {
	anyCounts := map[mailbox.ContentID]bool{}
	for _, id := range returned {
		anyCounts[id] = false
	}
	for _, id := range absent {
		anyCounts[id] = true
	}
	var messages []mailbox.ID
	for id := range anyCounts {
		owners, err := r.opts.Bodies.Owners(id)
		if err != nil {
			return false, err
		}
		for _, u := range store.Users(owners) {
			if u.Account == account {
				messages = append(messages, u.Message)
			}
		}
	}
	excepted := make(map[string]bool, len(except))
	for _, uidl := range except {
		excepted[uidl] = true
	}
	err = r.look(ctx, account, func(a *merge.Account) {
		uses = slices.ContainsFunc(messages, func(id mailbox.ID) bool {
			m := a.Ledger.Message(id)
			return m != nil && !m.Gone && m.Post == nil && (anyCounts[m.Content] || m.Restored != 0) && !excepted[m.ID.UIDL(m.UIDL)]
		})
	})
	return uses, err
}

// Gather pulls bodies that no client waits for, and returns those that the peer lacks: all, if it is away.
func (r *Replica) Gather(ctx context.Context, ids []mailbox.ContentID) (lacking []mailbox.ContentID, err error) {
	const atOnce = 4096 // pins take memory
	l := r.state.Load().link
	for some := range slices.Chunk(ids, atOnce) {
		pins := make([]*body.Pin, len(some))
		if l != nil {
			if got, err := l.pull(ctx, some, 0, false); err == nil {
				pins = got
			}
		}
		for i, pin := range pins {
			if pin.Release(); pin == nil {
				lacking = append(lacking, some[i])
			}
		}
	}
	return lacking, ctx.Err()
}

// Supplied follows calls of Keep for bodies that were lacking. Once it returns they
// are durable and no longer count as lost, on both sides if there is a link. Their messages are hidden no more.
func (r *Replica) Supplied(ctx context.Context, ids []mailbox.ContentID) error {
	if _, err := r.crew.Losses.Review(ctx); err != nil {
		return err
	}
	for _, id := range ids {
		owners, err := r.opts.Bodies.Owners(id)
		if err != nil {
			return err
		}
		for _, u := range store.Users(owners) {
			r.nudge(u.Account, func(a *account) { a.rules.Regained(u.Message) })
		}
	}
	if l := r.state.Load().link; l != nil {
		if _, err := l.Calls.Call(ctx, []byte{callRepair}); err != nil {
			r.log.Warn("the peer has yet to fetch the restored mail, and will go on trying", "error", err)
		}
	}
	return r.store.Sync()
}

// answerRepair is the peer's side of Supplied.
func (l *link) answerRepair(ctx context.Context) error {
	if !l.r.enlist() {
		return store.ErrClosed
	}
	defer l.r.workers.Done()
	if err := l.r.crew.Losses.Repair(ctx, l.lent, true); err != nil {
		return err
	}
	_, err := l.r.crew.Losses.Review(ctx)
	return err
}
