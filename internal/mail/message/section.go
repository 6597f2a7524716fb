package message

import (
	"bytes"
	"io"
	"slices"
	"strings"
)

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

// Section returns BODY[s]. A section that doesn't exist is empty. Without a path,
// nothing but the header is read before the content is.
func (m *Message) Section(s Section) (Content, error) {
	within := m.all()
	if len(s.Path) > 0 {
		part, err := m.find(s.Path)
		switch {
		case part == nil:
			return Content{}, err
		case s.Piece == MIME:
			return m.content(part.header), nil
		case s.Piece == Whole:
			return m.content(part.body), nil
		case part.Body == nil:
			return Content{}, nil
		case s.Piece == Header:
			return m.content(part.Body.header), nil
		}
		within = part.body
	}

	switch s.Piece {
	case Whole:
		return m.content(within), nil
	case HeaderFields, HeaderFieldsNot:
		return m.measure(func() io.Reader {
			return m.filter(within, func(f field) bool {
				return f.blank || isAmong(string(f.name()), s.Fields) == (s.Piece == HeaderFields)
			})
		})
	}
	header := m.scan(within, forHeader)
	defer header.release()
	for range header.fields {
	}
	if s.Piece == Text {
		return m.content(span{header.pos, within.end}), header.err
	}
	return m.content(span{within.start, header.pos}), header.err
}

func isAmong(name string, names []string) bool {
	return name != "" && slices.ContainsFunc(names, func(n string) bool { return len(n) == len(name) && strings.EqualFold(n, name) })
}

// find returns the part with these numbers, or nil. Whatever is not a multipart
// has its own body as part 1.
func (m *Message) find(path []int) (*Part, error) {
	part, err := m.Structure()
	if err != nil {
		return nil, err
	}
	for i, n := range path {
		if i > 0 && part.Body != nil {
			part = part.Body
		}
		if n >= 1 && n <= len(part.Children) {
			part = part.Children[n-1]
		} else if n != 1 || part.Body == nil && i < len(path)-1 {
			return nil, nil
		}
	}
	return part, nil
}

// filter reads those fields of the header at the start of s that keep accepts.
func (m *Message) filter(s span, keep func(field) bool) io.Reader {
	header, ended := m.scan(s, forHeader), false
	return &chain{next: func() (io.Reader, error) {
		for !ended {
			f, ok := header.field()
			m.longestField = max(m.longestField, int64(cap(f.raw)))
			if ended = !ok || f.blank; ended {
				header.release()
			}
			switch {
			case !ok || !keep(f):
			case int64(len(f.raw)) < f.size():
				return m.open(f.span), nil
			default:
				return bytes.NewReader(f.raw), nil
			}
		}
		return nil, header.err
	}}
}
