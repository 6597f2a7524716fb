package bodysync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/memory"
)

// A listing needs a kilobyte or two of each message. Those cross on the urgent track, and are kept only in memory.
const (
	maxHeader     = 32 << 10 // a longer one is not sent: whoever needs it fetches the body
	headerChunk   = 4 << 10  // is read at a time
	maxHeaderIDs  = 128      // in one request
	headersAtOnce = 4096     // that a side has asked for, and not got
	readsAtOnce   = 32       // requests being read from the disk, each with a file open
	leastListing  = 8        // of those, a request counts for at least so many

	headerMemory   = 32 << 20 // for those that are kept
	headerOverhead = 128      // of each
)

// listings is the requests for headers, ours and the peer's.
type listings struct {
	room  *semaphore.Weighted // for ours
	reads chan struct{}       // of the peer's

	mu      sync.Mutex
	last    int64
	waiting map[int64]*listing
	serving int64

	// A folder's readers all list the same messages, again and again, for as long as the bodies take to cross.
	kept      map[mailbox.ContentID]*header
	keptBytes int
}

// header is one that has been asked for.
type header struct {
	text []byte
	done chan struct{} // its listing's
}

// listing is one of our requests. The peer answers each id in turn, in any number of frames.
type listing struct {
	due    []mailbox.ContentID
	into   []*header
	weight int64
	done   chan struct{}
}

// weightOf returns how much of headersAtOnce a request takes. Most are short, and their number bounds the folders that
// can be listed in a round trip.
func weightOf(ids int) int64 { return int64(max(ids, leastListing)) }

// Headers returns the header of each body as the peer has it, with the blank line that ends it.
// It is empty if it is very long, or the peer can't read it. That says nothing certain about the body.
// fetched leaves out those that were in memory, or on their way already.
func (f *Carrier) Headers(ctx context.Context, ids []mailbox.ContentID) (_ [][]byte, fetched int, _ error) {
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.ctx, cancel)()
	ordered := make([]*header, 0, len(ids))
	for some := range slices.Chunk(ids, maxHeaderIDs) { // the peer reads these side by side
		weight := weightOf(len(some))
		if err := f.listings.room.Acquire(waiting, weight); err != nil { // the answer frees it, even if we have stopped waiting
			return nil, 0, cmp.Or(ctx.Err(), f.link.Err(), err)
		}
		headers, n := f.orderHeaders(some, weight)
		ordered, fetched = append(ordered, headers...), fetched+n
	}
	texts := make([][]byte, len(ids))
	for i, h := range ordered {
		select {
		case <-h.done:
			texts[i] = h.text
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		case <-f.link.Done():
			return nil, 0, f.link.Err()
		}
	}
	return texts, fetched, nil
}

// orderHeaders asks for those that nobody has asked for yet, and counts them. It takes over the room that the caller has got.
func (f *Carrier) orderHeaders(ids []mailbox.ContentID, weight int64) (_ []*header, asked int) {
	all, l := &f.listings, &listing{weight: weight, done: make(chan struct{})}
	all.mu.Lock()
	defer all.mu.Unlock()
	headers := make([]*header, len(ids))
	for i, id := range ids {
		if all.kept[id] == nil {
			all.kept[id] = &header{done: l.done}
			l.due, l.into = append(l.due, id), append(l.into, all.kept[id])
		}
		headers[i] = all.kept[id]
	}
	if len(l.due) == 0 {
		all.room.Release(l.weight)
		return headers, 0
	}
	all.last++
	all.waiting[all.last] = l
	f.tell(frame{kind: kindWantHeaders, count: all.last, ids: l.due})
	return headers, len(l.due)
}

func (f *Carrier) takeHeaders(fr frame) (err error) {
	if fr.data, err = headerUnpacker().DecodeAll(fr.data, nil); err != nil || !fr.lengthsAddUp() {
		return errBadFrame
	}
	all := &f.listings
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.waiting[fr.count]
	if l == nil || len(fr.ids) > len(l.due) {
		return errBadFrame
	}
	for _, piece := range fr.pieces() {
		all.fill(l.due[0], l.into[0], piece.Bytes)
		l.due, l.into = l.due[1:], l.into[1:]
	}
	if len(l.due) == 0 {
		delete(all.waiting, fr.count)
		close(l.done)
		all.room.Release(l.weight)
	}
	return nil
}

