// Package message reads what IMAP needs to know from the bytes of a mail message:
// its envelope, structure and sections, and whether it matches a search.
//
// Any bytes are a message, so the only errors in parsing are those of reading. Memory
// is bounded whatever the size. Where the RFCs leave the meaning of a broken message
// open, the answer is Dovecot's, since that is what clients have cached.
package message

import "io"

// Limits on what one message can cost. Past them its bytes are still served, but
// described in less detail.
const (
	maxDepth     = 100      // deeper parts are not opened
	maxParts     = 10_000   // the last part takes in all that follow
	maxField     = 1 << 20  // the rest of a header field is neither parsed nor searched
	maxDescribed = 8 << 20  // memory for the header fields of one structure; later ones are left out
	maxBuffered  = 64 << 10 // a computed section above this is computed again to be sent
)

// Message is one message. It remembers what it has parsed, so use one for all the
// items of a FETCH or all the keys of a SEARCH. It is not safe for concurrent use.
type Message struct {
	source struct{ io.ReaderAt } // readers in progress point here, and so outlast Reopen
	size   int64
	root   *Part // nil until the whole message has been parsed
	memory int64
	// opensGlobal says that a message/global is an enclosed message, and metGlobal that this has made a difference.
	opensGlobal, metGlobal bool

	// The last answer of Binary, and what it was asked.
	binary     Content
	binaryPath []int

	reading      *cursor // the only one that holds its buffers
	cursorMemory int64   // the most that those can take
	longestField int64   // that a filter has held
}

// New reads nothing yet.
func New(r io.ReaderAt, size int64) *Message {
	m := &Message{size: size}
	m.Reopen(r)
	return m
}

// OpenGlobal makes a message/global part an enclosed message, as in IMAP4rev2 (RFC 9051, section 6.4.5.1). It must come before any parsing.
func (m *Message) OpenGlobal(open bool) { m.opensGlobal = open }

// MetGlobal reports whether OpenGlobal has made a difference so far.
func (m *Message) MetGlobal() bool { return m.metGlobal }

// Reopen gives the message another reader of the same bytes. What it has parsed stays.
func (m *Message) Reopen(r io.ReaderAt) { m.source.ReaderAt = r }

// Memory returns about how many bytes the message and the answers that it has given take.
func (m *Message) Memory() int64 { return m.memory + m.cursorMemory }

// span is a range of offsets in the message.
type span struct{ start, end int64 }

func (s span) size() int64 { return s.end - s.start }

func (m *Message) all() span { return span{0, m.size} }

func (m *Message) open(s span) io.Reader {
	return &exactReader{io.NewSectionReader(&m.source, s.start, s.size()), s.size()}
}

// exactReader fails if r ends early, so that a short read is never taken for a short message.
type exactReader struct {
	r    io.Reader
	left int64
}

func (e *exactReader) Read(p []byte) (int, error) {
	if e.left == 0 {
		return 0, io.EOF
	}
	n, err := e.r.Read(p[:min(int64(len(p)), e.left)])
	e.left -= int64(n)
	if err == io.EOF && e.left > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
