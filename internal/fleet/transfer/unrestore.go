package transfer

import (
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Unrestore asks for the copies that restores have made of a backup's mail to be taken back.
type Unrestore struct {
	Account string
	Entries []mailbox.Entry
	// Others are the backup's messages that are not among them. None of either is taken, though an earlier restore may have made it.
	Others []mailbox.ID
	DryRun bool
}

// Unrestore returns how many it took.
func (c Client) Unrestore(ctx context.Context, u Unrestore) (taken int, err error) {
	err = c.Call(ctx, "unrestore", func(w *Writer) error { return w.Record(u) }, func(r Reader) error { return r.Read(&taken, nil) })
	return taken, err
}

func (s mail) unrestore(ctx context.Context, r Reader, w *Writer) error {
	var u Unrestore
	if err := r.Read(&u, nil); err != nil {
		return err
	}
	if err := s.check(u.Account); err != nil {
		return err
	}
	inBackup := map[mailbox.ID]bool{}
	for _, id := range u.Others {
		inBackup[id] = true
	}
	for _, e := range u.Entries {
		inBackup[e.Message] = true
	}
	const perStep = 512 // so that the account's clients wait for no more
	var taken int
	for some := range slices.Chunk(u.Entries, perStep) {
		err := s.replica.Change(ctx, u.Account, func(a replica.Editor) error {
			taken += a.Unrestore(some, func(id mailbox.ID) bool { return inBackup[id] }, u.DryRun)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return w.Record(taken)
}
