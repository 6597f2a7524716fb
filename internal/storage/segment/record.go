package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// A record is one body, in the form that it has both on disk and on the link:
//
//	header  content id (32), size of the body (4), checksum (4)
//	blocks  each: checksum (4), method (1), length of the payload (3), payload
//
// Numbers are little-endian. A block's checksum covers its position in the body and
// all that follows the checksum. The first block is short, as it is often all that is read.
const (
	HeaderSize = sha256.Size + 8
	// MaxSize is the size of the largest body.
	MaxSize = 1 << 31
	// MaxLength is the length of the longest record.
	MaxLength = MaxSize + MaxSize/1024

	frameSize      = 8
	firstBlockSize = 8 << 10
	blockSize      = 64 << 10
)

const (
	methodNone = iota
	methodPacked
)

// ErrDamaged means that a record's bytes are not those that were written.
var ErrDamaged = errors.New("the message's stored copy is damaged")

// ErrUnreadable is the ErrDamaged of a record whose bytes could not be had at all.
var ErrUnreadable = fmt.Errorf("%w, or can't be read", ErrDamaged)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// blockStart returns where in the body block i begins.
func blockStart(i int) int64 {
	if i == 0 {
		return 0
	}
	return firstBlockSize + int64(i-1)*blockSize
}

// blockAt returns the block that holds the byte at offset.
func blockAt(offset int64) int {
	return int((offset + blockSize - firstBlockSize) / blockSize)
}

func blockChecksum(i int, block []byte) uint32 {
	return crc32.Update(uint32(i)+1, castagnoli, block[4:])
}

func seal(i int, block []byte) { binary.LittleEndian.PutUint32(block, blockChecksum(i, block)) }

// Header returns the first bytes of a body's record.
func Header(id mailbox.ContentID, size int64) []byte {
	header := append(make([]byte, 0, HeaderSize), id[:]...)
	header = binary.LittleEndian.AppendUint32(header, uint32(size))
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
}

// isHeaderOf reports whether a record begins with a sound header for this body.
func isHeaderOf(id mailbox.ContentID, record []byte) bool {
	const summed = HeaderSize - crc32.Size
	return mailbox.ContentID(record) == id && binary.LittleEndian.Uint32(record[summed:]) == crc32.Checksum(record[:summed], castagnoli)
}

// BodySize returns the size that a record's header gives.
func BodySize(record []byte) int64 { return int64(binary.LittleEndian.Uint32(record[sha256.Size:])) }

// encoder is what encoding one body needs besides a packer, which a slow sender must not hold.
type encoder struct {
	hash  hash.Hash
	plain [blockSize]byte
}

// Codec encodes and decodes records. It recycles the memory that this takes, and is safe for concurrent use.
type Codec struct {
	encoders, packers sync.Pool
	// first is all that a quiet server needs, where packers would come to hold one for each CPU.
	// A busy one prefers those, as first would keep moving between the CPUs' caches.
	firstBusy atomic.Bool
	first     packer
}

// NewCodec returns a codec that touches no memory until it is used.
func NewCodec() *Codec {
	c := &Codec{}
	c.encoders.New = func() any { return &encoder{hash: sha256.New()} }
	return c
}

func (c *Codec) takePacker() *packer {
	if p, ok := c.packers.Get().(*packer); ok {
		return p
	}
	if !c.firstBusy.Swap(true) {
		return &c.first
	}
	return new(packer)
}

func (c *Codec) returnPacker(p *packer) {
	if p == &c.first {
		c.firstBusy.Store(false)
	} else {
		c.packers.Put(p)
	}
}

// Encode reads a body to its end and writes its blocks to w. They make a record once Header is put before them.
func (c *Codec) Encode(w io.Writer, r io.Reader) (id mailbox.ContentID, size int64, err error) {
	e := c.encoders.Get().(*encoder)
	defer c.encoders.Put(e)
	e.hash.Reset()
	for i, last := 0, false; !last; i++ {
		var plain []byte
		plain, err = fill(e.plain[:blockStart(i+1)-blockStart(i)], r)
		if last = err == io.EOF; err != nil && !last {
			return id, 0, err
		}
		if size += int64(len(plain)); size > MaxSize {
			return id, 0, fmt.Errorf("the message is larger than %d bytes", int64(MaxSize))
		}
		if len(plain) == 0 {
			break
		}
		e.hash.Write(plain)
		block := c.encodeBlock(i, plain)
		_, err = w.Write(block)
		bufferpool.Put(block)
		if err != nil {
			return id, 0, err
		}
	}
	return mailbox.ContentID(e.hash.Sum(e.plain[:0])), size, nil
}

// fill is io.ReadFull, except that r's own io.ErrUnexpectedEOF (a sender
// that hung up) can't be mistaken for the end of a short body.
func fill(buf []byte, r io.Reader) ([]byte, error) {
	for n := 0; n < len(buf); {
		more, err := r.Read(buf[n:])
		if n += more; err != nil {
			return buf[:n], err
		}
	}
	return buf, nil
}

// encodeBlock returns a buffer from the pool.
func (c *Codec) encodeBlock(i int, plain []byte) []byte {
	p := c.takePacker()
	block, method := p.pack(bufferpool.Get(frameSize + len(plain) + slack)[:frameSize], plain), uint32(methodPacked)
	c.returnPacker(p)
	if len(block)-frameSize >= len(plain) {
		block, method = append(block[:frameSize], plain...), methodNone
	}
	binary.LittleEndian.PutUint32(block[4:], uint32(len(block)-frameSize)<<8|method)
	seal(i, block)
	return block
}

// blockLength returns the length, frame included, that the block at the start of b claims.
func blockLength(b []byte) int {
	return frameSize + int(binary.LittleEndian.Uint32(b[4:])>>8)
}

// decodeBlock fills plain, whose length is known from the body's size, from a block whose checksum is right.
func (c *Codec) decodeBlock(plain, block []byte) error {
	payload := block[frameSize:]
	switch block[4] {
	case methodNone:
		if len(payload) == len(plain) {
			copy(plain, payload)
			return nil
		}
	case methodPacked:
		p := c.takePacker()
		defer c.returnPacker(p)
		return p.unpack(plain, payload)
	}
	return ErrDamaged
}
