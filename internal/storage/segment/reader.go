package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// Reader decodes one record, a block at a time. It never returns bytes that fail their checksum.
type Reader struct {
	codec  *Codec
	id     mailbox.ContentID
	size   int64
	length int64
	record []byte      // the whole record if it is in memory; otherwise
	file   io.ReaderAt // it is read from here

	mu       sync.Mutex
	starts   []int64 // where the blocks seen so far, and the next one, begin in the record
	stored   []byte  // the last read from file
	storedAt int64
	plain    []byte // block number cached, decoded
	cached   int
	few      [2]int64 // is room for a small body's starts
}

// NewReader reads the record of body id that fills the first length bytes of file.
func (c *Codec) NewReader(id mailbox.ContentID, file io.ReaderAt, length int64) (*Reader, error) {
	return (&Reader{codec: c, id: id, length: length, file: file}).start()
}

// Parse reads a record in memory.
func (c *Codec) Parse(id mailbox.ContentID, record []byte) (*Reader, error) {
	return (&Reader{codec: c, id: id, length: int64(len(record)), record: record}).start()
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// Test is Parse for a caller that only applies a test, which must not keep the reader. It makes no garbage.
func (c *Codec) Test(id mailbox.ContentID, record []byte, test func(*Reader) error) error {
	r := readers.Get().(*Reader)
	r.codec, r.id, r.length, r.record = c, id, int64(len(record)), record
	_, err := r.start()
	if err == nil {
		err = test(r)
	}
	r.Release()
	*r = Reader{}
	readers.Put(r)
	return err
}

func (r *Reader) start() (*Reader, error) {
	// The first block comes along, which saves a trip to the disk.
	header, err := r.read(0, max(HeaderSize, min(HeaderSize+frameSize+firstBlockSize, r.length)))
	if err != nil {
		return nil, err
	}
	if !isHeaderOf(r.id, header) {
		return nil, ErrDamaged
	}
	r.size, r.starts, r.cached = BodySize(header), append(r.few[:0], HeaderSize), -1
	return r, nil
}

// Size returns the size of the body.
func (r *Reader) Size() int64 { return r.size }

// Release gives back the reader's buffers.
func (r *Reader) Release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	bufferpool.Put(r.stored)
	bufferpool.Put(r.plain)
	r.stored, r.plain, r.cached = nil, nil, -1
}

// read returns a part of the record, which is valid until the next read.
func (r *Reader) read(offset, n int64) ([]byte, error) {
	if offset+n > r.length {
		return nil, ErrDamaged
	}
	if r.file == nil {
		return r.record[offset : offset+n], nil
	}
	if offset < r.storedAt || offset+n > r.storedAt+int64(len(r.stored)) {
		r.stored, r.storedAt = bufferpool.Grow(r.stored[:0], int(n))[:n], offset
		if err := ReadFull(r.file, r.stored, offset); err != nil {
			r.stored = r.stored[:0]
			return nil, err
		}
	}
	return r.stored[offset-r.storedAt:][:n], nil
}

// ReadFull fills p from a segment. Whatever stops it, the record there counts as damaged.
func ReadFull(file io.ReaderAt, p []byte, offset int64) error {
	if n, err := file.ReadAt(p, offset); n < len(p) {
		return unreadable(err)
	}
	return nil
}

// unreadable does not wrap err, as an EOF in a segment is not the end of a body.
func unreadable(err error) error {
	if errors.Is(err, ErrAway) {
		return ErrAway
	}
	return fmt.Errorf("%w: %v", ErrUnreadable, err)
}

func (r *Reader) plainSize(i int) int64 { return min(blockStart(i+1), r.size) - blockStart(i) }

// block returns block i as stored, with its checksum checked.
func (r *Reader) block(i int) ([]byte, error) {
	// Damage to a frame that is skipped here leads to a place where block i's checksum fails.
	for len(r.starts) <= i {
		start := r.starts[len(r.starts)-1]
		frame, err := r.read(start, frameSize)
		if err != nil {
			return nil, err
		}
		r.starts = append(r.starts, start+int64(blockLength(frame)))
	}
	start := r.starts[i]
	block, err := r.read(start, max(frameSize, min(frameSize+r.plainSize(i), r.length-start)))
	if err != nil {
		return nil, err
	}
	n := blockLength(block)
	if n > len(block) || binary.LittleEndian.Uint32(block) != blockChecksum(i, block[:n]) {
		return nil, ErrDamaged
	}
	if len(r.starts) == i+1 {
		r.starts = append(r.starts, start+int64(n))
	}
	return block[:n], nil
}

// decode puts block i in r.plain.
func (r *Reader) decode(i int) error {
	if r.cached == i {
		return nil
	}
	r.cached = -1
	block, err := r.block(i)
	if err != nil {
		return err
	}
	n := int(r.plainSize(i))
	r.plain = bufferpool.Grow(r.plain[:0], n)[:n]
	if err := r.codec.decodeBlock(r.plain, block); err != nil {
		return err
	}
	r.cached = i
	return nil
}

// ReadAt reads from the body.
func (r *Reader) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, errors.New("segment: negative offset")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for n < len(p) {
		at := offset + int64(n)
		if at >= r.size {
			return n, io.EOF
		}
		i := blockAt(at)
		if err := r.decode(i); err != nil {
			return n, err
		}
		n += copy(p[n:], r.plain[at-blockStart(i):])
	}
	return n, nil
}

// Check tests every checksum, which finds what a disk can do to a record.
func (r *Reader) Check() error {
	return r.each(func(i int) error {
		_, err := r.block(i)
		return err
	})
}

// Verify decodes the body and compares it with its content id, which finds anything at all.
func (r *Reader) Verify() error {
	hash := sha256.New()
	err := r.each(func(i int) error {
		err := r.decode(i)
		hash.Write(r.plain)
		return err
	})
	if err == nil && mailbox.ContentID(hash.Sum(nil)) != r.id {
		return ErrDamaged
	}
	return err
}

// each visits the blocks in order, and checks that nothing follows them.
func (r *Reader) each(visit func(i int) error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := 0
	for ; blockStart(i) < r.size; i++ {
		if err := visit(i); err != nil {
			return err
		}
	}
	if r.starts[i] != r.length {
		return ErrDamaged
	}
	return nil
}
