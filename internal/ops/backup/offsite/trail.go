package offsite

import (
	"context"
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/snapshot"
)

// A trail is how a side's chain of points stands.
type trail struct {
	address  string
	cursor   snapshot.Cursor // zero if the next point must be a base
	breaks   int             // likewise, unless it is the follower's
	base     time.Time
	last     time.Time
	accounts accountFiles

	baseBytes, changeBytes int64
	recent                 recent
	lacking                []mailbox.ContentID // neither side could give them, so far
	toRepack               []stranded
}

func (f *follower) loadTrail(ctx context.Context, l listing, h history) (t trail, _ error) {
	if len(h) == 0 {
		return t, nil
	}
	last, err := h.last().header(ctx, l)
	if err != nil {
		return t, unlessDamage(err)
	}
	if len(last.Recipients) > 0 && len(f.To.Names()) == 0 {
		return t, fmt.Errorf("the copy in %v is encrypted, and this wouldn't be: add --encrypt-to, or name another target", l)
	}
	f.pair = last.Pair
	chain, broken := h.chain(h.last())
	if broken != nil || last.Lacking > 0 || !slices.Equal(last.Recipients, f.To.Names()) {
		return t, nil
	}
	base, err := chain[0].header(ctx, l)
	if err != nil {
		return t, unlessDamage(err)
	}
	t = trail{cursor: last.Cursor, base: chain[0].at, last: h.last().at, recent: recent{after: h.last().at}}
	for _, name := range base.Needs {
		if fieldsOf(name, partsDir, 0) != nil {
			t.baseBytes += l.objects[name].Size
		}
	}
	for _, p := range chain[1:] {
		t.changeBytes += p.Size
	}
	return t, nil
}

// wornOut reports whether a side is due for a new base. That bounds the work of a restore, and lets old points be pruned.
func (f *follower) wornOut(t trail) bool {
	const least, most = 64 << 20, 1 << 30
	return t.changeBytes > min(max(t.baseBytes, least), most) || time.Since(t.base) > f.Keep/2
}

// recent is a side's last few points. If they are small, one repeats them all, so that a restore can skip those.
type recent struct {
	after         time.Time // the point before them
	changes       []snapshot.Part
	needs         []string
	points, bytes int
}

// extend returns the parent of the trail's next point, and all that it holds and needs beyond that.
func (t *trail) extend(at time.Time, changes []snapshot.Part, needs []string) (time.Time, []snapshot.Part, []string) {
	const repeatAfter, repeatUpTo = 64, 8 << 20
	parent, r := t.last, &t.recent
	r.changes, r.needs, r.points = slices.Concat(r.changes, changes), slices.Concat(r.needs, needs), r.points+1
	for _, part := range changes {
		r.bytes += len(part)
		t.changeBytes += int64(len(part))
	}
	if r.points == repeatAfter && r.bytes <= repeatUpTo {
		parent, changes, needs = r.after, r.changes, r.needs
	}
	if r.points == repeatAfter || r.bytes > repeatUpTo {
		*r = recent{after: at}
	}
	return parent, changes, needs
}
