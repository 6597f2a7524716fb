package lodging

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/clock"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
)

const (
	// An append has between so many bytes of heavy pieces' bodies, as the others' next one waits behind it.
	leastRoom, mostRoom = 128 << 10, 4 << 20
	entryBytes          = 256 << 10
	fewBodies           = 8
	// rememberedBodies is how many a stream is sure not to send twice.
	rememberedBodies = 1 << 16
	// A restart reads so much of a stream to find its cursors, or cursorsShare times their size if that is more.
	cursorsEvery, cursorsShare = 8 << 20, 32
	cursorBytes                = 64
)

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// packer makes a chain's appends of its pieces. One goroutine uses it.
type packer struct {
	w    *writer
	c    *chain
	room atomic.Int64

	waiting  []*piece
	buffer   *[]byte
	cuts     []int // where its entries end
	pieces   []*piece
	hasMail  bool
	hasMemos bool // the append that is being made

	large         *body.Record // the one that is half sent
	largeID       mailbox.ContentID
	offset        int64
	recent, older map[mailbox.ContentID]struct{}
	thirdCopies   thirdCopies
	clock         *clock.Record

	cursors      map[string]Cursor // of what has been packed
	unlisted     []string          // the accounts that the present list of them has yet to name
	listBegan    uint64
	sinceListing int
}

func newPacker(w *writer, c *chain) *packer {
	p := &packer{w: w, c: c, buffer: emptyBuffer(), recent: map[mailbox.ContentID]struct{}{}}
	p.thirdCopies.byAccount = map[string]*accountsCopies{}
	p.room.Store(mostRoom / 4)
	return p
}

func emptyBuffer() *[]byte {
	b := buffers.Get().(*[]byte)
	*b = (*b)[:0]
	return b
}

func (p *packer) close() {
	if p.large != nil {
		_ = p.large.Close() // it was only read
		p.large = nil
	}
}

// noteTime fits the appends to the keeper's speed.
func (p *packer) noteTime(f *flight) {
	room, took := p.room.Load(), time.Since(f.began)
	switch {
	case int64(len(*f.buffer)) < room:
	case took > p.w.l.opts.Wait/2:
		p.room.Store(max(room/2, leastRoom))
	case took < p.w.l.opts.Wait/4:
		p.room.Store(min(room*2, mostRoom))
	}
}

func (p *packer) size() int { return len(*p.buffer) }

func (p *packer) add(r *record) {
	*p.buffer = appendRecord(*p.buffer, r)
	p.cut(entryBytes)
}

// cut ends the entry, if it has so many bytes.
func (p *packer) cut(least int) {
	last := 0
	if len(p.cuts) > 0 {
		last = p.cuts[len(p.cuts)-1]
	}
	if p.size()-last >= least {
		p.cuts = append(p.cuts, p.size())
	}
}

// next returns the append that begins at an index, or nil if none is due. A few small bodies wait for their lines, and share a sync with those.
func (p *packer) next(index uint64, n *note) *flight {
	p.w.mu.Lock()
	p.waiting = append(p.waiting, p.c.queue...)
	clear(p.c.queue)
	p.c.queue = p.c.queue[:0]
	inherited := p.c.inherited
	p.w.mu.Unlock()
	if len(p.waiting) == 0 {
		return nil
	}
	if p.cursors == nil {
		p.cursors = map[string]Cursor{}
		maps.Copy(p.cursors, inherited)
		p.unlisted = slices.Collect(maps.Keys(inherited))
	}
	if len(p.waiting) > maxQueued {
		p.w.skip(errLate)
	}
	unfinished, err := p.fill()
	if err != nil {
		p.w.skip(err)
		if p.w.l.rest(p.w.l.opts.Lease/2, nil, p.c.ctx.Done()) {
			p.w.toWrite.ring()
		}
	}
	if len(p.pieces) == 0 && p.size() < leastRoom && (!unfinished || p.size() == 0) {
		if unfinished {
			p.w.toWrite.ring()
		}
		return nil
	}
	if now := p.w.l.side.Clock(); p.clock == nil || now.Differs(*p.clock) || p.size() == 0 {
		p.clock = &now
		p.add(&record{clock: p.clock})
	}
	p.listCursors(index, n)
	p.cut(1)
	f, from := &flight{pieces: p.pieces, hasMemos: p.hasMemos, buffer: p.buffer}, 0
	for _, to := range p.cuts {
		f.batch.Entries, from = append(f.batch.Entries, (*p.buffer)[from:to]), to
	}
	n.mail, n.lacks = n.mail || p.hasMail, p.c.lacks.Load()
	p.buffer, p.cuts, p.pieces, p.hasMemos = emptyBuffer(), p.cuts[:0], nil, false
	return f
}

