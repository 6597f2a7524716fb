package replica

import (
	"context"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// ChangeWhere runs a change on those of a folder's entries that meet a condition at that very moment.
func (r *Replica) ChangeWhere(ctx context.Context, account string, ref mailbox.Ref, entries []mailbox.Entry,
	meets func(mailbox.Entry) bool, change func(Editor, []mailbox.UID) error) (sifted merge.Sifted, _ error) {
	h := r.Open(account).(*handle)
	defer h.Close()
	claimed := notYet(func() bool { return h.a.rounds.Claimed(ref, sifted.Taken) })
	err := h.write(ctx, func() error {
		if _, err := h.a.rules.Open(ref); err != nil {
			return err
		}
		sifted = h.a.rules.Sift(ref.Folder, entries, meets)
		if claimed() {
			return claimed
		}
		return change(h.a.rules, sifted.Taken)
	}, nothing)
	return sifted, err
}
