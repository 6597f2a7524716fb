package message

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/awkward"
	"twinbox.dev/twinbox/internal/lab/must"
)

func fromString(s string) *Message { return New(strings.NewReader(s), int64(len(s))) }

func named(t *testing.T, name string) *Message {
	t.Helper()
	for _, f := range awkward.Messages() {
		if f.Name == name {
			return fromString(string(f.Data))
		}
	}
	t.Fatalf("the corpus has no message %q", name)
	return nil
}

func text(c Content) string { return string(must.Value(io.ReadAll(c.Reader()))) }

// outline writes a structure as type:size, with what is inside in brackets.
func outline(p *Part) string {
	var inner []string
	for _, child := range p.inner() {
		inner = append(inner, outline(child))
	}
	if inner != nil {
		return fmt.Sprint(p.Subtype, inner)
	}
	return fmt.Sprintf("%s:%d", p.Subtype, p.Size)
}

func TestStructure(t *testing.T) {
	for name, want := range map[string]string{
		"nested":              "mixed[plain:35 alternative[plain:7 related[html:11 gif:20]] rfc822[mixed[plain:15 rfc822[plain:12]]]]",
		"digest":              "digest[rfc822[plain:5] plain:13]",
		"never-closed":        "mixed[alternative[plain:29] plain:27]",
		"boundary-never-seen": "mixed[plain:0]",
		"boundary-prefixes":   "mixed[mixed[plain:15 plain:3] plain:5]",
		"boundary-split":      "Mixed[plain:4]",
		"empty-parts":         "mixed[plain:0 plain:0 plain:0 html:0 plain:0]",
		"bare-lf":             "mixed[plain:7]",
	} {
		if got := outline(must.Value(named(t, name).Structure())); got != want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, want)
		}
	}
}

func TestParams(t *testing.T) {
	for value, want := range map[string]string{
		`; a=1 (one); B = "x \"y\""`:       `[{a 1} {B x "y"}]`,
		`; ; broken; a=b c; d=e`:           `[{a b} {d e}]`,
		`; a=b (never closed; c=d`:         `[{a b}]`,
		`; n*1=b; z=1; n*0=a`:              `[{z 1} {n ab}]`,
		`; n*0*=utf-8''%41; n*1="5%"`:      `[{n* utf-8''%415%25}]`,
		`; n*0=a; n*2=c`:                   `[{n*0 a} {n*2 c}]`,
		`; name==?utf-8?q?x?=; open="oops`: `[{name =?utf-8?q?x?=}]`,
	} {
		l := newLexer(value)
		if got := fmt.Sprint(l.params()); got != want {
			t.Errorf("%s: got %s, want %s", value, got, want)
		}
	}
}

func TestAddresses(t *testing.T) {
	for value, want := range map[string]string{
		`"Doe,  J" <j@h>, k@h (Kay)`:   `Doe, J <j@h>, Kay <k@h>`,
		`G: a@h, <@r:b@h>;, None:;`:    `G: <a@h>, <b@h>;, None:;`,
		`a (x) . b @ h . i, c..d.@[1]`: `x <a.b@h.i>, <c..d.@[1]>`,
		`root, <>, Open <a@h`:          `<root@MISSING_DOMAIN>, <MISSING_MAILBOX@MISSING_DOMAIN>, Open <a@SYNTAX_ERROR>`,
	} {
		if got := formatAddresses(parseAddresses(value)); got != want {
			t.Errorf("%s:\n got %s\nwant %s", value, got, want)
		}
	}
}

func TestEnvelopeDefaults(t *testing.T) {
	e := must.Value(fromString("From: a@h\nSender:\nSubject:\n\nDate: in the body\n").Envelope())
	if formatAddresses(e.Sender) != "<a@h>" || formatAddresses(e.ReplyTo) != "<a@h>" || *e.Subject != "" || e.Date != nil {
		t.Errorf("got %+v", e)
	}
}

func TestSection(t *testing.T) {
	for _, c := range []struct {
		name    string
		section Section
		want    string
	}{
		{"nested", Section{Path: []int{2, 2, 1}}, "<p>rich</p>"},
		{"nested", Section{Path: []int{2, 1}, Piece: MIME}, "Content-Type: text/plain\r\n\r\n"},
		{"nested", Section{Path: []int{3, 2}, Piece: Header}, "Subject: the deepest\r\n\r\n"},
		{"nested", Section{Path: []int{3, 2}, Piece: Text}, "deepest text"},
		{"nested", Section{Path: []int{3, 2, 1}}, "deepest text"},
		{"nested", Section{Path: []int{3}, Piece: HeaderFields, Fields: []string{"SUBJECT"}}, "Subject: the enclosed one\r\n\r\n"},
		{"nested", Section{Path: []int{4}}, ""},
		{"nested", Section{Path: []int{1}, Piece: Header}, ""},
		{"no-final-newline", Section{Path: []int{1}}, "one\r\ntwo"},
		{"no-header", Section{Piece: Header}, "\r\n"},
		{"header-only", Section{Piece: HeaderFieldsNot, Fields: []string{"from"}}, "Subject: no blank line\r\n"},
		{"bare-lf", Section{Piece: HeaderFields, Fields: []string{"Subject"}}, "Subject: bare\n\n"},
		{"nul", Section{Piece: Text}, "a\x00NUL\r\n"},
	} {
		if got := text(must.Value(named(t, c.name).Section(c.section))); got != c.want {
			t.Errorf("%s %v: got %q, want %q", c.name, c.section, got, c.want)
		}
	}
}

