package fulltext

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

var errDamaged = errors.New("it is damaged, or from another release")

// A reader is an open lexicon. It uses no byte before that has passed its checksum.
type reader struct {
	*lexicon
	file vfs.File
	seal seal
	turn backend.Turn
	cold bool // a read has waited for the disk

	buffer, listBuffer []byte
}

// read reads a range into a buffer, which it may replace.
func (r *reader) read(buffer *[]byte, start, end uint32) ([]byte, error) {
	*buffer = slices.Grow((*buffer)[:0], int(end-start))[:end-start]
	began := time.Now()
	r.turn.BeginIO()
	if n, err := r.file.ReadAt(*buffer, int64(start)); n < len(*buffer) {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	r.cold = r.cold || time.Since(began) > backend.SlowOpen
	return *buffer, r.turn.Work()
}

// check returns a piece without its checksum.
func (r *reader) check(sealed []byte, start uint32) ([]byte, error) {
	piece := sealed[:len(sealed)-sumSize]
	if r.seal.sum(piece, start) != binary.LittleEndian.Uint32(sealed[len(piece):]) {
		return nil, errDamaged
	}
	return piece, nil
}

func (r *reader) piece(buffer *[]byte, start, end uint32) ([]byte, error) {
	sealed, err := r.read(buffer, start, end)
	if err != nil {
		return nil, err
	}
	return r.check(sealed, start)
}

// readHead fills in the lexicon.
func (r *reader) readHead() error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	end := info.Size() - int64(binary.Size(r.trailer)+sumSize)
	if end < 0 || end >= 1<<31 {
		return errDamaged
	}
	piece, err := r.piece(&r.buffer, uint32(end), uint32(info.Size()))
	if err != nil {
		return err
	}
	if _, err := binary.Decode(piece, binary.LittleEndian, &r.trailer); err != nil {
		return err
	}
	piece, err = r.piece(&r.buffer, r.Head, uint32(end))
	if err != nil {
		return err
	}
	r.keys, r.opaque, r.starts = make([]key, r.Docs), make([]doc, r.Opaque), make([]uint32, 2*r.blocks()+1)
	for d := range r.keys {
		piece = piece[copy(r.keys[d][:], piece):]
	}
	rest := bytes.NewReader(piece)
	return errors.Join(binary.Read(rest, binary.LittleEndian, r.opaque), binary.Read(rest, binary.LittleEndian, r.starts))
}

// find returns the docs that may have all of the needles in some scopes.
func (r *reader) find(scopes []message.Scope, needles [][]byte) (found *roaring.Bitmap, _ error) {
	for _, needle := range needles {
		blocks, err := r.guided(r.blocksOf(scopes...), needle)
		if err != nil {
			return nil, err
		}
		// It costs about as much to search one message as so many blocks.
		const blocksForMessage = 64
		if found != nil && len(blocks) > blocksForMessage*int(found.GetCardinality()) {
			continue
		}
		having, err := r.having(blocks, needle)
		if err != nil {
			return nil, err
		}
		if found != nil {
			having.And(found)
		}
		found = having
		if found.IsEmpty() {
			break
		}
	}
	for _, d := range r.opaque {
		found.Add(uint32(d))
	}
	return found, nil
}

func (v *lexicon) blocksOf(scopes ...message.Scope) []int {
	blocks := make([]int, 0, v.blocks())
	for _, scope := range scopes {
		for n := v.FirstBlock[scope]; n < v.FirstBlock[scope+1]; n++ {
			blocks = append(blocks, int(n))
		}
	}
	return blocks
}

// guided returns those of the blocks that may have a needle.
func (r *reader) guided(blocks []int, needle []byte) ([]int, error) {
	if len(blocks) <= fewBlocks {
		return blocks, nil
	}
	guide, rowSize := r.starts[2*r.blocks()], uint32(bitmapSize(r.blocks())+sumSize)
	for gram := range gramsOf(needle) {
		start := guide + uint32(gram)*rowSize
		row, err := r.piece(&r.buffer, start, start+rowSize)
		if err != nil {
			return nil, err
		}
		blocks = slices.DeleteFunc(blocks, func(n int) bool { return !hasBit(row, n) })
		if len(blocks) <= 2 { // another row would cost as much as it could save
			break
		}
	}
	return blocks, nil
}

// having returns the docs with a word, in one of the blocks, that has the needle.
func (r *reader) having(blocks []int, needle []byte) (*roaring.Bitmap, error) {
	docs := make([]uint64, len(r.keys)/64+1)
	err := r.eachBlock(blocks, func(n int, words []byte) error {
		at := bytes.Index(words, needle)
		if at < 0 {
			return nil
		}
		lists, err := r.listsOf(n)
		var list []byte
		for err == nil && at >= 0 {
			for range bytes.Count(words[:at+1], []byte(edge)) {
				list, lists = cutList(lists)
			}
			for d := range docsIn(list, len(r.keys)) {
				docs[d/64] |= 1 << (d % 64)
			}
			words = words[at+1:]
			words = words[bytes.Index(words, []byte(edge)):]
			at = bytes.Index(words, needle)
		}
		return err
	})
	return roaring.FromDense(docs, true), err
}

func (r *reader) listsOf(block int) ([]byte, error) {
	return r.piece(&r.listBuffer, r.starts[r.blocks()+block], r.starts[r.blocks()+block+1])
}

// eachBlock visits some blocks, which ascend. Neighbours share a read.
func (r *reader) eachBlock(blocks []int, visit func(n int, words []byte) error) error {
	runs, prefetched := runsOf(blocks), false
	extent := func(run []int) (start, end uint32) { return r.starts[run[0]], r.starts[run[len(run)-1]+1] }
	for i, run := range runs {
		if r.cold && !prefetched {
			for _, later := range runs[i:] {
				start, end := extent(later)
				_ = r.file.Prefetch(int64(start), int64(end-start)) // only a hint
			}
			prefetched = true
		}
		start, end := extent(run)
		all, err := r.read(&r.buffer, start, end)
		if err != nil {
			return err
		}
		for _, n := range run {
			words, err := r.check(all[r.starts[n]-start:r.starts[n+1]-start], r.starts[n])
			if err == nil {
				err = visit(n, words)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func runsOf(blocks []int) (runs [][]int) {
	const near, longest = 2, 32
	for len(blocks) > 0 {
		n := 1
		for n < len(blocks) && blocks[n]-blocks[n-1] <= near && blocks[n]-blocks[0] < longest {
			n++
		}
		runs, blocks = append(runs, blocks[:n]), blocks[n:]
	}
	return runs
}

// eachWord visits all of the lexicon's words, with their lists.
func (r *reader) eachWord(visit func(scope message.Scope, word, list []byte)) error {
	for scope := range message.Scope(message.Scopes) {
		err := r.eachBlock(r.blocksOf(scope), func(n int, words []byte) error {
			lists, err := r.listsOf(n)
			if err != nil {
				return err
			}
			var list []byte
			for word := range bytes.SplitSeq(words[1:len(words)-1], []byte(edge)) {
				list, lists = cutList(lists)
				visit(scope, word, list)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