// fill needs l.mu. It makes room at random, as a folder that is a little too large would find none of the oldest.
func (l *listings) fill(id mailbox.ContentID, h *header, text []byte) {
	if h.text = bytes.Clone(text); l.kept[id] != h {
		return
	}
	if l.keptBytes += h.size(); len(text) == 0 { // the peer may be able to read it next time
		l.drop(id)
	}
	for other := range l.kept {
		if l.keptBytes <= memory.Fit(headerMemory) {
			break
		}
		l.drop(other)
	}
}

// size is 0 until it has come.
func (h *header) size() int { return len(h.text) + min(len(h.text), 1)*headerOverhead }

// drop needs l.mu.
func (l *listings) drop(id mailbox.ContentID) {
	if h := l.kept[id]; h != nil {
		l.keptBytes -= h.size()
		delete(l.kept, id)
	}
}

// forget is for bodies that have come.
func (l *listings) forget(landed []*flight) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, fl := range landed {
		l.drop(fl.id)
	}
}

func (s *sender) wantHeaders(fr frame) error {
	if s.listings.serve(weightOf(len(fr.ids))) > headersAtOnce || len(fr.ids) > maxHeaderIDs {
		return errors.New("the peer asked for too many headers at once")
	}
	s.tasks.Go(func() { s.sendHeaders(fr.count, fr.ids) })
	return nil
}

func (l *listings) serve(more int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serving += more
	return l.serving
}

// sendHeaders ignores errors in sending, which mean that the link has ended.
func (s *sender) sendHeaders(number int64, ids []mailbox.ContentID) {
	headers := make([]body.Loaded, len(ids))
	for i, id := range ids {
		headers[i].ID = id
	}
	defer s.serve()()
	s.listings.reads <- struct{}{}
	s.bodies.Skim(ids, func(i int, message io.ReaderAt) bool {
		headers[i].Bytes = readHeader(message)
		return s.ctx.Err() == nil
	})
	<-s.listings.reads
	o := s.begin(s.outlets[urgent], shortRequest)
	stream := s.link.Urgent // one for them all, which keeps them in order
	if s.crowded() {
		stream = s.link.Emptiest()
	}
	for len(headers) > 0 {
		n := fitting(headers, min(wholePieces*s.link.PieceSize(), partSize))
		some, rest := frame{kind: kindHeaders, count: number}.with(headers[:n]), headers[n:]
		packed := headerPacker().EncodeAll(slices.Concat(some[1:]...), nil)
		pass, err := s.link.Admit(o.Place, len(some[0])+len(packed))
		if err != nil {
			return
		}
		if headers = rest; len(rest) == 0 {
			s.listings.serve(-weightOf(len(ids))) // before the peer can ask again
		}
		pass.Send(stream, some[0], packed)
	}
}

// A folder's headers are much alike, so together they shrink to a fraction. These options can't be refused.
var (
	headerPacker = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(partSize))
		return e
	})
	headerUnpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(2*partSize))
		return d
	})
)

// readHeader returns a message up to the end of its first empty line, or all of one that has none.
func readHeader(message io.ReaderAt) []byte {
	text := make([]byte, 0, headerChunk)
	for line := 0; len(text) < maxHeader; {
		text = slices.Grow(text, headerChunk)
		n, err := message.ReadAt(text[len(text):][:headerChunk], int64(len(text)))
		text = text[:len(text)+n]
		for {
			end := line + bytes.IndexByte(text[line:], '\n') + 1
			if end == line {
				break
			}
			if blank := string(text[line:end]); blank == "\n" || blank == "\r\n" {
				return text[:end]
			}
			line = end
		}
		if err == io.EOF {
			return text
		} else if err != nil {
			return nil
		}
	}
	return nil
}
