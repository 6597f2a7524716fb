package transfer

import (
	"context"
	"errors"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// RestoreBatches returns what restores have brought an account, oldest first.
func (c Client) RestoreBatches(ctx context.Context, account string) (all []merge.RestoreBatch, err error) {
	err = c.Ask(ctx, "restore-batches", account, &all)
	return all, err
}

func (s mail) restoreBatches(ctx context.Context, r Reader, w *Writer) error {
	var account string
	if err := r.Read(&account, nil); err != nil {
		return err
	}
	if err := s.check(account); err != nil {
		return err
	}
	var all []merge.RestoreBatch
	if err := s.replica.Look(ctx, account, func(a replica.Reader) { all = a.Returns(merge.AllKnown).Batches() }); err != nil {
		return err
	}
	return w.Record(all)
}

type unrestoreRequest struct {
	Account string
	Batches []merge.RestoreBatch
	DryRun  bool
}

// Unrestore takes back the messages that some of those have made, and returns how many.
func (c Client) Unrestore(ctx context.Context, account string, batches []merge.RestoreBatch, dryRun bool) (taken int, err error) {
	err = c.Ask(ctx, "unrestore", unrestoreRequest{account, batches, dryRun}, &taken)
	return taken, err
}

func (s mail) unrestore(ctx context.Context, r Reader, w *Writer) error {
	var u unrestoreRequest
	if err := r.Read(&u, nil); err != nil {
		return err
	}
	if err := s.check(u.Account); err != nil {
		return err
	}
	if len(u.Batches) == 0 {
		return errors.New("the command doesn't say which restore to take back, as it is from an earlier release: upgrade it")
	}
	const perStep = 512 // so that the account's clients wait for no more
	var taken int
	for next, more := (mailbox.ID{}), true; more; {
		err := s.replica.Change(ctx, u.Account, func(a replica.Editor) error {
			var some int
			some, next, more = a.Returner(merge.AllKnown).Unrestore(u.Batches, next, perStep, u.DryRun)
			taken += some
			return nil
		})
		if err != nil {
			return err
		}
	}
	return w.Record(taken)
}
