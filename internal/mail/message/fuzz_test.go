package message

import (
	"bytes"
	"encoding/base64"
	"errors"
	"mime/quotedprintable"
	"strings"
	"testing"
	"unicode/utf8"

	"twinbox.dev/twinbox/internal/lab/awkward"
	"twinbox.dev/twinbox/internal/lab/must"
)

// FuzzMessage checks that any bytes are a message whose pieces add up.
func FuzzMessage(f *testing.F) {
	for _, m := range awkward.Messages() {
		f.Add(string(m.Data))
	}
	f.Fuzz(func(t *testing.T, data string) {
		m := fromString(data)
		header := text(must.Value(m.Section(Section{Piece: Header})))
		if header+text(must.Value(m.Section(Section{Piece: Text}))) != data {
			t.Error("HEADER and TEXT are not the message")
		}
		if text(must.Value(m.Section(Section{Piece: HeaderFieldsNot}))) != header {
			t.Error("leaving out no fields changes the header")
		}
		checkEnvelope(t, must.Value(m.Envelope()))
		root := must.Value(m.Structure())
		checkPart(t, root, m.all())
		for _, path := range [][]int{nil, {1}, {2}, {1, 1}, {2, 1, 2}} {
			for piece := Whole; piece <= MIME; piece++ {
				text(must.Value(m.Section(Section{Path: path, Piece: piece, Fields: []string{"To"}})))
			}
			if c, err := m.Binary(path); !errors.Is(err, ErrUnknownEncoding) {
				text(must.Value(c, err))
			}
		}
		p := NewPattern("é")
		if must.Value(m.BodyContains(p)) && !must.Value(m.TextContains(p)) {
			t.Error("BODY matches, but TEXT doesn't")
		}
		must.Value(m.EnvelopeContains("To", p))
		must.Value(m.SentDay())
		checkSummaries(t, m)
	})
}

// checkSummaries checks that they give the answers of the message itself.
func checkSummaries(t *testing.T, m *Message) {
	const most = 4000
	if fields := must.Value(m.ListedFields(most)); fields != "" {
		listed, s := fromString(fields), Section{Piece: HeaderFields, Fields: []string{"To", "SUBJECT", "date"}}
		if PickFields(fields, s.Fields) != text(must.Value(m.Section(s))) || must.Value(listed.SentDay()) != must.Value(m.SentDay()) {
			t.Errorf("the listed fields are %q", fields)
		}
	}
	searched := must.Value(m.SearchText(most))
	for _, name := range searchedFields {
		for _, p := range []Pattern{NewPattern(""), NewPattern("é"), NewPattern("e ")} {
			if searched != "" && searched.Contains(name, p) != must.Value(m.EnvelopeContains(name, p)) {
				t.Errorf("%s %q: the search text is %q", name, p.text, searched)
			}
		}
	}
	keys, decoded := must.Value(m.Keys()), Keys{}
	if encoded := keys.Encode(); !decoded.Decode(encoded) || decoded != keys || len(encoded) > 1500 {
		t.Errorf("%+v came back as %+v", keys, decoded)
	}
	if preview := must.Value(m.Preview()); !utf8.ValidString(preview) || utf8.RuneCountInString(preview) > previewLength || strings.ContainsAny(preview, "\x00\r\n") {
		t.Errorf("the preview is %q", preview)
	}
}

func checkPart(t *testing.T, p *Part, within span) {
	if p.header.start < within.start || p.header.size() < 0 || p.body.start < p.header.end || p.Size < 0 || p.Lines < 0 ||
		p.body.end > within.end && p.Size > 0 {
		t.Fatalf("part %+v is not within %v", p, within)
	}
	if (p.Type == "multipart") != (p.Children != nil) || p.is("message", "rfc822") != (p.Body != nil) {
		t.Fatalf("IMAP's grammar has no part like %+v", p)
	}
	if p.Envelope != nil {
		checkEnvelope(t, p.Envelope)
	}
	rest := p.body
	for _, child := range p.inner() {
		checkPart(t, child, rest)
		rest.start = child.body.end
	}
}

func checkEnvelope(t *testing.T, e *Envelope) {
	for _, list := range [][]Address{e.From, e.Sender, e.ReplyTo, e.To, e.Cc, e.Bcc} {
		inGroup := false
		for _, a := range list {
			if a.Host == nil {
				if inGroup = !inGroup; inGroup != (a.Mailbox != nil) {
					t.Fatalf("groups don't pair up: %s", formatAddresses(list))
				}
			}
		}
		if s := formatAddresses(list); inGroup || strings.ContainsAny(s, "\x00\r\n") {
			t.Fatalf("can't be sent: %q", s)
		}
	}
}

// FuzzDecoders checks our decoders against the standard library's encoders.
func FuzzDecoders(f *testing.F) {
	f.Add([]byte("trailing \t\r\n=3D \x00\xff "))
	f.Add(bytes.Repeat([]byte("a = b "), 2000))
	f.Fuzz(func(t *testing.T, data []byte) {
		var quoted strings.Builder
		w := quotedprintable.NewWriter(&quoted)
		w.Binary = true
		must.Value(w.Write(data))
		must.Value(0, w.Close())
		for encoding, body := range map[string]string{"base64": base64.StdEncoding.EncodeToString(data), "quoted-printable": quoted.String()} {
			m := fromString("Content-Transfer-Encoding: " + encoding + "\r\n\r\n" + body)
			if got := text(must.Value(m.Binary([]int{1}))); got != string(data) {
				t.Errorf("%s: got %q", encoding, got)
			}
		}
	})
}
