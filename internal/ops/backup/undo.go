package backup

import (
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/fleet/transfer"
)

// Undo takes back the mail that has been restored from this backup, or only from the folders that some patterns take, wherever it is now.
// It returns how many messages that is.
func (a *Account) Undo(ctx context.Context, server transfer.Client, dryRun bool, only ...string) (int, error) {
	u := transfer.Unrestore{Account: a.name, DryRun: dryRun}
	for _, f := range a.parcel.Folders {
		entries := slices.Concat(f.Entries, a.hidden[f.ID])
		if len(only) == 0 || slices.ContainsFunc(only, func(pattern string) bool { return a.takes(pattern, &f) }) {
			u.Entries = append(u.Entries, entries...)
			continue
		}
		for _, e := range entries {
			u.Others = append(u.Others, e.Message)
		}
	}
	return server.Unrestore(ctx, u)
}
