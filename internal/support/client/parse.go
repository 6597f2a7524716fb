package client

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// maxLiteral bounds what a server can make us allocate.
const maxLiteral = 1 << 30

// A Response is one response of an IMAP server, literals included.
type Response struct {
	Tag    string // "*", "+", or a command's tag
	Num    uint32 // the number before EXISTS, EXPUNGE and FETCH
	Kind   string // in upper case: OK, NO, BAD, BYE, FETCH, VANISHED, STATUS...
	Fields List   // what follows Kind; for OK, NO, BAD and BYE, the code in brackets
	Text   string // all that follows OK, NO, BAD, BYE or "+"
}

// A Value is an atom, a string, or a list in parentheses. NIL is an atom.
type Value struct {
	Bytes []byte
	List  List
}

// A List is a sequence of values.
type List []Value

func (v Value) String() string { return string(v.Bytes) }

// Uint returns the value as a number, or 0.
func (v Value) Uint() uint64 {
	n, _ := strconv.ParseUint(string(v.Bytes), 10, 64)
	return n
}

// At returns the value at an index, or an empty one.
func (l List) At(i int) Value {
	if i < 0 || i >= len(l) {
		return Value{}
	}
	return l[i]
}

// Get returns a name's value in a list of names and values, or an empty one.
func (l List) Get(name string) Value {
	for i := 0; i < len(l); i += 2 {
		if strings.EqualFold(l[i].String(), name) {
			return l.At(i + 1)
		}
	}
	return Value{}
}

func (c *IMAP) read() (Response, error) {
	c.extend()
	line, err := c.line()
	for c.lenient && err == nil && isNoise(line) {
		line, err = c.line()
	}
	if err != nil {
		return Response{}, err
	}
	var r Response
	r.Tag, line = c.word(line)
	if r.Tag == "+" {
		r.Text = line
		return r, nil
	}
	r.Kind, line = c.word(line)
	if n, err := strconv.ParseUint(r.Kind, 10, 32); err == nil {
		r.Num = uint32(n)
		r.Kind, line = c.word(line)
	}
	r.Kind = strings.ToUpper(r.Kind)
	switch r.Kind {
	case "OK", "NO", "BAD", "BYE", "PREAUTH":
		r.Text = line
		code, ok := strings.CutPrefix(line, "[")
		if !ok {
			return r, nil
		}
		line, _, _ = strings.Cut(code, "]")
	}
	p := parser{conn: &c.conn, rest: line, lenient: c.lenient}
	if c.lenient {
		r.Fields, err = p.fieldsOf(r)
	} else {
		r.Fields, err = p.list(false)
	}
	return r, err
}

func (c *IMAP) word(line string) (word, rest string) {
	word, rest, _ = strings.Cut(line, " ")
	if c.lenient {
		rest = strings.TrimLeft(rest, " ")
	}
	return word, rest
}

// A parser reads the values of one response, and the lines after its literals.
type parser struct {
	conn    *conn
	rest    string
	lenient bool
}

func (p *parser) list(nested bool) (List, error) {
	list := List{}
	for {
		p.rest = strings.TrimLeft(p.rest, " ")
		if p.rest == "" || p.rest[0] == ')' {
			if nested == (p.rest == "") {
				return nil, fmt.Errorf("unbalanced parentheses before %q", p.rest)
			}
			p.rest = strings.TrimPrefix(p.rest, ")")
			return list, nil
		}
		var v Value
		var err error
		switch {
		case p.rest[0] == '(' && p.atFlags(list):
			p.rest = p.rest[1:]
			v.List = p.flags()
		case p.rest[0] == '(':
			p.rest = p.rest[1:]
			v.List, err = p.list(true)
		case p.rest[0] == '"':
			v.Bytes, err = p.quoted()
		case p.atLiteral():
			v.Bytes, err = p.literal()
		default:
			v.Bytes = p.atom()
		}
		if err != nil {
			return nil, err
		}
		list = append(list, v)
	}
}

func (p *parser) quoted() ([]byte, error) {
	text := []byte{}
	for i := 1; i < len(p.rest); i++ {
		if p.rest[i] == '"' {
			p.rest = p.rest[i+1:]
			return text, nil
		}
		if p.rest[i] == '\\' && i+1 < len(p.rest) {
			i++
		}
		text = append(text, p.rest[i])
	}
	return nil, fmt.Errorf("unterminated string %s", p.rest)
}

func (p *parser) literal() ([]byte, error) {
	size, err := strconv.ParseUint(strings.Trim(p.rest, "~{}"), 10, 64)
	if err != nil || size > maxLiteral {
		return nil, fmt.Errorf("bad literal %q", p.rest)
	}
	text := make([]byte, size)
	for piece := range slices.Chunk(text, 1<<20) {
		if p.lenient { // a large message may come over a slow line
			p.conn.extend()
		}
		if _, err := io.ReadFull(p.conn.in, piece); err != nil {
			return nil, err
		}
	}
	p.rest, err = p.conn.line()
	return text, err
}

// atom takes a section in brackets, spaces and all, as part of the name before it.
func (p *parser) atom() []byte {
	end, inSection, group := 0, false, p.bracketsGroup()
	for ; end < len(p.rest); end++ {
		c := p.rest[end]
		if c == '[' || c == ']' {
			inSection = c == '[' && group
		} else if !inSection && (c == ' ' || c == '(' || c == ')') {
			break
		} else if c == '{' && p.lenient && literalAtEnd.MatchString(p.rest[end:]) { // with no space before it
			break
		}
	}
	text := []byte(p.rest[:end])
	p.rest = p.rest[end:]
	return text
}
