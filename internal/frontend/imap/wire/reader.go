// Package wire reads and writes the tokens of IMAP (RFC 9051, sections 4 and 9).
package wire

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// SyntaxError is a fault in a command. The connection can go on after a BAD.
type SyntaxError string

func (e SyntaxError) Error() string { return string(e) }

// ErrFlood means that the client is sending a literal that is too large even to skip.
var ErrFlood = errors.New("the literal is far too large")

const (
	bufferSize = 2048 // small, as every idle session holds one
	maxTag     = 256
	maxHeader  = 64 // of a literal: enough for any {size+}
)

// Reader reads commands, a line at a time.
//
// Its first error sticks until the next command: later calls consume nothing and return
// zero values, so a parser needs to check Err only at its end.
type Reader struct {
	in      *bufio.Reader
	prompt  func() error
	maxSkip int64

	line    []byte // what is left of the current line
	cut     bool   // the line goes on in the input, as it was too long
	literal bool   // the input holds the rest of a literal, and then a line
	unread  int64  // how much of that literal
	budget  int    // how many more bytes the command may have
	limit   int    // and how many it began with
	err     error
}

// NewReader returns a reader that calls prompt when the client waits for leave to send a
// literal. It skips the literals of refused commands, up to maxSkip bytes each.
func NewReader(in io.Reader, prompt func() error, maxSkip int64) *Reader {
	return &Reader{in: bufio.NewReaderSize(in, bufferSize), prompt: prompt, maxSkip: maxSkip}
}

// Next starts a command of at most limit bytes, and returns its tag, or "*" if it has none.
func (r *Reader) Next(limit int) (tag string) {
	r.start(limit)
	tag = r.run(func(c byte) bool { return c != '+' && (c == ']' || isAtom(c)) })
	if tag == "" || len(tag) > maxTag || (len(r.line) > 0 && r.line[0] != ' ') {
		r.Fail("A command must start with a valid tag")
		return "*"
	}
	return tag
}

// Line reads a line that is no command, such as DONE.
func (r *Reader) Line(limit int) (string, error) {
	r.start(limit)
	line := r.line
	if !r.cut {
		r.line = nil
	}
	return string(line), r.err
}

// start skips what is left of the last command, and reads a line. A literal that was sent
// unasked is skipped too: its bytes must never be taken for commands (RFC 7888, section 4).
func (r *Reader) start(limit int) {
	for r.err == nil || errors.As(r.err, new(SyntaxError)) {
		r.err, r.budget, r.limit = nil, limit, limit
		switch {
		case r.literal && r.unread > r.maxSkip:
			r.err = ErrFlood
		case r.literal:
			r.EndLiteral()
		case r.cut:
			r.readLine(bytes.Clone(r.line[max(0, len(r.line)-maxHeader):]))
		default:
			size, sync, ok := literalHeader(r.line[max(0, bytes.LastIndexByte(r.line, '{')):])
			if ok && !sync {
				r.line, r.literal, r.unread = nil, true, size
				continue
			}
			r.readLine(nil)
			return
		}
	}
	r.line = nil
}

// readLine makes start, and what follows up to the next line end, the current line.
func (r *Reader) readLine(start []byte) {
	r.line = start
	for {
		chunk, err := r.in.ReadSlice('\n')
		r.line, r.budget, r.cut = append(r.line, chunk...), r.budget-len(chunk), err != nil
		if err == nil {
			r.line = bytes.TrimSuffix(r.line[:len(r.line)-1], []byte("\r"))
		} else if err != bufio.ErrBufferFull {
			r.line, r.err = nil, err
			return
		}
		if r.budget < 0 {
			r.Fail("[LIMIT] The command is too long")
			return
		}
		if !r.cut {
			return
		}
	}
}

// Size returns how long the command is so far, with all of a string that is being read.
func (r *Reader) Size() int { return r.limit - r.budget }

// Pipelined reports whether the client has already sent more than the current command.
func (r *Reader) Pipelined() bool { return r.in.Buffered() > 0 }

