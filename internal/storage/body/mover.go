package body

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// The mover takes mail from the hot volumes to the cold ones, and never back. It works in waves, as the more that
// goes at once, the more of each account lies together. It is a part of collection, and as safe. See journal/hot-and-cold.md.

const (
	// A wave also begins when the hot volumes are so full, which is before status warns of that, and takes them down to roomy.
	crowdedHot, roomyHot = 0.75, 0.6

	waveBodies = 1 << 21 // at 16 bytes of memory each
)

// TierFor returns where mail of an age belongs.
func (vs *Volumes) TierFor(age time.Duration) segment.Tier {
	return segment.Tier(vs.s.tiered && age >= vs.s.coldAfter)
}

// Age returns that of a segment's newest mail.
func (vs *Volumes) Age(id segment.ID) time.Duration { return vs.s.segments.Age(id) }

// hotExcess returns how many bytes should leave the hot volumes, whatever their age.
func (m *measurement) hotExcess() int64 {
	if m.hot.used() < crowdedHot && m.hot.room() > 0 || m.hot.total == 0 {
		return 0
	}
	return max(int64((m.hot.used()-roomyHot)*float64(m.hot.total)), m.hot.reserve-m.hot.room())
}

func (c *collector) waveDue(waited time.Duration) bool {
	if !c.tiered || c.space.current().cold.room() <= 0 {
		return false
	}
	return time.Now().After(*c.nextWave.Load()) || waited > patience && c.space.current().hotExcess() > 0
}

// wave returns the hot segments that should go down now, oldest first, and notes when more will be old enough.
func (c *collector) wave(all []usage) (wave []usage) {
	ages := map[segment.ID]time.Duration{}
	all = slices.DeleteFunc(all, func(u usage) bool {
		ages[u.segment] = c.segments.Age(u.segment)
		return ages[u.segment] == segment.Ancient || !c.segments.Knows(u.segment)
	})
	slices.SortFunc(all, func(a, b usage) int { return cmp.Compare(ages[b.segment], ages[a.segment]) })
	m, overdue := c.space.current(), c.coldAfter+c.coldAfter/2
	excess, room, byAge, wait := m.hotExcess(), m.cold.room(), false, overdue
	for _, u := range all {
		if c.space.stateOf(u.segment) == volume.Unwritable || c.isUnread(u.segment) || c.keepsUnlisted(u.segment) {
			continue
		}
		age := ages[u.segment]
		byAge = byAge || age >= overdue
		if !(byAge && age >= c.coldAfter || excess > 0 && c.segments.Sealed(u.segment)) || u.size > room {
			if wait = min(wait, overdue-age); excess <= 0 && age < c.coldAfter {
				break
			}
			continue
		}
		wave, excess, room = append(wave, u), excess-u.size, room-u.size
	}
	c.nextWave.Store(new(time.Now().Add(max(wait, min(overdue, time.Minute)))))
	return wave
}

// descend moves a wave, if one is due.
func (c *collector) descend(ctx context.Context) error {
	if !c.tiered {
		return nil
	}
	c.nextWave.Store(new(time.Now().Add(patience))) // if this fails
	all, err := c.survey(ctx)
	if err != nil {
		return err
	}
	for wave := c.wave(all); len(wave) > 0; {
		p := &packing{collector: c}
		for ; len(wave) > 0 && len(p.bodies) < waveBodies && err == nil; wave = wave[1:] {
			err = p.add(ctx, wave[0])
		}
		if err == nil {
			err = p.write(ctx)
		}
		if err == nil {
			err = c.evacuate(ctx, p.from, func(segment.ID) segment.Tier { return segment.Cold })
		}
		if err != nil {
			c.nextWave.Store(new(time.Now().Add(patience)))
			return err
		}
	}
	return nil
}

// packing copies some segments' bodies account by account. It is a short cut: evacuate sees to whatever it passes over.
type packing struct {
	*collector
	from   []usage
	bodies []packed
}

type packed struct{ account, segment, offset, length uint32 }

func (p *packing) add(ctx context.Context, u usage) error {
	p.segments.Seal(u.segment)
	var large []mailbox.ContentID
	err := p.eachLines(ctx, segment.Location{Segment: u.segment}, func(lines []line) error {
		items, err := p.current(lines)
		if err != nil {
			return err
		}
		return p.withView(func(v view) error {
			for _, it := range items {
				if it.Length > Small {
					large = append(large, it.id)
				} else if !it.damaged && it.Offset <= math.MaxUint32 {
					p.bodies = append(p.bodies, packed{v.accountOf(it.id), uint32(len(p.from)), uint32(it.Offset), uint32(it.Length)})
				}
			}
			return v.Error()
		})
	})
	if err != nil {
		return err
	}
	if large == nil {
		p.from = append(p.from, u)
		return p.uncount(u.segment) // or the copies that it leaves would not count as garbage, if it broke off
	}
	// It has a file to itself, which keeps its name, so that no backup copies it again.
	if err = p.segments.Move(ctx, u.segment, segment.Cold); errors.Is(err, ErrDamaged) {
		_, err = p.Lacks(large[0]) // which has the peer send it
	}
	return err
}

// accountOf returns a hash of a body's first owner, up to its first zero. Deleted mail has none, and so lies together too.
func (v view) accountOf(id mailbox.ContentID) uint32 {
	first := ReferenceKey(id, nil)
	if !v.SeekGE(first) || !bytes.HasPrefix(v.Key(), first) || len(v.Key()) == len(first) {
		return 0
	}
	account, _, _ := bytes.Cut(v.Key()[len(first)+1:], []byte{0})
	return crc32.ChecksumIEEE(account)
}

func (p *packing) write(ctx context.Context) error {
	slices.SortStableFunc(p.bodies, func(a, b packed) int { return cmp.Compare(a.account, b.account) })
	packs, ctx := errgroup.WithContext(ctx)
	packs.SetLimit(4)
	packSize := int(segment.Stretch() / 2) // two are read while two share a sync
	for left := p.bodies; len(left) > 0 && ctx.Err() == nil; {
		n, size := 0, 0
		for ; n < len(left) && (n == 0 || size+int(left[n].length) <= packSize); n++ {
			size += int(left[n].length)
		}
		pack := left[:n]
		packs.Go(func() error { return p.writePack(pack, size) })
		left = left[n:]
	}
	cancelled := ctx.Err()
	return cmp.Or(packs.Wait(), cancelled)
}

func (p *packing) writePack(pack []packed, size int) error {
	records := bufferpool.Get(size)[:0]
	defer bufferpool.Put(records)
	var batch []item
	for _, b := range pack {
		at := segment.Location{Segment: p.from[b.segment].segment, Offset: int64(b.offset), Length: int64(b.length)}
		read := p.Throttle().Bulk(at.Length)
		_ = p.segments.LoadRun(at, func(record []byte) error { // evacuate will meet the error again
			id := mailbox.ContentID(record) // it gets the new place only if it has the old one
			if p.testRecord(id, record, (*segment.Reader).Check) == nil {
				records, batch = append(records, record...), append(batch, item{id: id, entry: entry{Location: at, size: segment.BodySize(record)}})
			}
			return nil
		})
		read()
	}
	if len(batch) == 0 {
		return nil
	}
	return p.rewrite(records, batch, segment.Cold)
}
