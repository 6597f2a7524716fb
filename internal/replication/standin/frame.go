package standin

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
)

// A stream's file is a row of frames, one for each batch. A frame is a header, and then the note and the entries,
// each behind its length. A header with nothing behind it marks the end, and the next frame is written over it.
type header struct {
	offset int64 // its own, so that a copy of it elsewhere is nothing
	// synced is how much of the file was durable when this was written. What is bad below that is damage, and not a torn write.
	synced int64
	first  uint64 // the index of its first entry
	size   uint32 // of the payload
	sum    uint32 // likewise
}

const (
	magic      = "twinsi\x00\x01"
	headerSize = len(magic) + 3*8 + 3*4
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	little     = binary.LittleEndian
)

func (h header) end() int64 { return h.offset + int64(headerSize) + int64(h.size) }

func (h header) put(to []byte) {
	b := append(to[:0], magic...)
	b = little.AppendUint64(little.AppendUint64(little.AppendUint64(b, uint64(h.offset)), uint64(h.synced)), h.first)
	b = little.AppendUint32(little.AppendUint32(b, h.size), h.sum)
	little.PutUint32(to[len(b):], crc32.Checksum(b, castagnoli))
}

func parseHeader(b []byte, offset int64) (h header, ok bool) {
	if len(b) < headerSize || string(b[:len(magic)]) != magic ||
		crc32.Checksum(b[:headerSize-4], castagnoli) != little.Uint32(b[headerSize-4:]) {
		return h, false
	}
	b = b[len(magic):]
	h = header{int64(little.Uint64(b)), int64(little.Uint64(b[8:])), little.Uint64(b[16:]), little.Uint32(b[24:]), little.Uint32(b[28:])}
	return h, h.offset == offset && h.size <= maxPayload
}

// appendParts is the payload of a frame, and of a batch on the network.
func appendParts(buf, note []byte, entries [][]byte) []byte {
	buf = append(binary.AppendUvarint(buf, uint64(len(note))), note...)
	for _, e := range entries {
		buf = append(binary.AppendUvarint(buf, uint64(len(e))), e...)
	}
	return buf
}

// parseParts returns parts of the payload itself.
func parseParts(payload []byte) (note []byte, entries [][]byte, ok bool) {
	for len(payload) > 0 {
		size, n := binary.Uvarint(payload)
		if n <= 0 || size > uint64(len(payload)-n) || len(entries) > MaxEntries {
			return nil, nil, false
		}
		entries, payload = append(entries, payload[n:n+int(size)]), payload[n+int(size):]
	}
	if len(entries) == 0 {
		return nil, nil, false
	}
	return entries[0], entries[1:], true
}

// makeFrame fills in the header's size and sum.
func makeFrame(buf []byte, h header, note []byte, entries [][]byte) []byte {
	buf = appendParts(append(buf[:0], make([]byte, headerSize)...), note, entries)
	h.size, h.sum = uint32(len(buf)-headerSize), crc32.Checksum(buf[headerSize:], castagnoli)
	h.put(buf)
	return buf
}

type frame struct {
	header
	note    []byte
	entries [][]byte
}

// A scanner finds the sound frames in part of a file, whatever lies between them.
type scanner struct {
	file      io.ReaderAt
	at, limit int64
	buf       []byte
	ahead     []byte // the bytes from at
	err       error
}

const scanStep = 256 << 10

// peek returns at least n bytes, unless the file ends first.
func (s *scanner) peek(n int) []byte {
	if have := len(s.ahead); have < n && s.at+int64(have) < s.limit && s.err == nil {
		want := int(min(int64(max(n, scanStep)), s.limit-s.at))
		s.buf = slices.Grow(append(s.buf[:0], s.ahead...), want-have)[:want]
		got, err := s.file.ReadAt(s.buf[have:], s.at+int64(have))
		s.ahead = s.buf[:have+got]
		if err == io.EOF {
			s.limit = s.at + int64(len(s.ahead))
		} else {
			s.err = err
		}
	}
	return s.ahead
}

func (s *scanner) skip(n int) { s.at, s.ahead = s.at+int64(n), s.ahead[n:] }

// next returns a frame that lasts until the next call, or an end mark.
func (s *scanner) next() (f frame, ok bool) {
	for len(s.peek(headerSize)) >= headerSize {
		if f, ok = s.here(); ok {
			s.skip(headerSize + int(f.size))
			return f, true
		}
		found := bytes.Index(s.ahead[1:], []byte(magic))
		if found < 0 {
			found = len(s.ahead) - len(magic)
		}
		s.skip(1 + found)
	}
	return f, false
}

func (s *scanner) here() (f frame, ok bool) {
	if f.header, ok = parseHeader(s.ahead, s.at); !ok || f.size == 0 {
		return f, ok
	}
	size := headerSize + int(f.size)
	b := s.peek(size)
	if len(b) < size || crc32.Checksum(b[headerSize:size], castagnoli) != f.sum {
		return f, false
	}
	f.note, f.entries, ok = parseParts(b[headerSize:size])
	return f, ok
}
