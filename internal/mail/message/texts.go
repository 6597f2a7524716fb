package message

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// TextsVersion names what Texts gives for a message. Search indexes are made again when it changes.
// Raise its number with any change to parsing, decoding or folding that could alter a search's answer.
const TextsVersion = "2 " + unicode.Version + " " + norm.Version

// A Scope is one kind of a message's text.
type Scope uint8

const (
	bodyScope    Scope = iota
	headersScope       // all fields, of all parts
	fieldScopes        // the first of those for searchedFields

	// Scopes is how many there are.
	Scopes = int(fieldScopes) + len(searchedFields)
)

func scopeOfField(name string) Scope {
	for i, searched := range searchedFields {
		if len(name) == len(searched) && strings.EqualFold(name, searched) {
			return fieldScopes + Scope(i)
		}
	}
	return headersScope
}

// A Term is a search key as an index sees it. A message matches the key only if one of its Texts in those scopes contains Folded.
type Term struct {
	Scopes []Scope
	Folded []byte
}

// InBody returns the term for BodyContains.
func (p Pattern) InBody() Term { return Term{[]Scope{bodyScope}, p.folded} }

// InText returns the term for TextContains.
func (p Pattern) InText() Term { return Term{[]Scope{bodyScope, headersScope}, p.folded} }

// InField returns the term for HeaderContains and EnvelopeContains.
func (p Pattern) InField(name string) Term { return Term{[]Scope{scopeOfField(name)}, p.folded} }

// A TextSink takes the texts of a message.
type TextSink interface {
	// Begin starts another text.
	Begin(Scope)
	// Add takes more of it: whole characters, valid only during the call. It reports whether the sink has had enough.
	Add(folded []byte) (enough bool)
}

// Texts gives a sink all that any search of the message compares with its pattern, in that form.
func (m *Message) Texts(sink TextSink) error {
	var text []byte
	add := func(scope Scope, s string) bool {
		sink.Begin(scope)
		text = fold(text[:0], []byte(s))
		return sink.Add(text)
	}
	enough, err := m.anyField(m.all(), func(f field) bool {
		scope := scopeOfField(string(f.name()))
		return add(scope, valueText(f)) || scope != headersScope && add(scope, envelopeText(f))
	})
	if enough || err != nil {
		return err
	}
	root, err := m.Structure()
	if err != nil {
		return err
	}
	_, err = anyPart(root, func(part *Part) (bool, error) {
		enough, err := m.anyField(part.header, func(f field) bool { return add(headersScope, wholeText(f)) })
		if enough || err != nil || !part.searched() {
			return enough, err
		}
		sink.Begin(bodyScope)
		return m.anyWindow(part, 0, sink.Add)
	})
	return err
}
