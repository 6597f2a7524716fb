package message

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"sync"
)

// How much is read at a time: little when only a header is wanted.
const (
	headerBuffer = 4 << 10
	bodyBuffer   = 64 << 10
)

// buffers recycles readers of one size.
type buffers struct {
	size int
	pool sync.Pool
}

var forHeader, forBody = &buffers{size: headerBuffer}, &buffers{size: bodyBuffer}

// scanner walks the lines of a span. A line ends with LF or CRLF and has any length.
// After a failed read it acts as if at the end, and err is set.
type scanner struct {
	r     *bufio.Reader
	from  *buffers
	pos   int64
	lines int64 // line endings passed
	eol   int64 // the length of the last line's ending
	raw   []byte
	err   error
}

func (m *Message) scan(s span, from *buffers) *scanner {
	r, ok := from.pool.Get().(*bufio.Reader)
	if !ok {
		r = bufio.NewReaderSize(nil, from.size)
	}
	r.Reset(m.open(s))
	return &scanner{r: r, from: from, pos: s.start}
}

// release gives back the buffer of a scanner that will read no more.
func (s *scanner) release() {
	s.r.Reset(nil)
	s.from.pool.Put(s.r)
	s.r = nil
}

// peek returns the next n bytes, or as many as there are.
func (s *scanner) peek(n int) []byte {
	if s.err != nil {
		return nil
	}
	b, err := s.r.Peek(min(n, s.r.Size()))
	if err != io.EOF {
		s.err = err
	}
	return b
}

func (s *scanner) atEnd() bool { return len(s.peek(1)) == 0 }

// line passes a line, adding it to s.raw for as long as that is shorter than keep.
func (s *scanner) line(keep int) {
	s.eol = 0
	for afterCR := false; s.err == nil; {
		b, err := s.r.ReadSlice('\n')
		s.pos += int64(len(b))
		if room := keep - len(s.raw); room > 0 {
			s.raw = append(s.raw, b[:min(len(b), room)]...)
		}
		switch err {
		case nil:
			s.lines++
			s.eol = 1
			if len(b) > 1 && b[len(b)-2] == '\r' || len(b) == 1 && afterCR {
				s.eol = 2
			}
			return
		case bufio.ErrBufferFull:
			afterCR = b[len(b)-1] == '\r'
		case io.EOF:
			return
		default:
			s.err = err
		}
	}
}

// field is a header field with its continuation lines, or the blank line after the last.
type field struct {
	span
	raw   []byte // at most maxField bytes, valid until the next field is read
	blank bool
}

// field reads the next field, if the span has not ended.
func (s *scanner) field() (field, bool) {
	if s.atEnd() {
		return field{}, false
	}
	start := s.pos
	s.raw = s.raw[:0]
	s.line(maxField)
	blank := s.pos-start == s.eol
	for !blank && !s.atEnd() && isBlank(s.peek(1)[0]) {
		s.line(maxField)
	}
	return field{span{start, s.pos}, s.raw, blank}, s.err == nil
}

// fields yields the fields of the header that starts here, and passes its blank line.
func (s *scanner) fields(yield func(field) bool) {
	for {
		if f, ok := s.field(); !ok || f.blank || !yield(f) {
			return
		}
	}
}

// name is empty for a line without a colon.
func (f field) name() []byte {
	colon := bytes.IndexByte(f.raw, ':')
	return bytes.TrimRight(f.raw[:max(colon, 0)], " \t")
}

func (f field) is(name string) bool {
	own := f.name()
	return len(own) > 0 && len(own) == len(name) && strings.EqualFold(string(own), name)
}

func (f field) value() string {
	_, v, _ := bytes.Cut(f.raw, []byte(":"))
	return unfold(bytes.TrimLeft(v, " \t"))
}

// unfold drops line endings (RFC 5322, section 2.2.3), and replaces what an IMAP string can't hold.
func unfold(text []byte) string {
	var out strings.Builder
	out.Grow(len(text))
	for i, c := range text {
		switch {
		case c == '\n', c == '\r' && i+1 < len(text) && text[i+1] == '\n':
		case c == '\r':
			out.WriteByte(' ')
		case c == 0:
			out.WriteRune('\uFFFD')
		default:
			out.WriteByte(c)
		}
	}
	return out.String()
}

func isBlank(c byte) bool { return c == ' ' || c == '\t' }
