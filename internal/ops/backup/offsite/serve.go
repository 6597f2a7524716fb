package offsite

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/snapshot"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const verbPrefix = "follow/"

// Calls begins the paths that Handler serves. None of them changes any mail.
const Calls = transfer.Prefix + verbPrefix

// The verbs, with their requests and their answers.
const (
	askPair     = "pair"     // true -> its id
	askValidity = "validity" // true -> the pair's first UIDVALIDITY
	askNext     = "next"     // nextRequest -> nextAnswer, and a file for each part of a base
	askStock    = "stock"    // segment.Location -> stockAnswer
	askBodies   = "bodies"   // bodiesRequest -> files of records, and the ids that it uses but lacks
	askReserve  = "reserve"  // idList -> nothing
	tellCopied  = "copied"   // copiedReport -> nothing
	tellRetire  = "retired"  // true -> nothing
)

type nextRequest struct {
	Since    [2]snapshot.Cursor // by side
	Accounts [2]string          // stamps
}

type nextAnswer struct {
	Side     mailbox.Side
	Pair     uint64
	Validity uint32
	Label    string
	Cursor   snapshot.Cursor
	Changes  []snapshot.Part // if there are none, a base follows
	Lone     bool            // it is in no fleet, so it should have an account file
	Missing  int             // accounts whose lines have gone from that
	Stamp    string
	Accounts map[string][]byte // unless the caller has the stamp
}

type copiedReport struct {
	Ago     time.Duration
	Trouble node.CopyTrouble
}

type sentPart struct {
	Part snapshot.Part
	Keys meta.Span
}

type bodiesRequest struct {
	IDs idList
	Gap time.Duration // the least time for each
}

type stockAnswer struct {
	IDs  idList
	Next segment.Location
}

// An idList is ids end to end, which gob passes much faster than arrays.
type idList []byte

func listOf(ids []mailbox.ContentID) (l idList) {
	for _, id := range ids {
		l = append(l, id[:]...)
	}
	return l
}

func (l idList) ids() (ids []mailbox.ContentID) {
	for size := len(mailbox.ContentID{}); len(l) >= size; l = l[size:] {
		ids = append(ids, mailbox.ContentID(l))
	}
	return ids
}

// Handler lets Follow copy a node, and its account files. It asks for their paths each time, as a link may be replaced.
// missing counts the accounts that have lost their lines there.
func Handler(n *node.Node, paths func() AccountPaths, missing func() int) http.Handler {
	m := new(transfer.Mux)
	handle(m, n, askNext, func(ctx context.Context, f node.Feed, r nextRequest, w *transfer.Writer) (err error) {
		f.Begun()
		d, accounts := n.Disk(), paths()
		a := nextAnswer{Side: d.Side, Lone: len(accounts) > 0}
		if a.Changes, a.Cursor, err = f.Changes(ctx, r.Since[d.Side]); err != nil {
			return err
		}
		d = n.Disk() // which is now known to be sound
		a.Pair, a.Validity, a.Label, a.Stamp = d.Pair, d.Base, f.Label(), accounts.stamp()
		if a.Stamp != r.Accounts[d.Side] {
			if a.Accounts, a.Stamp, err = accounts.readTogether(); err != nil {
				return err
			}
		}
		a.Missing = missing()
		if err := w.Record(a); err != nil || len(a.Changes) > 0 {
			return err
		}
		return f.Base(ctx, func(p snapshot.Part, keys meta.Span) error { return writeItem(w, encode(sentPart{p, keys})) })
	})
	handle(m, n, askPair, servePair)
	handle(m, n, askValidity, func(ctx context.Context, f node.Feed, _ bool, w *transfer.Writer) error {
		if _, err := f.Pair(ctx); err != nil {
			return err
		}
		return w.Record(n.Disk().Base)
	})
	handle(m, n, askStock, serveStock)
	handle(m, n, askBodies, serveBodies)
	handle(m, n, askReserve, func(_ context.Context, f node.Feed, l idList, _ *transfer.Writer) error {
		ids := l.ids()
		f.Reserve(ids[:min(len(ids), mostReserved)], reserveFor)
		return nil
	})
	handle(m, n, tellCopied, func(_ context.Context, f node.Feed, r copiedReport, _ *transfer.Writer) error {
		return f.Copied(new(time.Now().Add(-max(0, r.Ago))), r.Trouble)
	})
	handle(m, n, tellRetire, func(_ context.Context, f node.Feed, _ bool, _ *transfer.Writer) error {
		return f.Copied(nil, node.CopyTrouble{})
	})
	return backup.Impatient(m)
}

func handle[R any](m *transfer.Mux, n *node.Node, verb string, serve func(context.Context, node.Feed, R, *transfer.Writer) error) {
	m.Handle(verbPrefix+verb, func(ctx context.Context, r transfer.Reader, w *transfer.Writer) error {
		var request R
		if err := r.Read(&request, nil); err != nil {
			return err
		}
		if verb != tellRetire {
			access.Routine(ctx, "follow")
		}
		return n.Feed(func(f node.Feed) error { return serve(ctx, f, request, w) })
	})
}

const itemName = "item"

func writeItem(w *transfer.Writer, data []byte) error {
	return w.File(itemName, int64(len(data)), bytes.NewReader(data))
}

func servePair(ctx context.Context, f node.Feed, _ bool, w *transfer.Writer) error {
	pair, err := f.Pair(ctx)
	if err != nil {
		return err
	}
	return w.Record(pair)
}

func serveStock(ctx context.Context, f node.Feed, from segment.Location, w *transfer.Writer) error {
	const most = 1 << 18
	f.Begun()
	page, err := f.InDiskOrder(ctx, from, most)
	if err != nil {
		return err
	}
	var a stockAnswer
	for _, p := range page {
		a.IDs, a.Next = append(a.IDs, p.ID[:]...), segment.Location{Segment: p.At.Segment, Offset: p.At.Offset + 1}
	}
	return w.Record(a)
}

func serveBodies(ctx context.Context, f node.Feed, r bodiesRequest, w *transfer.Writer) error {
	sink := &recordWriter{ctx: ctx, to: w, gap: r.Gap, due: time.Now()}
	lacking, err := f.Records(ctx, r.IDs.ids(), sink)
	if err == nil {
		err = writeItem(w, sink.gathered)
	}
	if err != nil {
		return err
	}
	return w.Record(listOf(lacking))
}

// recordWriter sends records as they lie in a pack, many to a file.
type recordWriter struct {
	mu       sync.Mutex
	to       *transfer.Writer
	gathered []byte

	ctx context.Context
	gap time.Duration
	due time.Time
}

// Unhurried is false for a backlog, whose gap is next to nothing.
func (w *recordWriter) Unhurried() bool { return w.gap >= 100*time.Microsecond }

func (w *recordWriter) Small(record []byte) error {
	const enough = 256 << 10
	w.mu.Lock()
	defer w.mu.Unlock()
	w.gathered, w.due = appendFramed(w.gathered, record), w.due.Add(w.gap)
	if len(w.gathered) < enough {
		return nil
	}
	sleep.For(w.ctx, time.Until(w.due))
	defer func() { w.gathered = w.gathered[:0] }()
	return writeItem(w.to, w.gathered)
}

func (w *recordWriter) Large(record *io.SectionReader) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	length := binary.BigEndian.AppendUint32(nil, uint32(record.Size()))
	return w.to.File(itemName, lengthSize+record.Size(), io.MultiReader(bytes.NewReader(length), record))
}
