package renumber

import (
	"context"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// recountEvery is for the folders that are deleted, or leave the pair.
	recountEvery = 24 * time.Hour
	// firstCount is for a pair that has never jumped, and so has only the gaps that accounts have brought along.
	firstCount = 10 * time.Minute
	countRest  = 9 // times as long as the work took
	namesShown = 3
)

// tally is an account's folders with a wide gap.
type tally struct {
	folders int
	first   string
}

// Summary counts the folders with a wide gap, and has the first few.
type Summary struct {
	Folders, Accounts int
	Some              []Named
}

// Named is a folder of an account.
type Named struct{ Account, Folder string }

// Summary reads no disk.
func (r *Renumberer) Summary() Summary {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.summary == nil {
		s := &Summary{Accounts: len(r.wide)}
		for account, t := range r.wide {
			s.Folders += t.folders
			i := slices.IndexFunc(s.Some, func(n Named) bool { return n.Account > account })
			if i < 0 {
				i = len(s.Some)
			}
			s.Some = slices.Insert(s.Some, i, Named{account, t.first})[:min(namesShown, len(s.Some)+1)]
		}
		r.summary = s
	}
	return *r.summary
}

func (r *Renumberer) count(account string) error {
	return replica.PeekSpacing(r.node.Replica, account, func(folders []replica.Spacing) { r.note(account, folders) })
}

// note needs the account's lock, so that an older look never replaces a later one.
func (r *Renumberer) note(account string, folders []replica.Spacing) {
	var t tally
	for _, f := range slices.Backward(folders) {
		if f.Unused >= merge.WideGap {
			t = tally{t.folders + 1, f.Name}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if t == r.wide[account] {
		return
	}
	if r.wide[account], r.summary = t, nil; t.folders == 0 {
		delete(r.wide, account)
	}
}

// Run counts at the start and after each rebuild, with a tenth of a core, until ctx ends.
func (r *Renumberer) Run(ctx context.Context) {
	var counted uint32 // at so many jumps
	due := time.Now().Add(firstCount)
	for ok := true; ok; ok = sleep.For(ctx, time.Second) {
		disk := r.node.Disk()
		jumps := disk.Harmful + disk.Declared
		if jumps == counted && time.Now().Before(due) || r.node.CatchingUp() || disk.Fill.Unfilled() {
			continue
		}
		if r.countAll(ctx) != nil { // the server is stopping
			return
		}
		counted, due = jumps, time.Now().Add(recountEvery)
	}
}

func (r *Renumberer) countAll(ctx context.Context) error {
	r.mu.Lock()
	gone := maps.Clone(r.wide)
	r.mu.Unlock()
	began := time.Now()
	err := replica.EachAccount(ctx, r.node.Replica, func(account string) error {
		if worked := time.Since(began); worked > 2*time.Millisecond {
			if !sleep.For(ctx, min(countRest*worked, 100*time.Millisecond)) {
				return ctx.Err()
			}
			began = time.Now()
		}
		delete(gone, account)
		return r.count(account)
	})
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.wide, func(account string, _ tally) bool { return gone[account].folders > 0 })
	r.summary = nil
	return nil
}
