package message

import (
	"io"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"twinbox.dev/twinbox/internal/support/substring"
)

// Pattern is a string to search for. Make it once for a SEARCH.
type Pattern struct {
	folded []byte
	text   string // the same
}

// NewPattern takes UTF-8.
func NewPattern(s string) Pattern {
	text := folded(s)
	return Pattern{[]byte(text), text}
}

func (p Pattern) in(s string) bool { return substring.InBytes(fold(nil, []byte(s)), p.folded) }

// A search would otherwise leave two of these for each key and message, and all sessions pay for collecting them.
type searchBuffer struct {
	text   [bodyBuffer + utf8.UTFMax]byte
	window []byte
}

var searchBuffers = sync.Pool{New: func() any { return new(searchBuffer) }}

// anyWindow folds a part's text, and tests it a piece at a time. Each piece begins with so many bytes of the one before.
func (m *Message) anyWindow(part *Part, overlap int, matches func([]byte) bool) (bool, error) {
	charset, _ := lookup(part.Params, "charset")
	r, _ := toUTF8(charset, m.decode(part))
	b := searchBuffers.Get().(*searchBuffer)
	buf, window := b.text[:min(part.Size, bodyBuffer)+utf8.UTFMax], b.window[:0]
	defer func() {
		b.window = window
		searchBuffers.Put(b)
	}()
	for held := 0; ; {
		n, err := r.Read(buf[held:])
		if err != nil && err != io.EOF {
			return false, err
		}
		text := buf[:held+n]
		whole := len(text)
		if err == nil {
			whole = wholeRunes(text)
		}
		window = fold(window, text[:whole])
		if found := matches(window); found || err != nil {
			return found, nil
		}
		held = copy(buf, text[whole:])
		window = slices.Delete(window, 0, max(0, len(window)-overlap))
	}
}

// wholeRunes is the length of text without a character that is cut off at its end.
func wholeRunes(text []byte) int {
	for i := max(0, len(text)-utf8.UTFMax+1); i < len(text); i++ {
		if !utf8.FullRune(text[i:]) {
			return i
		}
	}
	return len(text)
}

// HeaderContains is SEARCH's HEADER. It reads only the header.
func (m *Message) HeaderContains(name string, p Pattern) (bool, error) {
	return m.anyField(m.all(), func(f field) bool { return f.is(name) && p.in(valueText(f)) })
}

func valueText(f field) string { return decodeWords(strings.ReplaceAll(f.value(), "\t", " ")) }

func wholeText(f field) string { return decodeWords(unfold(f.raw)) }

// EnvelopeContains is SEARCH's SUBJECT, FROM, TO, CC or BCC, which match the field of
// that name as an envelope shows it. It reads only the header.
func (m *Message) EnvelopeContains(name string, p Pattern) (bool, error) {
	room := budget(maxDescribed)
	return m.anyField(m.all(), func(f field) bool {
		return f.is(name) && room.spend(f) && p.in(envelopeText(f))
	})
}

// envelopeText has addresses in two lines if any has a name, as one that is pasted may have its quotes or not.
func envelopeText(f field) string {
	if f.is("Subject") {
		return squeeze(decodeWords(f.value()))
	}
	list := parseAddresses(f.value())
	text := squeeze(decodeWords(formatAddresses(list)))
	if slices.ContainsFunc(list, func(a Address) bool { return a.Name != nil }) {
		text += "\n" + squeeze(decodeWords(formatQuoted(list, `"`)))
	}
	return text
}

func (m *Message) anyField(header span, matches func(field) bool) (bool, error) {
	s := m.scan(header, forHeader)
	defer s.release()
	for f := range s.fields {
		if matches(f) {
			return true, nil
		}
	}
	return false, s.err
}

// BodyContains is SEARCH's BODY. It looks in the parts that are text.
func (m *Message) BodyContains(p Pattern) (bool, error) { return m.contains(p, false) }

// TextContains is SEARCH's TEXT: BodyContains, and the header of every part.
func (m *Message) TextContains(p Pattern) (bool, error) { return m.contains(p, true) }

func (m *Message) contains(p Pattern, headers bool) (bool, error) {
	if len(p.folded) == 0 {
		return true, nil
	}
	root, err := m.Structure()
	if err != nil {
		return false, err
	}
	return anyPart(root, func(part *Part) (found bool, err error) {
		if headers {
			found, err = m.anyField(part.header, func(f field) bool { return p.in(wholeText(f)) })
		}
		if found || err != nil || !part.searched() {
			return found, err
		}
		return m.anyWindow(part, len(p.folded), func(text []byte) bool { return substring.InBytes(text, p.folded) })
	})
}

// anyPart tests a part, and then all that are inside it.
func anyPart(part *Part, matches func(*Part) (bool, error)) (bool, error) {
	if found, err := matches(part); found || err != nil {
		return found, err
	}
	for _, child := range part.inner() {
		if found, err := anyPart(child, matches); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// searched reports whether the part's own content is text.
func (p *Part) searched() bool { return p.inner() == nil && (p.Type == "text" || p.Type == "message") }
