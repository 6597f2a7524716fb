package message

import (
	"io"
	"iter"
	"slices"
	"strings"
)

// Field is a field of the message's header, as filters see it.
type Field struct {
	Name string
	rest string // what follows the colon
}

// NewField returns a field that no message has.
func NewField(name, value string) Field { return Field{name, value} }

// Fields is a header's fields. A stranger's message may have very many, so each takes only four bytes beyond its text.
type Fields struct {
	// Whole is false if some were left out, as they don't fit in a megabyte.
	Whole bool
	// LinesRead and BytesRead say what it took to find them.
	LinesRead, BytesRead int

	text string
	ends []int32
}

// Fields returns the header's fields of some names, or all if there are none.
func (m *Message) Fields(names ...string) (*Fields, error) {
	s := m.scan(m.all(), forHeader)
	defer s.release()
	var all strings.Builder
	all.Grow(int(min(m.size, headerBuffer)))
	fs := &Fields{ends: make([]int32, 0, 64), Whole: true}
	for f := range s.fields {
		if len(names) > 0 && !slices.ContainsFunc(names, f.is) {
			continue
		}
		if int64(all.Len())+f.end-f.start > maxField {
			fs.Whole = false
			break
		}
		all.Write(f.raw)
		fs.ends = append(fs.ends, int32(all.Len()))
	}
	fs.text, fs.LinesRead, fs.BytesRead = all.String(), int(s.lines), int(s.pos)
	return fs, s.err
}

// Len returns how many there are.
func (fs *Fields) Len() int { return len(fs.ends) }

// Named yields those of a name, in order. Case doesn't matter.
func (fs *Fields) Named(name string) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		var start int32
		for _, end := range fs.ends {
			raw := fs.text[start:end]
			if start = end; len(raw) <= len(name) {
				continue
			}
			if next := raw[len(name)]; next != ':' && next != ' ' && next != '\t' || !strings.EqualFold(raw[:len(name)], name) {
				continue
			}
			spelled, rest, found := strings.Cut(raw, ":")
			if spelled = strings.TrimRight(spelled, " \t"); found && len(spelled) == len(name) && !yield(Field{spelled, rest}) {
				return
			}
		}
	}
}

// Size returns the length of the field's value as it came.
func (f Field) Size() int { return len(f.rest) }

// Value returns the field on one line, without the space around it. A tab that folds it becomes a space, as its writer broke the line at one.
func (f Field) Value() string {
	value := strings.Trim(f.rest, " \t\r\n")
	if strings.ContainsAny(value, "\r\n\x00") {
		return unfold([]byte(strings.ReplaceAll(value, "\n\t", "\n ")))
	}
	return value
}

// Text is Value with its encoded words in UTF-8.
func (f Field) Text() string {
	value := f.Value()
	if strings.Contains(value, "=?") {
		return strings.TrimRight(decodeWords(value), " \t")
	}
	return value
}

// Addresses returns the addresses in the field, without groups and without any that are broken. It is not sound if it has only such.
func (f Field) Addresses() (addresses []string, sound bool) {
	broken := false
	for _, a := range parseAddresses(f.Value()) {
		switch {
		case a.Host == nil:
		case *a.Mailbox == missingMailbox || *a.Host == missingHost || *a.Host == syntaxError:
			broken = true
		default:
			addresses = append(addresses, *a.Mailbox+"@"+*a.Host)
		}
	}
	return addresses, len(addresses) > 0 || !broken
}

// HasBody reports whether the header ends with a blank line.
func (m *Message) HasBody() (bool, error) {
	s := m.scan(m.all(), forHeader)
	defer s.release()
	for {
		if f, ok := s.field(); !ok || f.blank {
			return ok, s.err
		}
	}
}

// Contents visits each part that is wanted, until visit returns false. A part's content is decoded, and in UTF-8 if it is
// text. That of an attached message is its header, and a multipart has two: its prologue and epilogue (RFC 5173, section 5.2).
func (m *Message) Contents(wanted func(*Part) bool, visit func(*Part, io.Reader) bool) error {
	root, err := m.Structure()
	if err == nil {
		m.contents(root, wanted, visit)
	}
	return err
}

func (m *Message) contents(p *Part, wanted func(*Part) bool, visit func(*Part, io.Reader) bool) bool {
	var own []io.Reader
	switch {
	case !wanted(p), !p.hasBody: // nor has the part that stands in for those of a broken multipart
	case p.Body != nil:
		own = []io.Reader{m.open(p.Body.header)}
	case len(p.Children) > 0: // each with the boundary beside it
		first, last := p.Children[0].header.start, p.Children[len(p.Children)-1].body.end
		own = []io.Reader{m.open(span{p.body.start, max(p.body.start, first)}), m.open(span{min(last, p.body.end), p.body.end})}
	case p.Type == "text":
		name, _ := lookup(p.Params, "charset")
		text, _ := toUTF8(name, m.decode(p))
		own = []io.Reader{text}
	default:
		own = []io.Reader{m.decode(p)}
	}
	for _, content := range own {
		if !visit(p, content) {
			return false
		}
	}
	for _, child := range p.inner() {
		if !m.contents(child, wanted, visit) {
			return false
		}
	}
	return true
}
