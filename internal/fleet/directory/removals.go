package directory

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Removals is a server's copy of its pair's removed accounts. It has no file: nothing is erased while the directory is away.
// So it follows only a directory that the server's portion would, and the portion has the last word on who is removed.
type Removals struct {
	portion *Portion
	copy    *mirror
	decoded atomic.Pointer[removalLists]
}

type removalLists struct {
	removed, renamed []auth.Removed
	loaded           bool
}

// Removals returns a copy that is empty until it is run.
func (s *Portion) Removals() *Removals {
	// Whatever it could log of the directory, the portion does.
	r := &Removals{portion: s, copy: s.copy.client.mirror(removalsOf(s.pair), "", 0, func(_, _ string) {}, slog.New(slog.DiscardHandler))}
	r.copy.elder = s.copy
	r.decoded.Store(new(removalLists))
	return r
}

// Run follows the directory until ctx ends, and calls changed after each change.
func (r *Removals) Run(ctx context.Context, changed func()) {
	ended := make(chan struct{})
	defer func() { <-ended }()
	go func() {
		defer close(ended)
		r.copy.run(ctx)
	}()
	for revision, err := r.copy.beyond(ctx, 0); err == nil; revision, err = r.copy.beyond(ctx, revision) {
		r.decoded.Store(r.decode())
		changed()
	}
}

func (r *Removals) decode() *removalLists {
	r.copy.mu.RLock()
	defer r.copy.mu.RUnlock()
	var removed []removal
	var renamed []auth.Removed
	for path, value := range r.copy.entries {
		if name, key, isNote := strings.Cut(path, " "); isNote {
			if value == unconfirmed {
				renamed = append(renamed, auth.Removed{Name: name, Key: key})
			}
		} else if record, err := decodeRemoval("", []byte(value), 0); err == nil {
			removed = append(removed, record)
		}
	}
	return &removalLists{records(removed), renamed, true}
}

// Removed returns the accounts, but for any whose key the portion has, whatever the directory says of it.
func (r *Removals) Removed() []auth.Removed {
	if !r.portion.Loaded() {
		return nil
	}
	removed := slices.DeleteFunc(slices.Clone(r.decoded.Load().removed), func(a auth.Removed) bool {
		_, live := r.portion.WithKey(a.Key)
		return live
	})
	var seen []int64
	for _, a := range removed {
		if !a.Erased {
			seen = append(seen, a.Seen)
		}
	}
	// A snapshot of the directory brings back a removal that has been undone since. Its keep_removed begins again.
	for i, a := range removed {
		if !a.Erased && a.Seen != 0 && r.portion.liveSince(a.Key, a.Seen, seen...) {
			removed[i].Seen = 0
		}
	}
	return removed
}

// Without returns those of the keys that no removed account has, or none while it can't tell.
func (r *Removals) Without(keys []string) []string {
	lists := r.decoded.Load()
	if !lists.loaded || !r.portion.Loaded() {
		return nil
	}
	removed := map[string]bool{}
	for _, a := range lists.removed {
		removed[a.Key] = true
	}
	return slices.DeleteFunc(keys, func(key string) bool { return removed[key] })
}

// Renamed returns the renames that the portion has heard of, and that the pair has yet to confirm. Each has the old name.
func (r *Removals) Renamed() []auth.Removed {
	return slices.DeleteFunc(slices.Clone(r.decoded.Load().renamed), func(old auth.Removed) bool {
		a, found := r.portion.Account(old.Name)
		return found && a.Key() == old.Key
	})
}

// Erase is that of Client, for a server.
func (r *Removals) Erase(ctx context.Context, account auth.Removed) error {
	if err := r.portion.checkNoneVanished(ctx); err != nil {
		return fmt.Errorf("%s: %w", account.Name, err)
	}
	if err := r.copy.client.checkOwnerErased(ctx, r.portion.pair, account); err != nil {
		return err
	}
	return r.copy.client.erase(ctx, r.portion.pair, account)
}

// Note stores the Notes of an account.
func (r *Removals) Note(ctx context.Context, account auth.Removed) error {
	return r.copy.client.amend(ctx, r.portion.pair, account, func(now *removal) { now.Notes = account.Notes })
}

// NoteRenamed confirms a rename, with its Next.
func (r *Removals) NoteRenamed(ctx context.Context, old auth.Removed) error {
	path := notePath(r.portion.pair, old.Name, old.Key)
	_, err := r.copy.client.txn(ctx, []etcd.Cmp{present(path)}, []etcd.Op{etcd.OpPut(path, strconv.Itoa(old.Next))})
	return err
}
