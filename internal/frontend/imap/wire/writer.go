package wire

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
)

const (
	outputSize = 32 << 10
	maxQuoted  = 1000
)

// Buffers lends output buffers to Writers, so that an idle one holds none.
type Buffers struct{ pool sync.Pool }

// Writer writes responses. After its first error it sends nothing more.
type Writer struct {
	out     io.Writer
	buffers *Buffers
	buf     *bufio.Writer // nil when all is flushed
	err     error
}

// NewWriter returns a writer that borrows from buffers.
func NewWriter(out io.Writer, buffers *Buffers) *Writer {
	return &Writer{out: out, buffers: buffers}
}

// Write adds bytes as they are.
func (w *Writer) Write(p []byte) (n int, _ error) {
	if w.err == nil {
		n, w.err = w.buffer().Write(p)
	}
	return n, w.err
}

// Raw adds text as it is.
func (w *Writer) Raw(text string) {
	if w.err == nil {
		_, w.err = w.buffer().WriteString(text)
	}
}

func (w *Writer) buffer() *bufio.Writer {
	if w.buf == nil {
		if w.buf, _ = w.buffers.pool.Get().(*bufio.Writer); w.buf == nil {
			w.buf = bufio.NewWriterSize(nil, outputSize)
		}
		w.buf.Reset(w.out)
	}
	return w.buf
}

// Flush sends what has been written.
func (w *Writer) Flush() error {
	if w.buf != nil && w.err == nil {
		w.err = w.buf.Flush()
		w.buf.Reset(nil)
		w.buffers.pool.Put(w.buf)
		w.buf = nil
	}
	return w.err
}

// Err returns the error that ended the output.
func (w *Writer) Err() error { return w.err }

// Printf adds formatted text.
func (w *Writer) Printf(format string, args ...any) { fmt.Fprintf(w, format, args...) }

// Number adds a number, at a fraction of Printf's cost.
func (w *Writer) Number(n uint32) {
	if w.err == nil {
		w.Write(strconv.AppendUint(w.buffer().AvailableBuffer(), uint64(n), 10))
	}
}

// Linef is Printf that also ends the line.
func (w *Writer) Linef(format string, args ...any) {
	w.Printf(format, args...)
	w.Raw("\r\n")
}

// String adds a quoted string, or a literal if the text can't be quoted in IMAP4rev1.
func (w *Writer) String(text string) {
	if len(text) > maxQuoted || strings.ContainsFunc(text, func(c rune) bool { return c < ' ' && c != '\t' || c > '~' }) {
		// No string may hold NUL. Dovecot puts this byte in its place too.
		w.LiteralText(strings.ReplaceAll(text, "\x00", "\x80"))
		return
	}
	w.Raw(Quote(text))
}

// NString is String, or NIL.
func (w *Writer) NString(text *string) {
	if text == nil {
		w.Raw("NIL")
		return
	}
	w.String(*text)
}

// LiteralText adds a literal that is at hand.
func (w *Writer) LiteralText(text string) {
	w.Raw("{")
	w.Number(uint32(len(text)))
	w.Raw("}\r\n")
	w.Raw(text)
}

// Literal streams size bytes as a literal. If they can't be read the output ends,
// since the client could not tell where the next response starts.
func (w *Writer) Literal(r io.Reader, size int64) {
	w.Linef("{%d}", size)
	if w.err == nil {
		_, w.err = io.CopyN(w.buffer(), r, size)
	}
}

// Quote returns text, which has no line ends, as a quoted string.
func Quote(text string) string {
	return `"` + strings.ReplaceAll(strings.ReplaceAll(text, `\`, `\\`), `"`, `\"`) + `"`
}

// AString returns text, which has no line ends, as an atom if it can be one, or else quoted.
func AString(text string) string {
	if text == "" || strings.EqualFold(text, "NIL") || strings.ContainsFunc(text, func(c rune) bool { return c > '~' || c == '[' || !isAtom(byte(c)) }) {
		return Quote(text)
	}
	return text
}