// fill packs every light piece that it can, and then heavy ones in turn. It reports whether it has left bodies for want of room or time.
func (p *packer) fill() (unfinished bool, err error) {
	defer func() { p.waiting = slices.DeleteFunc(p.waiting, func(q *piece) bool { return q.packed }) }()
	for _, q := range p.waiting {
		if p.size() >= mostRoom {
			return true, nil
		}
		for len(q.bodies) > 0 && !q.heavy.Load() && p.size() < mostRoom {
			if len(q.bodies) > fewBodies {
				q.heavy.Store(true)
			} else if err := p.packSmall(q); errors.Is(err, body.ErrLarge) {
				q.heavy.Store(true)
			} else if err != nil {
				return false, err
			}
		}
		p.packLines(q)
	}
	until := time.Now().Add(p.w.l.opts.Wait / 8) // a COPY's bodies may have to come from all over the disk
	for _, q := range p.waiting {
		for len(q.bodies) > 0 {
			if int64(p.size()) >= p.room.Load() || time.Now().After(until) {
				return true, nil
			}
			if err := p.packPart(q); err != nil {
				return false, err
			}
		}
		p.packLines(q)
	}
	return false, nil
}

// packLines ends a piece. The keeper is never ahead of the disk, or a power cut would look like a rollback.
func (p *packer) packLines(q *piece) {
	if q.packed || len(q.bodies) > 0 || q.before != nil && !q.before.packed || uint64(q.ticket) > p.w.l.store.Seq() || p.size() >= mostRoom+body.Small {
		return
	}
	if len(q.lines) > 0 {
		*p.buffer = append(*p.buffer, q.lines...)
		p.cut(entryBytes)
		if p.hasMail = true; q.account != memosAccount {
			p.cursors[q.account] = q.cursor
		} else {
			p.hasMemos = true
		}
	}
	q.packed, q.lines, q.bodies, q.before = true, nil, nil, nil
	p.pieces = append(p.pieces, q)
}

// packSmall packs a piece's next body, unless that is large.
func (p *packer) packSmall(q *piece) error {
	id := q.bodies[0]
	_, isRecent := p.recent[id]
	if _, isOlder := p.older[id]; isRecent || isOlder {
		q.bodies = q.bodies[1:]
		return nil
	}
	pack := func(all []byte) { p.add(&record{content: id, part: all}) }
	if p.w.l.fresh.take(id, pack) {
		return p.endBody(q, nil)
	}
	if q.weighed != id && p.thirdCopies.leavesOut(p.w, q.account, id) {
		q.bodies = q.bodies[1:]
		return nil
	}
	q.weighed = id
	return p.endBody(q, p.w.l.opts.Bodies.Load(id, pack))
}

// packPart packs a piece's next body, or the next part of that.
func (p *packer) packPart(q *piece) (err error) {
	if p.large != nil && p.largeID != q.bodies[0] { // an earlier piece has turned out to be heavy
		p.close()
	}
	if p.large == nil {
		if err := p.packSmall(q); !errors.Is(err, body.ErrLarge) {
			return err
		}
		if p.large, err = p.w.l.opts.Bodies.Export(q.bodies[0]); err != nil {
			return p.endBody(q, err)
		}
		p.largeID, p.offset = q.bodies[0], 0
	}
	part := emptyBuffer()
	defer buffers.Put(part)
	*part = slices.Grow(*part, leastRoom)[:min(leastRoom, p.large.Size()-p.offset)]
	if _, err = io.ReadFull(p.large, *part); err == nil {
		more := p.offset+int64(len(*part)) < p.large.Size()
		p.add(&record{content: p.largeID, part: *part, offset: p.offset, more: more})
		if p.offset += int64(len(*part)); more {
			return nil
		}
	}
	p.close()
	return p.endBody(q, err)
}

// endBody goes on to a piece's next body. One that isn't here has been deleted since, or is the peer's.
// Nor may one whose volume is missing keep all later changes from the stand-in: catchUp begins again once that is back.
func (p *packer) endBody(q *piece, err error) error {
	if errors.Is(err, body.ErrAway) {
		if !p.c.lacks.Swap(true) {
			p.w.l.uncover()
		}
	} else if err != nil && !body.Absent(err) {
		return err
	}
	if len(p.recent) == rememberedBodies {
		p.recent, p.older = map[mailbox.ContentID]struct{}{}, p.recent
	}
	if err == nil {
		p.recent[q.bodies[0]], p.hasMail = struct{}{}, true
	}
	q.bodies = q.bodies[1:]
	return nil
}

// listCursors repeats them now and then, so that the next run can go on from the stream without reading all of it.
func (p *packer) listCursors(index uint64, n *note) {
	p.sinceListing += p.size()
	if p.unlisted == nil && p.sinceListing > max(cursorsEvery, cursorsShare*cursorBytes*len(p.cursors)) {
		p.unlisted, p.listBegan, p.sinceListing = slices.Collect(maps.Keys(p.cursors)), index, 0
	}
	if p.unlisted == nil {
		return
	}
	for limit := p.size() + entryBytes; len(p.unlisted) > 0 && p.size() < limit; p.unlisted = p.unlisted[1:] {
		p.add(&record{account: p.unlisted[0], cursor: p.cursors[p.unlisted[0]]})
	}
	if len(p.unlisted) == 0 {
		p.unlisted, n.cursors = nil, p.listBegan
	}
}