// Unread returns what has come behind the last command. It is good until the next.
func (r *Reader) Unread() []byte {
	waiting, _ := r.in.Peek(r.in.Buffered())
	return waiting
}

// HasLine reports whether the next command's first line can be had. It reads until that fails, and forgets the failure.
func (r *Reader) HasLine() bool {
	for n := r.in.Buffered(); ; n = r.in.Buffered() + 1 {
		if _, err := r.in.Peek(n); err != nil {
			return false
		}
		if buffered, _ := r.in.Peek(r.in.Buffered()); bytes.IndexByte(buffered, '\n') >= 0 {
			return true
		}
	}
}

// HasUIDCommand reports whether what has been read ahead may hold a UID command.
func (r *Reader) HasUIDCommand() bool {
	buffered, _ := r.in.Peek(r.in.Buffered())
	return bytes.Contains(bytes.ToUpper(buffered), []byte(" UID "))
}

// Err returns the command's first error: a SyntaxError, or what ended the connection.
func (r *Reader) Err() error { return r.err }

// Fail records a SyntaxError, unless there is an error already.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.err = SyntaxError(fmt.Sprintf(format, args...))
	}
}

// Peek returns the next byte, or 0 at the end of the line or after an error.
func (r *Reader) Peek() byte {
	if r.err != nil || len(r.line) == 0 {
		return 0
	}
	return r.line[0]
}

// Take consumes text, in either case, if it comes next.
func (r *Reader) Take(text string) bool {
	if r.err != nil || len(r.line) < len(text) || !strings.EqualFold(string(r.line[:len(text)]), text) {
		return false
	}
	r.line = r.line[len(text):]
	return true
}

// Expect is Take for text that must come next.
func (r *Reader) Expect(text string) {
	if !r.Take(text) {
		r.Fail("Expected %q", text)
	}
}

// More consumes a space if another argument follows it.
func (r *Reader) More() bool { return r.spaces() && len(r.line) > 0 }

// spaces consumes any spaces. The grammar never has two, but Dovecot lets them pass,
// so scripts that were written against it may send them.
func (r *Reader) spaces() (some bool) {
	for r.Take(" ") {
		some = true
	}
	return some
}

// Space consumes the space before an argument that must follow.
func (r *Reader) Space() {
	if !r.More() {
		r.Fail("An argument is missing, or a space before it")
	}
}

// Blank reports whether nothing is left of the command.
func (r *Reader) Blank() bool { return len(bytes.TrimLeft(r.line, " ")) == 0 }

// End checks that it is.
func (r *Reader) End() {
	if !r.Blank() {
		r.Fail("Unexpected text after the last argument")
	}
}

// List calls item for each member of a list in parentheses, and returns how many there were.
func (r *Reader) List(item func()) (n int) {
	r.Expect("(")
	r.spaces()
	for more := r.err == nil; more && r.Peek() != ')'; more = r.spaces() {
		item()
		n++
	}
	r.Expect(")")
	return n
}

func isAtom(c byte) bool { return mailbox.IsAtomChar(c) }

// IsDigit reports whether c can start a number.
func IsDigit(c byte) bool { return '0' <= c && c <= '9' }

func (r *Reader) run(member func(byte) bool) string {
	n := 0
	for n < len(r.line) && member(r.line[n]) {
		n++
	}
	text := string(r.line[:n])
	r.line = r.line[n:]
	return text
}

func (r *Reader) token(what string, member func(byte) bool) string {
	if c := r.Peek(); !member(c) {
		r.Fail("Expected %s", what)
		return ""
	}
	return r.run(member)
}

// Atom reads an atom.
func (r *Reader) Atom() string { return r.token("an atom", isAtom) }

// Word reads one of the protocol's own names, and returns it in capitals.
func (r *Reader) Word() string {
	return strings.ToUpper(r.token("a name", func(c byte) bool { return isAtom(c) && c != '[' && c != '<' }))
}

