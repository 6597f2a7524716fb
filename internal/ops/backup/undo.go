package backup

import (
	"context"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
)

// Undone is what Undo has found.
type Undone struct {
	Taken int
	// Batches are those of the restore that it has taken back, or none if there has been no such.
	Batches []merge.RestoreBatch
	// Others are the backups, as Account.Named has them, of the account's other restores.
	Others []string
}

// Begin comes before a restore, of the folders that some patterns take, changes anything.
func (a *Account) Begin(ctx context.Context, server transfer.Client, only ...string) error {
	run := merge.RestoreBatch{Backup: a.Named, Read: a.Read, Into: a.Into, Run: a.run, Only: strings.Join(only, "\n")}
	_, err := server.Append(ctx, transfer.Append{Account: a.name, Batch: run, Folder: mailbox.Inbox}, a.writing(nil)) // 1.3.0 adds nothing to that
	return err
}

// Undo takes back the last restore that named the backup as this run does, and any Into, wherever its mail is now. If there is none,
// it takes one that came to this backup by another name. If there are patterns, it goes by the folders that those take. A second call takes only what the first has left.
func (a *Account) Undo(ctx context.Context, server transfer.Client, dryRun bool, only ...string) (u Undone, _ error) {
	all, err := server.RestoreBatches(ctx, a.name)
	if err != nil {
		return u, err
	}
	isFromThere := func(b merge.RestoreBatch) bool { return b.Backup == a.Named }
	if !slices.ContainsFunc(all, isFromThere) {
		isFromThere = func(b merge.RestoreBatch) bool { return b.Read == a.Named }
	}
	for _, b := range all {
		if b.Backup != "" && !isFromThere(b) && !slices.Contains(u.Others, b.Backup) {
			u.Others = append(u.Others, b.Backup)
		}
	}
	u.Batches = lastRestore(all, func(b merge.RestoreBatch) bool {
		takes := func(pattern string) bool {
			if b.Folder == "" {
				return b.Only == "" || slices.Contains(strings.Split(b.Only, "\n"), pattern)
			}
			return a.takes(pattern, &merge.Packed{LastName: b.Folder, Use: b.Use})
		}
		return isFromThere(b) && (a.Into == "" || b.Into == a.Into) && (len(only) == 0 || slices.ContainsFunc(only, takes))
	})
	if len(u.Batches) > 0 {
		u.Taken, err = server.Unrestore(ctx, a.name, u.Batches, dryRun)
	}
	return u, err
}

// lastRestore returns the wanted batches of the last run that has any. A run that broke off is one with the next that read that backup into that folder, which adds the rest.
func lastRestore(all []merge.RestoreBatch, wanted func(merge.RestoreBatch) bool) []merge.RestoreBatch {
	type task struct{ read, into string }
	restoreOf := map[uint64]uint64{} // each run's first
	latest := map[task]merge.RestoreBatch{}
	var last uint64
	for _, b := range all {
		its := task{b.Read, b.Into}
		if _, begun := restoreOf[b.Run]; !begun {
			restoreOf[b.Run] = b.Run
			if before := latest[its]; before.Left > 0 && !hasEnded(all, before.Run) {
				restoreOf[b.Run] = restoreOf[before.Run]
			}
		}
		if latest[its] = b; wanted(b) {
			last = restoreOf[b.Run]
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(b merge.RestoreBatch) bool { return !wanted(b) || restoreOf[b.Run] != last })
}

func hasEnded(all []merge.RestoreBatch, run uint64) bool {
	return slices.ContainsFunc(all, func(b merge.RestoreBatch) bool { return b.Run == run && b.Left == 0 })
}
