package replica

import (
	"context"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Spacing says how sparse the UIDs are in a folder that clients see.
type Spacing struct {
	ID        mailbox.FolderID
	Name, Use string
	Messages  uint32
	Unused    uint64 // see merge.Unused
}

// PeekSpacing shows look an account's folders, under its lock. It pushes no account that clients use out of memory.
func PeekSpacing(r *Replica, account string, look func([]Spacing)) error {
	return r.peekFor(account, toPass, func(l *ledger.Ledger) {
		var all []Spacing
		for _, f := range l.Folders() {
			if f.Name != "" {
				all = append(all, Spacing{f.ID(), f.Name, f.Fact.Use, f.Messages, merge.Unused(f)})
			}
		}
		look(all)
	})
}

// EachAccount visits those that have records, a page at a time, until visit fails.
func EachAccount(ctx context.Context, r *Replica, visit func(account string) error) error {
	if !r.enlist() {
		return store.ErrClosed
	}
	defer r.workers.Done()
	uncounted := func(after string) ([]store.Queued, error) {
		return r.store.AccountsBut(after, func(string) bool { return true })
	}
	return Each(ctx, uncounted, func(q store.Queued) error { return visit(q.Account) })
}
