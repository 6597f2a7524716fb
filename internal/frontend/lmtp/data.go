package lmtp

import (
	"bufio"
	"bytes"
	"io"
)

func (s *session) data(args string) {
	switch {
	case args != "":
		s.answer(replyNoArguments)
	case s.tx == nil:
		s.answer(replyNeedSender)
	case len(s.tx.recipients) == 0: // RFC 2033, section 4.2
		s.answer(replyNoRecipients)
	case s.tx.binary: // RFC 3030, section 3
		s.answer(replyNeedChunks)
	default:
		s.answer(replyStartData)
		s.accept(newDotReader(s.in))
	}
}

// dotReader reads a message up to the line that holds only a dot, and takes the first dot
// off other lines (RFC 5321, section 4.5.2). Only CRLF ends a line (section 4.1.1.4): a bare
// CR or LF is a byte like any other, so none can smuggle in the end of the message.
type dotReader struct {
	in   *bufio.Reader
	tail [2]byte // the last bytes taken from in
	done bool
}

const crlf = "\r\n"

func newDotReader(in *bufio.Reader) *dotReader {
	return &dotReader{in: in, tail: [2]byte{'\r', '\n'}}
}

func (d *dotReader) Read(p []byte) (n int, err error) {
	for n < len(p) && !d.done {
		next, err := d.in.Peek(len(".\r\n")) // at least the last line is still to come
		if err != nil {
			return n, errCutOff
		}
		if next[0] == '.' && string(d.tail[:]) == crlf {
			if d.done = string(next[1:]) == crlf; d.done {
				d.take(next)
			} else {
				d.take(next[:1])
			}
			continue
		}
		run, _ := d.in.Peek(min(d.in.Buffered(), len(p)-n))
		run = run[:d.nextLeadingDot(run)]
		n += copy(p[n:], run)
		d.take(run)
	}
	if d.done {
		return n, io.EOF
	}
	return n, nil
}

// nextLeadingDot returns the index of the first dot after b[0] that starts a line, or len(b).
// It looks for dots, not for line ends, because base64 has none.
func (d *dotReader) nextLeadingDot(b []byte) int {
	for i := 1; ; i++ {
		skip := bytes.IndexByte(b[i:], '.')
		if skip < 0 {
			return len(b)
		}
		if i += skip; b[i-1] == '\n' && (i == 1 && d.tail[1] == '\r' || i > 1 && b[i-2] == '\r') {
			return i
		}
	}
}

// take moves past b, which is what in holds next.
func (d *dotReader) take(b []byte) {
	for _, c := range b[max(len(b)-2, 0):] {
		d.tail = [2]byte{d.tail[1], c}
	}
	d.in.Discard(len(b))
}