// Number reads a number from least to most.
func (r *Reader) Number(least, most uint64) uint64 {
	n, err := strconv.ParseUint(r.token("a number", IsDigit), 10, 64)
	if err != nil || n < least || n > most {
		r.Fail("Expected a number from %d to %d", least, most)
		return 0
	}
	return n
}

// AString reads an atom or a string. The atom may hold wildcards, as LIST needs, and as
// clients that log in as shared*member don't all quote it.
func (r *Reader) AString() string {
	if c := r.Peek(); c == '"' || c == '{' {
		return r.Text()
	}
	return r.token("an atom or a string", func(c byte) bool { return isAtom(c) || c == ']' || c == '%' || c == '*' })
}

// Text reads a quoted string or a literal.
func (r *Reader) Text() string {
	if r.Peek() == '{' {
		return r.literalText()
	}
	r.Expect(`"`)
	var text []byte
	for !r.Take(`"`) {
		escaped := r.Take(`\`)
		c := r.Peek()
		if c == 0 || c == '\r' || (escaped && c != '"' && c != '\\') {
			r.Fail("A quoted string is unfinished, or has a bad character")
			return ""
		}
		n := 1
		for n < len(r.line) && isPlainInQuotes(r.line[n]) {
			n++
		}
		text, r.line = append(text, r.line[:n]...), r.line[n:]
	}
	return string(text)
}

func isPlainInQuotes(c byte) bool { return c != 0 && c != '\r' && c != '"' && c != '\\' }

func (r *Reader) literalText() string {
	size := r.LiteralSize()
	if size > int64(r.budget) {
		r.Fail("[TOOBIG] The literal is too large")
	}
	if r.err == nil {
		r.budget -= int(size)
	}
	text, _ := io.ReadAll(r.Literal()) // an error sticks
	r.EndLiteral()
	if bytes.IndexByte(text, 0) >= 0 {
		r.Fail("A string can't hold NUL")
	}
	return string(text)
}

// literalHeader parses {size} or {size+}.
func literalHeader(text []byte) (size int64, sync, ok bool) {
	text, opened := bytes.CutPrefix(text, []byte("{"))
	text, closed := bytes.CutSuffix(text, []byte("}"))
	text, plus := bytes.CutSuffix(text, []byte("+"))
	n, err := strconv.ParseUint(string(text), 10, 64)
	return int64(min(n, math.MaxInt64)), !plus, opened && closed && !errors.Is(err, strconv.ErrSyntax)
}

// LiteralSize returns the size of the literal that must come next. It consumes nothing,
// so that the command can still be refused before the client sends the bytes.
func (r *Reader) LiteralSize() int64 {
	size, _, ok := literalHeader(r.line)
	if !ok {
		r.Fail("Expected a literal")
	}
	return size
}

// LiteralComesUnasked reports whether a literal comes next for which the client doesn't wait for leave (RFC 7888).
func (r *Reader) LiteralComesUnasked() bool {
	_, sync, ok := literalHeader(r.line)
	return ok && !sync
}

// Literal streams the literal that must come next. Call EndLiteral afterwards.
func (r *Reader) Literal() io.Reader {
	size := r.LiteralSize()
	if r.err == nil {
		if _, sync, _ := literalHeader(r.line); sync {
			r.err = r.prompt()
		}
		r.line, r.literal, r.unread = nil, true, size
	}
	return literalReader{r}
}

// EndLiteral skips what is left of a literal, and goes on to the rest of the command.
func (r *Reader) EndLiteral() {
	if _, err := io.Copy(io.Discard, literalReader{r}); err == nil {
		r.literal = false
		r.readLine(nil)
	}
}

type literalReader struct{ *Reader }

func (r literalReader) Read(p []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	if r.unread == 0 {
		return 0, io.EOF
	}
	n, err := r.in.Read(p[:min(int64(len(p)), r.unread)])
	r.unread -= int64(n)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF // half a message must not look like a whole one
	}
	r.err = err
	return n, err
}
