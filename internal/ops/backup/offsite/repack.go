package offsite

import (
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// One live message would keep a whole pack of deleted ones. The follower can't read its packs,
// so it fetches the live bodies of those that are mostly dead again. The next base then needs only the new packs.

// packUse is what a base uses of one pack.
type packUse struct {
	bytes int64
	ids   []mailbox.ContentID // until they are half of it
}

func (u packUse) with(id mailbox.ContentID, length, packSize int64) packUse {
	u.bytes += length
	if 2*u.bytes >= packSize {
		return packUse{bytes: u.bytes}
	}
	return packUse{u.bytes, append(u.ids, id)}
}

// A stranded body is in such a pack.
type stranded struct {
	id   mailbox.ContentID
	pack string
}

func (r *round) inWastefulPacks() (all []stranded) {
	for pack, u := range r.live {
		for _, id := range sortedSet(u.ids) {
			all = append(all, stranded{id, pack})
		}
	}
	return all
}

// repack fetches only a few, so that the point isn't late.
func (r *round) repack(ctx context.Context, t *trail) error {
	const perRound = 512
	var ids []mailbox.ContentID
	r.mu.Lock()
	for ; len(t.toRepack) > 0 && len(ids) < perRound; t.toRepack = t.toRepack[1:] {
		pack, _ := r.index.find(t.toRepack[0].id)
		if pack == t.toRepack[0].pack { // or else the other side has sent it
			ids = append(ids, t.toRepack[0].id)
		}
	}
	r.mu.Unlock()
	_, err := r.fetch(ctx, r.server, ids, slices.Clone)
	return err
}
