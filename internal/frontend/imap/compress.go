package imap

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
)

// COMPRESS=DEFLATE (RFC 4978).

func (s *session) mayCompress() error {
	if s.conn.inflater != nil {
		return no("[COMPRESSIONACTIVE] Compression is already on")
	}
	return nil
}

// startCompressing follows the OK to COMPRESS. A client sends nothing until it has that.
func (s *session) startCompressing() {
	if s.out.Flush() == nil {
		s.conn.inflater = newInflater(s.conn.receive)
		s.resetInput()
	}
}

// A compressor takes most of a megabyte, so sessions borrow one for each piece of output. That is still
// one valid stream: each piece ends on a byte, and merely never refers to those before it.
var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // the level is a valid one
	return w
}}

// deflate holds no compressor while send waits for the client.
func deflate(p []byte, send func([]byte) (int, error)) (int, error) {
	out := bytes.NewBuffer(make([]byte, 0, len(p)/2+64))
	w := compressors.Get().(*flate.Writer)
	w.Reset(out)
	_, _ = w.Write(p) // a buffer takes everything
	_ = w.Flush()
	compressors.Put(w)
	if _, err := send(out.Bytes()); err != nil {
		return 0, err
	}
	return len(p), nil
}

// A session is paced by what it is given to read, and a client could send empty blocks for ever.
// So each byte that comes out earns it so many more to send, and it can save up so many.
const (
	inflateEarns = 16
	inflateSaves = 256 << 10
)

var errOnlyPadding = errors.New("the compressed input holds next to nothing")

// inflater decompresses a client's input.
type inflater struct {
	compressed *bufio.Reader
	plain      io.Reader
	credit     int
}

func newInflater(receive func([]byte) (int, error)) *inflater {
	const buffer = 2048 // small, as every idle session holds one
	f := &inflater{credit: inflateSaves}
	compressed := readerFunc(func(p []byte) (int, error) {
		if f.credit < 0 {
			return 0, errOnlyPadding
		}
		n, err := receive(p)
		f.credit -= n
		return n, err
	})
	f.compressed = bufio.NewReaderSize(compressed, buffer)
	// Some clients end a command with zlib's partial flush, and not with an empty stored block.
	f.plain = flate.NewReaderOpts(f.compressed, flate.WithPartialBlock())
	return f
}

func (f *inflater) Read(p []byte) (int, error) {
	n, err := f.plain.Read(p)
	f.credit = min(f.credit+n*inflateEarns, inflateSaves)
	return n, err
}

// nextIsCompressed reports whether more input has come than the rest of a flush. It can't be
// inflated ahead, as the inflater never gets over a read that fails. So it may be any command.
func (s *session) nextIsCompressed() bool {
	const flushBytes = 3 // of a partial flush; an empty stored block has only 0 and 0xff (RFC 1951, section 3.2.4)
	if s.conn.inflater == nil {
		return false
	}
	s.conn.impatient = true
	defer func() { s.conn.impatient = false }()
	in := s.conn.inflater.compressed
	isMore := func(b byte) bool { return b != 0 && b != 0xff }
	for next := flushBytes + 1; ; next = in.Buffered() + 1 {
		if _, err := in.Peek(next); err != nil {
			return false
		}
		if rest, _ := in.Peek(in.Buffered()); slices.ContainsFunc(rest[flushBytes:], isMore) {
			return true
		}
	}
}

// pipelined reports whether the client has already sent more than the current command.
func (s *session) pipelined() bool { return s.in.Pipelined() || s.nextIsCompressed() }

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
