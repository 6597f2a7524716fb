package durability_test

import (
	"fmt"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// A large STORE leaves its flags in pages, and its line without its messages.
func TestALargeStoreOutlastsEachFault(t *testing.T) {
	t.Parallel()
	const doublings = 9
	for name, around := range map[string]func(r *rig.Rig, side int, store func()){
		"power cuts": func(r *rig.Rig, side int, store func()) {
			store()
			own, peers := r.Image(side, 0), r.Image(1-side, 0)
			r.Stop(1 - side)
			r.Restart(side, own)
			r.Restart(1-side, peers)
		},
		"a power cut while apart": func(r *rig.Rig, side int, store func()) {
			r.Part()
			store()
			r.Restart(side, r.Image(side, 0))
			r.Rejoin()
		},
		"an old disk": func(r *rig.Rig, side int, store func()) {
			backup := r.Image(side, 100)
			store()
			r.Settle()
			r.Restore(side, backup)
			r.Start(side)
		},
	} {
		for side := range 2 {
			t.Run(fmt.Sprintf("%s, on side %d", name, side), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					r.Pair()
					r.Must(r.Send(a, "ann", "original", 100))
					r.Multiply("ann", doublings)
					r.Settle()
					around(r, side, func() { markTrash(r, side) })
					r.Settle()
					for side := range 2 {
						status, all, err := rig.ReadFolder(r.T.Context(), r.Sides[side].Node, "ann", "Trash")
						r.Must(err)
						unmarked := func(m rig.Shown) bool { return !slices.Equal(m.Flags, []string{mailbox.Deleted, mailbox.Seen}) }
						if len(all) != 1<<doublings || status.Unseen != 0 || slices.ContainsFunc(all, unmarked) {
							r.T.Errorf("side %d has %d messages, of which %d are unseen and %d marked", side, len(all), status.Unseen, status.Deleted)
						}
					}
				})
			})
		}
	}
}

func markTrash(r *rig.Rig, side int) {
	h := r.Sides[side].Open("ann")
	defer h.Close()
	status, index, err := h.Select(r.T.Context(), "Trash")
	r.Must(err)
	var uids []mailbox.UID
	for _, uid := range index.All.ToArray() {
		uids = append(uids, mailbox.UID(uid))
	}
	_, err = h.Store(r.T.Context(), status.Ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Seen, mailbox.Deleted}})
	r.Must(err)
}
