package lodging

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/standin"
)

// A stream that a full keeper has cut short looks whole. If its machine is lost, witness and all, nothing else knows of the answers
// that it lacks. So the writer leaves a stream that is only a head, for which a keeper always has room. Its note says
// that, and how far the disk has got.

// cutMark is that stream. Only confirm uses it.
type cutMark struct {
	name string
	era  protocol.Disk
	seq  uint64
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
	n := note{seq: d.Position().Seq, highest: d.Highest, serial: c.serial, written: time.Now().Unix(), memos: noMemos, cut: true}
	b := standin.Batch{Stream: m.name, At: 1, Note: codec.Append(nil, &n)}
	if m.name != "" && d.Continues(&m.era) && (n.seq == m.seq && w.lastListing().cut || standin.Append(ctx, w.Keeper, b) == nil) {
		m.seq = n.seq
		return
	}
	b.Stream, b.At, b.Entries = newStreamName(d.Side)+standin.RefusedSuffix, 0, [][]byte{encodeHead(d)}
	w.mu.Lock()
	w.sent[b.Stream] = 1
	w.mu.Unlock()
	if standin.Append(ctx, w.Keeper, b) == nil {
		*m = cutMark{b.Stream, d, n.seq}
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
