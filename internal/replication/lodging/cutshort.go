package lodging

import (
	"context"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/standin"
)

// A stream that a full keeper has cut short looks whole. If its machine is lost, witness and all, nothing else knows of the answers
// that it lacks. So the writer leaves a stream that is only a head, for which a keeper always has room. Its note says
// that, and how far the disk has got. If the machine's own folder has taken what was refused, it also says where. A reader that has taken that much lacks nothing.

// remainder is a stream in the writer's folder, and a length at which that had every answer which no other keeper had. It is zero if there is none.
type remainder struct {
	stream string
	length uint64
}

// remainder asks for the cover first, as the length only grows.
func (w *writer) remainder() remainder {
	for _, folder := range w.l.writers {
		if folder.local && w.l.isCovered() && !folder.isSkipped() {
			c := folder.current()
			return remainder{c.name, c.kept.Load()}
		}
	}
	return remainder{}
}

// remainders has the lengths of the streams that this run has taken whole from the peer's folder. They outlast the streams.
type remainders struct{ lengths sync.Map }

func (r *remainders) has(want remainder) bool {
	length, taken := r.lengths.Load(want.stream)
	return taken && want.length > 0 && length.(uint64) >= want.length
}

// noteTaken has the other readers look at their marks again.
func (r *reader) noteTaken(s *stream, f *finding) {
	if !r.overLink || f.reading.MayHaveRunTwice() {
		return
	}
	r.l.remainders.lengths.Store(s.Stream, s.Length)
	for _, other := range r.l.readers {
		if other != r {
			other.woken.ring()
		}
	}
}

// cutMark is that stream. Only confirm uses it.
type cutMark struct {
	name string
	era  protocol.Disk
	seq  uint64
	rest remainder
}

// markCut is tried again with each refusal.
func (w *writer) markCut(c *chain) {
	w.mu.Lock()
	used := w.used
	w.mu.Unlock()
	if w.local || !used {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, callPatience)
	defer cancel()
	d, m := w.l.store.Disk(), &w.cut
	n := note{seq: d.Position().Seq, highest: d.Highest, serial: c.serial, written: time.Now().Unix(), memos: noMemos, cut: true, rest: w.remainder()}
	b := standin.Batch{Stream: m.name, At: 1, Note: codec.Append(nil, &n)}
	if m.name != "" && d.Continues(&m.era) && (n.seq == m.seq && n.rest == m.rest && w.lastListing().cut || standin.Append(ctx, w.Keeper, b) == nil) {
		m.seq, m.rest = n.seq, n.rest
		return
	}
	b.Stream, b.At, b.Entries = newStreamName(d.Side)+standin.RefusedSuffix, 0, [][]byte{encodeHead(d)}
	w.mu.Lock()
	w.sent[b.Stream] = 1
	w.mu.Unlock()
	if standin.Append(ctx, w.Keeper, b) == nil {
		*m = cutMark{b.Stream, d, n.seq, n.rest}
		w.dropCutMarks(m.name)
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.sent, b.Stream)
}

// dropCutMarks leaves any that it can't drop in the listing, and so is called again.
func (w *writer) dropCutMarks(but string) {
	own, _ := w.look()
	for _, s := range own {
		if s.note.cut && s.Stream != but && w.dropOwn(&s) != nil {
			return
		}
	}
}
