package ledger

import (
	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A side that is alone brings each folder up to date when that is opened. The log of an outage
// has no bound, so it is read once for all folders, and each then reads only its own lines.

// bearings has the lines that bear on each folder's view, of those above after and up to through. It is not stored.
type bearings struct {
	after, through uint64
	lines          map[mailbox.FolderID]*roaring64.Bitmap
}

const (
	shortLog  = 1024 // so many lines are read again for each folder
	nearLines = 64   // and so many are cheaper to read than to seek past
)

// Bearing returns the messages of the lines above after that may bear on a folder's view, and those lines that are ranges.
// A message that left another folder may be there too, by a verdict that knew nothing of that.
func (l *Ledger) Bearing(f mailbox.FolderID, after uint64) (ids []mailbox.ID, ranges []Change) {
	add := func(ch *Change) {
		if ch.Range != nil {
			ranges = append(ranges, *ch)
		} else {
			ids = append(ids, ch.Message)
		}
	}
	after = min(max(after, l.Covered), l.Seq)
	if l.Seq-after <= shortLog {
		l.Lines(after, func(ch *Change) bool {
			if ch.To == f || ch.leaves() {
				add(ch)
			}
			return true
		})
		return ids, ranges
	}
	lines := l.bearingsAbove(after).lines[f]
	if lines == nil {
		return nil, nil
	}
	due := lines.Iterator()
	for due.AdvanceIfNeeded(after + 1); due.HasNext(); {
		l.Lines(due.Next()-1, func(ch *Change) bool {
			if lines.Contains(ch.Seq) {
				add(ch)
			}
			due.AdvanceIfNeeded(ch.Seq + 1)
			return due.HasNext() && due.PeekNext()-ch.Seq <= nearLines
		})
	}
	return ids, ranges
}

func (ch *Change) leaves() bool { return ch.From != 0 && ch.From != ch.To }

func (l *Ledger) bearingsAbove(after uint64) *bearings {
	if l.bearings != nil && after < l.bearings.after { // so that it starts again only once
		l.bearings, after = nil, l.Covered
	}
	if l.bearings == nil {
		l.bearings = &bearings{after, after, map[mailbox.FolderID]*roaring64.Bitmap{}}
	}
	b := l.bearings
	l.Lines(b.through, func(ch *Change) bool {
		b.add(ch.To, ch.Seq)
		if !ch.leaves() {
			return true
		}
		if m := l.Message(ch.Message); m != nil {
			for _, place := range m.Places {
				b.add(place.Folder, ch.Seq)
			}
		}
		return true
	})
	b.through = l.Seq
	return b
}

func (b *bearings) add(f mailbox.FolderID, line uint64) {
	if b.lines[f] == nil {
		b.lines[f] = roaring64.New()
	}
	b.lines[f].Add(line)
}
