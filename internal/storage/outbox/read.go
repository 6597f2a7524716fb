package outbox

import (
	"encoding/binary"
	"errors"
	"io"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// reach says how far a file is read. One of changes ends in a torn frame, or in what is left of its past, and to search that takes time.
type reach bool

const (
	upToDamage reach = false
	pastDamage reach = true
)

// longestSought bounds the search for the next frame after damage, which tries a checksum at every byte.
const longestSought = 1 << 20

// window has a part of a file in memory, as a base is as long as the backlog.
type window struct {
	file     *disk.Gleaner
	at, size int64  // where data begins, and the file ends
	data     []byte // never overwritten
}

// ahead returns the next n bytes, or as many as there are.
func (w *window) ahead(n int) ([]byte, error) {
	left := w.size - w.at
	if n = int(min(int64(n), left)); n > len(w.data) {
		more := make([]byte, min(int64(n+longestSought), left))
		had := copy(more, w.data)
		if read, err := w.file.ReadAt(more[had:], w.at+int64(had)); had+read < len(more) {
			return nil, errors.Join(err, io.ErrUnexpectedEOF)
		}
		w.data = more
	}
	return w.data[:n], nil
}

func (w *window) pass(n int) { w.at, w.data = w.at+int64(n), w.data[n:] }

// frame returns the sound frame that comes next, unless it is longer than most; or else nil.
func (w *window) frame(number uint64, most int64) ([]byte, error) {
	header, err := w.ahead(headerSize)
	if len(header) < headerSize {
		return nil, err
	}
	size := headerSize + int64(binary.LittleEndian.Uint32(header[4:]))
	if size == headerSize || size > min(most, w.size-w.at) {
		return nil, nil
	}
	frame, err := w.ahead(int(size))
	if err != nil || binary.LittleEndian.Uint32(frame) != checksum(number, frame) {
		return nil, err
	}
	return frame, nil
}

// read reports whether the file seems whole.
func (o *Outbox) read(kind string, number uint64, how reach, visit func(payload []byte) error) (whole bool, err error) {
	f, err := o.fs.Open(o.name(kind, number))
	if err != nil {
		return false, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return false, err
	}
	w := window{file: disk.Glean(f), size: info.Size()}
	whole = kind == changes || w.size > 0
	var framed int64
	for most := w.size; err == nil && w.at < w.size; {
		var frame []byte
		if frame, err = w.frame(number, most); frame != nil {
			whole, most = whole && framed == w.at, w.size
			err = visit(frame[headerSize:])
			w.pass(len(frame))
			framed = w.at
		} else if err == nil && how == pastDamage {
			whole, most = whole && kind == changes, longestSought
			w.pass(1)
		} else {
			break
		}
	}
	cut := kind == changes && number == o.ended.number && uint64(framed) < o.ended.size
	return whole && !cut && w.file.Whole(), err
}
