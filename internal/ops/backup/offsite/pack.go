package offsite

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// A pack is records as they lie in a segment, each behind its length.
const (
	packSize      = 16 << 20
	bodiesPerCall = 1 << 14
)

var errBadPack = errors.New("some records are cut short")

// eachRecord visits those of a pack.
func eachRecord(pack []byte, visit func(id mailbox.ContentID, record []byte) error) error {
	for len(pack) > 0 {
		record, rest, _ := cutFramed(pack)
		if len(record) < segment.HeaderSize {
			return errBadPack
		}
		if err := visit(mailbox.ContentID(record), record); err != nil {
			return err
		}
		pack = rest
	}
	return nil
}

// isBodyOf compares a record with an id.
func isBodyOf(codec *segment.Codec, id mailbox.ContentID, record []byte) bool {
	r, err := codec.Parse(id, record)
	if err != nil {
		return false
	}
	defer r.Release()
	return r.Verify() == nil
}

// stockUp begins a new copy with the side's bodies, in the order of its disk. In that of their ids, each would be a seek.
func (r *round) stockUp(ctx context.Context) error {
	for from := (segment.Location{}); ; {
		var page stockAnswer
		if err := call(ctx, r.server, askStock, from, &page, nil); err != nil || len(page.IDs) == 0 {
			return err
		}
		if _, err := r.fetch(ctx, r.server, page.IDs.ids(), r.absent); err != nil {
			return err
		}
		from = page.Next
	}
}

// fetchFor stores the bodies that the point needs, as far as either side has them.
func (r *round) fetchFor(ctx context.Context, t *trail) error {
	if r.base == nil {
		r.missing = append(r.missing, t.lacking...)
	} else {
		t.toRepack = r.inWastefulPacks()
	}
	lacking, err := r.fetch(ctx, r.server, sortedSet(r.missing), r.absent)
	if err != nil {
		return err
	}
	_, _ = r.fetch(ctx, r.other, lacking, r.absent) // it may be down; the next round asks again
	lacking = r.absent(lacking)
	if len(lacking) > 0 && len(t.lacking) == 0 {
		r.Log.Warn("neither side has given some messages; asking again each time", "server", r.server.Address, "bodies", len(lacking))
	}
	t.lacking = lacking
	return r.repack(ctx, t)
}

// fetch stores those of some bodies that are wanted when their turn comes. It returns the ones that the side uses, and lacks.
func (r *round) fetch(ctx context.Context, from transfer.Client, ids []mailbox.ContentID, wanted func([]mailbox.ContentID) []mailbox.ContentID) (lacking []mailbox.ContentID, err error) {
	for some := range slices.Chunk(ids, bodiesPerCall) {
		select {
		case r.fetching <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		more, err := r.fetchSome(ctx, from, wanted(some))
		<-r.fetching
		if err != nil {
			return nil, err
		}
		lacking = append(lacking, more.ids()...)
	}
	return lacking, nil
}

// fetchSome keeps what has come, even if the call breaks off.
func (r *round) fetchSome(ctx context.Context, from transfer.Client, ids []mailbox.ContentID) (lacking idList, _ error) {
	if len(ids) == 0 {
		return nil, nil
	}
	p := &packer{round: r}
	p.puts, p.ctx = errgroup.WithContext(ctx)
	p.puts.SetLimit(fewAtOnce)
	err := call(p.ctx, from, askBodies, bodiesRequest{listOf(ids), r.gap()}, &lacking, p.add)
	p.flush()
	putErr := p.puts.Wait()
	return append(lacking, listOf(p.wrong)...), cmp.Or(putErr, r.addCatalog(ctx, p.stored), err)
}

// gap spreads a usual round's bodies over some of its interval, as a burst would delay the side's clients. A backlog goes at full speed.
func (r *round) gap() time.Duration {
	if len(r.answer.Changes) == 0 {
		return 0
	}
	return min(time.Millisecond, r.Every/5/time.Duration(1+len(r.missing)))
}

// A packer stores the records of one call.
type packer struct {
	round *round
	ctx   context.Context
	puts  *errgroup.Group
	items [][]byte
	size  int

	mu     sync.Mutex
	stored []contents
	wrong  []mailbox.ContentID
}

func (p *packer) add(records []byte) error {
	p.items, p.size = append(p.items, records), p.size+len(records)
	if p.size >= packSize {
		p.flush()
	}
	return nil
}

func (p *packer) flush() {
	items, size := p.items, p.size
	p.items, p.size = nil, 0
	p.puts.Go(func() error { return p.put(items, size) })
}

// put leaves out a record that is not what its id says. No later copy would replace it, from either side.
func (p *packer) put(items [][]byte, size int) (err error) {
	var c contents
	var wrong []mailbox.ContentID
	pack := make([]byte, 0, size)
	for _, records := range items {
		err = cmp.Or(err, eachRecord(records, func(id mailbox.ContentID, record []byte) error {
			if isBodyOf(p.round.codec, id, record) {
				pack, c.IDs, c.Lengths = appendFramed(pack, record), append(c.IDs, id[:len(shortID{})]...), append(c.Lengths, uint32(len(record)))
			} else {
				wrong = append(wrong, id)
			}
			return nil
		}))
	}
	if err == nil && len(pack) > 0 {
		c.Pack, c.Head, err = p.round.putPack(p.ctx, pack)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wrong = append(p.wrong, wrong...)
	if err == nil && len(pack) > 0 {
		p.stored = append(p.stored, c)
	}
	return err
}

func (r *round) putPack(ctx context.Context, pack []byte) (name string, head []byte, _ error) {
	sealed, err := r.To.Seal(pack)
	if err == nil && len(r.To.Names()) > 0 && len(pack) > ageChunk { // any damage costs a chunk
		head, err = backup.HeadOf(sealed)
	}
	if err == nil {
		name, err = r.putNeeded(ctx, packsDir, sealed)
	}
	return name, head, err
}

// addCatalog needs the turn at fetching.
func (f *follower) addCatalog(ctx context.Context, packs []contents) (err error) {
	if len(packs) == 0 {
		return nil
	}
	f.lastCatalog++
	c := catalog{keys: keysOf(f.To.Names()), first: f.lastCatalog, last: f.lastCatalog}
	c.describe(packs)
	if c.Object, err = f.put(ctx, c.prefix(), encode(packs)); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.catalogs = append(f.catalogs, c)
	for _, pack := range packs {
		f.index.add(pack)
	}
	return nil
}
