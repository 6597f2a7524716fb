package bodysync

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// queue takes the bodies that arrive on one connection. It is for the goroutine that listens there.
type queue struct {
	*receiver
	stream  *peer.Stream
	partial map[mailbox.ContentID]*partial
}

var errNoRemnant = errors.New("the peer sent the rest of a body whose start is no longer here")

// partial is a long record that has begun to arrive.
type partial struct {
	spool  *body.Spool
	length int64
	sum    *xxhash.Digest
	err    error // the rest is thrown away
}

func (p *partial) prefix() prefix { return prefix{p.length, p.sum.Sum64()} }

// close frees it. p may be nil.
func (p *partial) close() {
	if p != nil {
		p.spool.Close()
	}
}

// take acts on a frame that names a body, and recycles its memory. It waits while the disk is behind.
func (in *queue) take(fr frame, raw []byte) error {
	if fr.kind == kindPart || fr.kind == kindLastPart {
		defer in.stream.Recycle(raw)
		return in.takePart(fr)
	}
	if fr.kind == kindAbsent {
		in.discard(fr.ids[0])
		if fl := in.claim(fr)[0]; fl != nil {
			in.land(fl, nil, nil)
		}
		return nil
	}
	memory := in.inlets[fr.track].memory
	if err := memory.Acquire(in.ctx, cost(fr.data)); err != nil {
		return err
	}
	flights := in.claim(fr)
	in.pool.Go(func() {
		if fr.kind == kindRun {
			in.storeRun(fr, flights)
		} else if flights[0] != nil {
			// Only this shows, while the MTA still has the mail, that the peer has packed it right.
			pin, err := in.bodies.Import(body.Loaded{ID: fr.ids[0], Bytes: fr.data}, true)
			in.land(flights[0], pin, err)
			if stored := in.pushed.Load(); stored != nil {
				(*stored)(fr.ids[0])
			}
		}
		memory.Release(cost(fr.data))
		in.stream.Recycle(raw)
	})
	return nil
}

// storeRun stores the records that have a flight. The others have been pushed meanwhile.
func (in *queue) storeRun(fr frame, flights []*flight) {
	run := fr.pieces()
	wanted, all := run[:0], fr.data[:0]
	for i, r := range run {
		if flights[i] != nil {
			if all = all[:len(all)+len(r.Bytes)]; len(wanted) < i {
				copy(all[len(all)-len(r.Bytes):], r.Bytes)
			}
			flights[len(wanted)] = flights[i]
			wanted = append(wanted, body.Loaded{ID: r.ID, Bytes: all[len(all)-len(r.Bytes):], Vouched: flights[i].offered, Tier: flights[i].tier})
		}
	}
	if len(wanted) == 0 {
		return
	}
	pins, err := in.bodies.ImportRun(wanted, all, fr.track == urgent)
	in.landAll(flights[:len(wanted)], pins, err)
}

func (in *queue) takePart(fr frame) error {
	id := fr.ids[0]
	p := in.partial[id]
	if p == nil {
		if len(in.partial) == maxPartial {
			return errors.New("the peer sent too many large bodies at once")
		} else if in.partial == nil {
			in.partial = map[mailbox.ContentID]*partial{}
		}
		p = in.beginRecord(id, fr.had)
		in.partial[id] = p
		if p.length != fr.had.length { // a push has ended its flight, or the link's end has
			p.err = errNoRemnant
		}
	}
	_, _ = p.sum.Write(fr.data) // which never fails
	if p.length += int64(len(fr.data)); p.length > segment.MaxLength {
		p.err = errBadFrame
		return p.err
	}
	if p.err == nil {
		_, p.err = p.spool.Write(fr.data)
	}
	if fr.kind == kindPart {
		return nil
	}
	memory, held := in.inlets[fr.track].memory, min(p.length, body.Small)
	if err := memory.Acquire(in.ctx, held); err != nil {
		return err
	}
	delete(in.partial, id)
	fl := in.claim(fr)[0]
	in.tasks.Go(func() {
		defer memory.Release(held)
		defer p.spool.Close()
		if fl != nil && p.err != nil {
			in.land(fl, nil, p.err)
		} else if fl != nil {
			p.spool.Vouched = fl.offered
			pin, err := p.spool.Import(id, fr.track == urgent)
			in.land(fl, pin, err)
		}
	})
	return nil
}

// beginRecord returns the remnant that a record's first part goes on from, or else an empty one.
func (in *queue) beginRecord(id mailbox.ContentID, had prefix) (p *partial) {
	var tier segment.Tier
	in.mu.Lock()
	if fl := in.flights[id]; fl != nil {
		p, fl.remnant, tier = fl.remnant, nil, fl.tier
	}
	in.mu.Unlock()
	if p != nil && p.prefix() == had {
		return p
	}
	p.close()
	p = &partial{spool: in.bodies.Spool(), sum: xxhash.New()}
	p.spool.Tier = tier
	return p
}

func (in *queue) discard(id mailbox.ContentID) {
	if p := in.partial[id]; p != nil {
		p.spool.Close()
		delete(in.partial, id)
	}
}

// close is called once the link has ended.
func (in *queue) close() {
	in.abandon()
	for id, p := range in.partial {
		in.remnants.keep(id, p)
	}
}
