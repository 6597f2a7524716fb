package maillog

import (
	"bytes"
	"io"
)

// Sniffer finds the Message-ID of a message that is written to it. The zero value is ready.
type Sniffer struct {
	line   [maxText + 32]byte // the start of the line that has yet to end
	length int
	within bool // the last line began the field, and had no value
	done   bool
	id     string
}

// MessageID returns what has been found, or "".
func (s *Sniffer) MessageID() string { return s.id }

// Write never fails.
func (s *Sniffer) Write(p []byte) (int, error) {
	for rest := p; !s.done && len(rest) > 0; {
		var line []byte
		var ended bool
		line, rest, ended = bytes.Cut(rest, []byte("\n"))
		if s.length += copy(s.line[s.length:], line); ended {
			s.take(bytes.TrimSuffix(s.line[:s.length], []byte("\r")))
			s.length = 0
		}
	}
	return len(p), nil
}

func (s *Sniffer) take(line []byte) {
	const field = "Message-ID:"
	switch {
	case len(line) == 0:
		s.done = true
		return
	case s.within && (line[0] == ' ' || line[0] == '\t'):
	case len(line) >= len(field) && bytes.EqualFold(line[:len(field)], []byte(field)):
		line = line[len(field):]
	default:
		s.within = false
		return
	}
	s.id = clip(string(bytes.TrimSpace(line)))
	s.within, s.done = true, s.id != ""
}

// MessageID reads a stored message only as far as it must.
func MessageID(body io.ReaderAt) string {
	const maxHeader = 64 << 10
	var s Sniffer
	buffer := make([]byte, 2<<10)
	for at, err := 0, error(nil); !s.done && err == nil && at < maxHeader; at += len(buffer) {
		var n int
		n, err = body.ReadAt(buffer, int64(at))
		_, _ = s.Write(buffer[:n])
	}
	return s.id
}
