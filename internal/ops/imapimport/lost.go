package imapimport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/support/amount"
)

// A batch's records reach the other side ahead of its bodies. If home's disk is lost in between, the pair counts
// that mail as imported, and can't show it. A later run would pass it over, though the source has the only copy.

// supplyLost gives the pair those of the account's lost bodies that the source has.
func (j *job) supplyLost(ctx context.Context, folders []folder) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("looking for mail that the pair has lost: %w", err)
		}
	}()
	inventory, err := j.home.Inventory(ctx, j.account)
	if err != nil || len(inventory.Lacking) == 0 {
		return err
	}
	lost := map[mailbox.ContentID]bool{}
	for _, id := range inventory.Lacking {
		lost[id] = true
	}
	have, err := j.have(ctx)
	if err != nil {
		return err
	}
	var failures []error
	for _, f := range folders {
		if !f.exists || len(lost) == 0 {
			continue
		}
		if err := j.supplyFrom(ctx, f, find(have, f.here), lost); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", f.here, err))
		}
	}
	if found := len(inventory.Lacking) - len(lost); found > 0 {
		j.notef("fetched %s again that the pair had lost", amount.Count(found, "message"))
	}
	if len(lost) > 0 {
		j.notef("the pair has lost %s that this run did not find at the source; see `twinbox loss`", amount.Count(len(lost), "message"))
	}
	return errors.Join(failures...)
}

// supplyFrom reads those of a folder's messages that aren't here under their UIDs, and crosses off what it supplies.
func (j *job) supplyFrom(ctx context.Context, f folder, here local, lost map[mailbox.ContentID]bool) error {
	theirs, err := j.examine(f, new(merge.Import))
	if err != nil {
		return err
	}
	imported := here.imported()
	theirs = slices.DeleteFunc(theirs, func(e mailbox.Entry) bool {
		ours := entryAt(imported, e.UID)
		return ours != nil && !lost[ours.Content]
	})
	for batch := range slices.Chunk(theirs, maxListed) {
		if err := j.identify(batch); err != nil {
			return err
		}
		var wanted []mailbox.Entry
		for _, e := range batch {
			if lost[e.Content] {
				wanted = append(wanted, mailbox.Entry{UID: e.UID, Size: e.Size})
			}
		}
		if len(wanted) == 0 {
			continue
		}
		if err := j.home.Supply(ctx, func(w *transfer.Writer) error {
			return j.fetch(wanted, func(size int64, content io.Reader) error { return w.File("message", size, content) })
		}); err != nil {
			return err
		}
		for _, e := range wanted {
			delete(lost, e.Content)
		}
	}
	return nil
}
