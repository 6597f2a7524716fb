// Package message reads what IMAP needs to know from the bytes of a mail message.
package message

import (
	"errors"
	"io"
	"time"
)

// ErrUnknownEncoding means that a part's Content-Transfer-Encoding can't be undone;
// IMAP answers NO [UNKNOWN-CTE].
var ErrUnknownEncoding = errors.New("the part has an unknown transfer encoding")

// ErrUnknownCharset is the reason for IMAP's NO [BADCHARSET].
var ErrUnknownCharset = errors.New("unknown charset")

// Message is one message. It remembers what it has parsed, so use one for all the
// items of a FETCH or all the keys of a SEARCH. It is not safe for concurrent use.
type Message struct{}

// New reads nothing yet.
func New(r io.ReaderAt, size int64) *Message { return &Message{} }

// Envelope is IMAP's ENVELOPE, with every default applied. A nil is sent as NIL.
type Envelope struct {
	Date, Subject                      *string
	From, Sender, ReplyTo, To, Cc, Bcc []Address
	InReplyTo, MessageID               *string
}

// Address is one address of an envelope, or the start or end of a group. A nil is sent as NIL.
type Address struct{ Name, Route, Mailbox, Host *string }

// Param is a parameter of Content-Type or Content-Disposition.
type Param struct{ Name, Value string }

// Part is IMAP's BODYSTRUCTURE, with every default applied. A nil is sent as NIL.
//
// A part with Children is a multipart; one with an Envelope is a message/rfc822,
// and has Body and Lines too; one whose Type is "text" (always in lower case) has Lines.
type Part struct {
	Type, Subtype     string
	Params            []Param
	ID, Description   *string
	Encoding          string
	Size, Lines       int64
	MD5               *string
	Disposition       *string
	DispositionParams []Param
	Language          []string
	Location          *string

	Children []*Part
	Envelope *Envelope
	Body     *Part
}

// Envelope reads only the header.
func (m *Message) Envelope() (*Envelope, error) { return nil, errors.ErrUnsupported }

// Structure reads the whole message.
func (m *Message) Structure() (*Part, error) { return nil, errors.ErrUnsupported }

// Piece says which piece of a part a Section is.
type Piece int

// The pieces of RFC 9051, section 6.4.5.1.
const (
	Whole Piece = iota
	Header
	HeaderFields
	HeaderFieldsNot
	Text
	MIME
)

// Section is what stands between the brackets of BODY[].
type Section struct {
	Path   []int // part numbers, from 1; empty for the message itself
	Piece  Piece
	Fields []string // for HeaderFields and HeaderFieldsNot
}

// Content is a section's bytes, not yet read.
type Content struct {
	Size   int64
	HasNUL bool // set only by Binary: it needs a literal8
}

// Slice returns at most n bytes from offset, for a partial fetch.
func (c Content) Slice(offset, n int64) Content { return c }

// Reader yields exactly Size bytes, or fails.
func (c Content) Reader() io.Reader { return nil }

// Section returns BODY[s]. A section that doesn't exist is empty.
func (m *Message) Section(s Section) (Content, error) { return Content{}, errors.ErrUnsupported }

// Binary returns BINARY[path], whose Size is BINARY.SIZE (RFC 3516).
func (m *Message) Binary(path []int) (Content, error) { return Content{}, errors.ErrUnsupported }

// Decode turns a SEARCH string into UTF-8. It fails with ErrUnknownCharset.
func Decode(charset, s string) (string, error) { return s, nil }

// Pattern is a string to search for. Make it once for a SEARCH.
type Pattern struct{}

// NewPattern takes UTF-8.
func NewPattern(s string) Pattern { return Pattern{} }

// HeaderContains is SEARCH's HEADER, and so also SUBJECT, FROM, TO, CC and BCC.
// It reads only the header.
func (m *Message) HeaderContains(field string, p Pattern) (bool, error) {
	return false, errors.ErrUnsupported
}

// BodyContains is SEARCH's BODY.
func (m *Message) BodyContains(p Pattern) (bool, error) { return false, errors.ErrUnsupported }

// TextContains is SEARCH's TEXT.
func (m *Message) TextContains(p Pattern) (bool, error) { return false, errors.ErrUnsupported }

// SentDay is the day that the Date field names, whatever its time and zone, as
// midnight UTC. Without a readable Date it is 1 January 1970.
func (m *Message) SentDay() (time.Time, error) { return time.Time{}, errors.ErrUnsupported }
