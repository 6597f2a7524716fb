package offsite

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/snapshot"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Holds reports whether a path names a bucket, or a folder that a follower has used.
func Holds(path string) bool {
	has := func(pattern string) bool {
		names, _ := fs.Glob(os.DirFS(path), pattern) // both are sound
		return len(names) > 0
	}
	return target.IsBucket(path) || has(startNote+"*") || has(pointsDir+"/*-"+noParent+"-*")
}

// A Copy is a target that is open for reading, as it stood at some time.
type Copy struct {
	listing
	identities backup.Identities
	codec      *segment.Codec
	at         time.Time // zero for the latest
	points     [2]history
}

// Open lists a target. With the zero time, the copy is as late as can be.
func Open(ctx context.Context, t target.Target, at time.Time, identities backup.Identities) (*Copy, error) {
	l, err := list(ctx, wary{t})
	if err != nil {
		return nil, err
	}
	c := &Copy{listing: l, identities: identities, codec: segment.NewCodec(), at: at, points: l.histories()}
	all := slices.Concat(c.points[:]...)
	if len(all) == 0 {
		return nil, fmt.Errorf("%v holds no copy of a pair, or its first has not been finished", t)
	}
	if at.IsZero() {
		return c, nil
	}
	first := slices.MinFunc(all, byTime).at
	if at.Before(first) {
		return nil, fmt.Errorf("the history in %v begins at %s", t, TimeText(first))
	}
	c.points = [...]history{c.points[0].until(at), c.points[1].until(at)}
	return c, nil
}

func byTime(p, q point) int { return p.at.Compare(q.at) }