func TestBinary(t *testing.T) {
	for name, want := range map[string]string{
		"every-content-field":     "hidden\x00\x01\xff",
		"quoted-printable":        "Gr\xfc\xdfe aus K\xf6ln, a softbreak, paddedsoft, trailing\r\nblanks, = and lower \xe9 case",
		"broken-quoted-printable": "1 + 1 = 2, =ZZ and so on\r\n",
		"broken-base64":           "first halfsecond half",
	} {
		c := must.Value(named(t, name).Binary([]int{1}))
		if got := text(c); got != want || c.HasNUL != strings.Contains(want, "\x00") {
			t.Errorf("%s: got %q (NUL: %v), want %q", name, got, c.HasNUL, want)
		}
	}
	if _, err := named(t, "unknown-encoding").Binary([]int{1}); !errors.Is(err, ErrUnknownEncoding) {
		t.Errorf("got %v, want ErrUnknownEncoding", err)
	}
}

func TestSliceOfALargeDecodedPart(t *testing.T) {
	want := strings.Repeat("a b\x00c", maxBuffered)
	c := must.Value(fromString("Content-Transfer-Encoding: quoted-printable\n\n" + strings.Repeat("a b=00c=\r\n", maxBuffered)).Binary([]int{1}))
	if got := text(c.Slice(70_001, 1<<62)); got != want[70_001:] || !c.HasNUL {
		t.Errorf("got %d bytes, want %d", len(got), len(want)-70_001)
	}
	if got := c.Slice(1<<40, 5).Size; got != 0 {
		t.Errorf("a slice past the end has %d bytes", got)
	}
}

// countingReader notes how much is read, and fails once it is closed.
type countingReader struct {
	io.ReaderAt
	total  *int
	closed bool
}

func (c *countingReader) ReadAt(p []byte, offset int64) (int, error) {
	if c.closed {
		return 0, errDisk
	}
	*c.total += len(p)
	return c.ReaderAt.ReadAt(p, offset)
}

func TestFetchingInPiecesDoesNotStartOverEachTime(t *testing.T) {
	const piece, pieces = 9_999, 50
	data := strings.NewReader("Content-Transfer-Encoding: base64\n\n" + strings.Repeat("YWJj", piece*pieces/3))
	m, total := New(nil, data.Size()), 0
	for i := range int64(pieces) {
		r := &countingReader{ReaderAt: data, total: &total}
		m.Reopen(r)
		if text(must.Value(m.Binary([]int{1})).Slice(i*piece, piece)) != strings.Repeat("abc", piece/3) {
			t.Fatalf("piece %d is wrong", i)
		}
		r.closed = true
	}
	if passes := total / int(data.Size()); passes > 3 {
		t.Errorf("read the message %d times", passes)
	}
	m.Reopen(data)
	if got := text(must.Value(m.Binary([]int{1})).Slice(1, 4)); got != "bcab" {
		t.Errorf("going back: got %q", got)
	}
}

// failsPast is a message of which only the start can be read.
type failsPast struct {
	data  []byte
	limit int64
}

var errDisk = errors.New("bad disk")

func (f failsPast) ReadAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > f.limit {
		return 0, errDisk
	}
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func TestOnlyTheHeaderIsReadUnlessMoreIsNeeded(t *testing.T) {
	data := []byte("Subject: s\r\n\r\n" + strings.Repeat("body\r\n", 50_000))
	m := New(failsPast{data, headerBuffer}, int64(len(data)))
	must.Value(m.Envelope())
	must.Value(m.SentDay())
	must.Value(m.HeaderContains("To", NewPattern("x")))
	must.Value(m.Section(Section{Piece: Text}))
	text(must.Value(m.Section(Section{Piece: Header})))
	text(must.Value(m.Section(Section{Piece: HeaderFieldsNot})))

	if _, err := m.Structure(); !errors.Is(err, errDisk) {
		t.Errorf("Structure: got %v, want the read error", err)
	}
	if _, err := New(bytes.NewReader(data), int64(len(data))+1).Structure(); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("Structure of a truncated message: got %v", err)
	}
}
