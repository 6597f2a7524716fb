package lmtp

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"sync"
)

// returnPathReader reads a message as it is to be stored: with the envelope's sender as its first
// header, and without any Return-Path that it came with (RFC 5321, section 4.4). It adds
// nothing that differs between attempts, as a retry is known by these bytes.
type returnPathReader struct {
	added   string // what is left to be read of our header
	in      *bufio.Reader
	section section
	midLine bool
	start   []byte // the first of what has been read, so that scripts can see the header without the disk
}

// section is what the next bytes belong to.
type section uint8

const (
	keptField section = iota
	droppedField
	messageBody
)

const returnPath = "Return-Path"

var returnPathReaders = sync.Pool{New: func() any { return &returnPathReader{in: bufio.NewReader(nil), start: make([]byte, 0, 16<<10)} }}

// withReturnPath needs a reader that repeats its error. The caller must release the result.
func withReturnPath(sender string, message io.Reader) *returnPathReader {
	r := returnPathReaders.Get().(*returnPathReader)
	r.in.Reset(message)
	*r = returnPathReader{added: returnPath + ": <" + quoteAddress(sender) + ">" + crlf, in: r.in, start: r.start[:0]}
	return r
}

func (r *returnPathReader) release() {
	r.in.Reset(nil)
	returnPathReaders.Put(r)
}

func (r *returnPathReader) Read(p []byte) (int, error) {
	n, err := r.read(p)
	r.start = append(r.start, p[:min(n, cap(r.start)-len(r.start))]...)
	return n, err
}

func (r *returnPathReader) read(p []byte) (int, error) {
	n := copy(p, r.added)
	r.added = r.added[n:]
	for n < len(p) {
		if !r.midLine && r.section != messageBody {
			r.section = r.nextSection()
		}
		if r.section == messageBody {
			more, err := r.in.Read(p[n:])
			return n + more, err
		}
		if _, err := r.in.Peek(1); err != nil {
			return n, err
		}
		line, _ := r.in.Peek(r.in.Buffered())
		if end := bytes.IndexByte(line, '\n'); end >= 0 {
			line = line[:end+1]
		}
		if r.section == keptField {
			line = line[:copy(p[n:], line)]
			n += len(line)
		}
		r.midLine = line[len(line)-1] != '\n'
		r.in.Discard(len(line))
	}
	return n, nil
}

// nextSection looks at the start of a line of the header. Like mail clients, it takes a bare LF for the end of a line.
func (r *returnPathReader) nextSection() section {
	start, _ := r.in.Peek(len(returnPath)) // Read meets the error again
	switch {
	case bytes.HasPrefix(start, []byte("\n")), bytes.HasPrefix(start, []byte(crlf)):
		return messageBody
	case bytes.HasPrefix(start, []byte(" ")), bytes.HasPrefix(start, []byte("\t")):
		return r.section // the field is folded
	case bytes.EqualFold(start, []byte(returnPath)):
		const maxLine = 1000 // RFC 5322, section 2.1.1; section 4.5.7 allows space before the colon
		line, _ := r.in.Peek(maxLine)
		if bytes.HasPrefix(bytes.TrimLeft(line[len(returnPath):], " \t"), []byte(":")) {
			return droppedField
		}
	}
	return keptField
}

// quoteAddress puts back the quotes that parsePath took off, if the local part needs them (RFC 5321, section 4.1.2).
func quoteAddress(address string) string {
	local, domain := address, ""
	if at := strings.LastIndexByte(address, '@'); at >= 0 && !strings.ContainsAny(address[at:], ` "<>\`) {
		local, domain = address[:at], address[at:]
	}
	special := func(c rune) bool { return c <= ' ' || strings.ContainsRune(`"(),:;<>@[\]`, c) }
	dotted := "." + local + "."
	if address == "" || !strings.ContainsFunc(local, special) && !strings.Contains(dotted, "..") {
		return address
	}
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(local) + `"` + domain
}