// TimeText is how --at takes a point's time.
func TimeText(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

func (c *Copy) newest() point { return newestOf(c.points) }

func newestOf(sides [2]history) point {
	return slices.MaxFunc([]point{sides[0].last(), sides[1].last()}, byTime)
}

// A moment is a point, and those that it rests on.
type moment struct {
	*Copy
	point  point
	header header // the last one's
	needs  map[string]bool

	// The rest needs the private key, if there is one.
	label    string
	base     []basePart
	changes  []snapshot.Part
	accounts *accountFiles
}

func (m *moment) String() string {
	return fmt.Sprintf("%v (side %v at %s)", m.Target, m.point.side, TimeText(m.point.at))
}

func (m *moment) locked() bool { return len(m.header.Recipients) > 0 && len(m.identities) == 0 }

// read calls unsound for a point that is damaged, or whose parent is missing.
func (c *Copy) read(ctx context.Context, p point, unsound func(name string)) (*moment, error) {
	chain, err := c.points[p.side].chain(p)
	if err != nil {
		unsound(chain[0].Name)
		return nil, c.points[p.side].tryBefore(chain[0].parent, err)
	}
	headers, sealed := make([]header, len(chain)), make([][]byte, len(chain))
	err = each(ctx, manyAtOnce, chain, func(ctx context.Context, i int, p point) error {
		data, err := get(ctx, c, p.Object)
		if err == nil {
			headers[i], sealed[i], err = p.decode(c, data)
		}
		if isDamage(err) {
			unsound(p.Name)
		}
		return c.points[p.side].tryBefore(p.at, err)
	})
	m := &moment{Copy: c, point: p, header: headers[len(chain)-1], needs: map[string]bool{}, accounts: new(accountFiles)}
	for i := 0; i < len(chain) && err == nil; i++ {
		for _, name := range headers[i].Needs {
			m.needs[name] = true
		}
		if !m.locked() {
			err = m.add(sealed[i])
		}
	}
	return m, err
}

func (h history) tryBefore(t time.Time, err error) error {
	if !isDamage(err) {
		return err
	}
	before := t.Add(-time.Millisecond)
	if len(h.until(before)) == 0 {
		return fmt.Errorf("%w; the other side's copy may be whole", err)
	}
	return fmt.Errorf("%w; the other side's copy may be whole, or this one with --at %s", err, TimeText(before))
}

// unlock is read for those who need the mail.
func (c *Copy) unlock(ctx context.Context, p point) (*moment, error) {
	m, err := c.read(ctx, p, func(string) {})
	if err == nil && m.locked() {
		return nil, backup.LockedError(c.String(), m.header.Recipients)
	}
	return m, err
}

func (m *moment) add(sealed []byte) error {
	var content payload
	plain, err := m.unseal(sealed)
	if err == nil {
		err = decode(plain, &content)
	}
	m.label, m.base, m.changes = content.Label, append(m.base, content.Base...), append(m.changes, content.Changes...)
	if content.Accounts != nil {
		m.accounts = content.Accounts
	}
	return err
}

func (m *moment) unseal(sealed []byte) ([]byte, error) {
	if len(m.header.Recipients) == 0 {
		return sealed, nil
	}
	plain, err := m.identities.Unseal(sealed)
	if errors.Is(err, backup.ErrWrongKey) {
		return nil, backup.LockedError(m.Target.String(), m.header.Recipients)
	}
	return plain, err
}

// open returns what an object holds.
func (m *moment) open(ctx context.Context, name string) ([]byte, error) {
	data, err := m.get(ctx, name)
	if err != nil {
		return nil, err
	}
	return m.unseal(data)
}

// eachBasePart visits those that may have some keys, several at once.
func (m *moment) eachBasePart(ctx context.Context, keys meta.Span, visit func(snapshot.Part) error) error {
	return each(ctx, fewAtOnce, m.base, func(ctx context.Context, _ int, part basePart) error {
		if !keys.Overlaps(part.Keys) {
			return nil
		}
		data, err := m.open(ctx, part.Name)
		if err != nil {
			return err
		}
		return visit(data)
	})
}

// eachUse visits the uses of bodies that there were at the moment, one at a time. It shows also each part of the base.
func (m *moment) eachUse(ctx context.Context, also func(snapshot.Unpacked) error, visit func(snapshot.Use)) error {
	changed := map[string]bool{}
	for _, part := range slices.Backward(m.changes) {
		last := map[string]snapshot.Use{}
		if err := part.Uses(func(u snapshot.Use) { last[string(u.Key)] = u }); err != nil {
			return err
		}
		for key, u := range last {
			if !changed[key] && !u.Ended {
				visit(u)
			}
			changed[key] = true
		}
	}
	const usesPerTurn = 1024
	var turn sync.Mutex
	visitAll := func(uses []snapshot.Use) (emptied []snapshot.Use) {
		turn.Lock()
		defer turn.Unlock()
		for _, u := range uses {
			visit(u)
		}
		return uses[:0]
	}
	return m.eachBasePart(ctx, meta.AllKeys, func(part snapshot.Part) error {
		batch, err := part.Unpack()
		if err != nil {
			return err
		}
		var uses []snapshot.Use
		err = batch.Uses(func(u snapshot.Use) {
			if !changed[string(u.Key)] {
				uses = append(uses, u)
			}
			if len(uses) == usesPerTurn {
				uses = visitAll(uses)
			}
		})
		visitAll(uses)
		return errors.Join(err, also(batch))
	})
}

func ignorePart(snapshot.Unpacked) error { return nil }

// wants is the bodies that are still to be found.
type wants struct {
	mu  sync.Mutex
	ids map[shortID]wish
}

// A wish says who wants a body.
type wish uint8

const (
	forDeletedMail wish = iota // which can do without
	forAMessage
)

func (w *wants) add(u snapshot.Use) {
	if w.ids == nil {
		w.ids = map[shortID]wish{}
	}
	own := forDeletedMail
	if u.Owner != nil {
		own = forAMessage
	}
	w.ids[short(u.Content)] = max(own, w.ids[short(u.Content)])
}

// take reports whether a body was wanted, until now.
func (w *wants) take(id mailbox.ContentID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, wanted := w.ids[short(id)]
	delete(w.ids, short(id))
	return wanted
}

// lack returns an error if any message is left without its body.
func (m *moment) lack(ctx context.Context, left *wants) error {
	maps.DeleteFunc(left.ids, func(_ shortID, w wish) bool { return w != forAMessage })
	if len(left.ids) == 0 {
		return nil
	}
	var messages []store.User
	err := m.eachUse(ctx, ignorePart, func(u snapshot.Use) {
		if u.Owner != nil && left.ids[short(u.Content)] == forAMessage {
			messages = append(messages, store.Users([][]byte{u.Owner})...)
		}
	})
	return errors.Join(fmt.Errorf("%v is incomplete: it lacks %s. That mail is damaged there, or neither side could give it", m, backup.DescribeLack(messages)), err)
}
