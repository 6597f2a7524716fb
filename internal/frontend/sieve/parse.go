package sieve

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"
)

// node is a command or a test (RFC 5228, section 8.2).
type node struct {
	name      string // in lower case
	line      int
	arguments []argument
	tests     []*node
	testList  bool // the tests were in parentheses
	block     []*node
	hasBlock  bool
}

type argumentKind uint8

const (
	aTag argumentKind = iota
	aNumber
	aString
	aList
)

type argument struct {
	kind    argumentKind
	tag     string // in lower case, without its colon
	number  int64
	strings []string
	extents []extent // of each string
}

// extent is a run of a script's bytes.
type extent struct{ start, end int }

type parser struct {
	size  int // of the whole script
	rest  string
	line  int
	depth int
}

func parse(source string) []*node {
	p := &parser{size: len(source), rest: source, line: 1}
	if !utf8.ValidString(source) || strings.Contains(source, "\x00") {
		fail(1, "the script is not UTF-8 text")
	}
	commands := p.commands()
	if p.rest != "" {
		p.expected("a command")
	}
	return commands
}

func (p *parser) expected(what string) {
	if p.rest == "" {
		fail(p.line, "expected %s, but the script ends", what)
	}
	found, _ := utf8.DecodeRuneInString(p.rest)
	fail(p.line, "expected %s, but found %q", what, found)
}

// take passes n bytes, and returns them.
func (p *parser) take(n int) string {
	taken := p.rest[:n]
	p.rest, p.line = p.rest[n:], p.line+strings.Count(taken, "\n")
	return taken
}

// takeLine passes the rest of a line, and returns it without its ending.
func (p *parser) takeLine() string {
	line, _, ended := strings.Cut(p.rest, "\n")
	if p.take(len(line)); ended {
		p.take(1)
	}
	return strings.TrimSuffix(line, "\r")
}

// next passes space and comments, and returns the byte that follows, or 0.
func (p *parser) next() byte {
	for p.rest != "" {
		switch c := p.rest[0]; {
		case c == ' ' || c == '\t' || c == '\r' || c == '\n':
			p.take(1)
		case c == '#':
			p.takeLine()
		case strings.HasPrefix(p.rest, "/*"):
			end := strings.Index(p.rest[2:], "*/")
			if end < 0 {
				fail(p.line, "the comment has no end")
			}
			p.take(end + len("/**/"))
		default:
			return c
		}
	}
	return 0
}

func (p *parser) accept(c byte) bool {
	found := p.next() == c
	if found {
		p.take(1)
	}
	return found
}

func (p *parser) expect(c byte) {
	if !p.accept(c) {
		p.expected(strconv.QuoteRune(rune(c)))
	}
}

func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' || c == '_' }

// prefix returns how many of the first bytes of s are of a class.
func prefix(s string, in func(byte) bool) (n int) {
	for n < len(s) && in(s[n]) {
		n++
	}
	return n
}

// identifierAt returns the length of the identifier that s begins with, or 0.
func identifierAt(s string) int {
	if s == "" || !isLetter(s[0]) {
		return 0
	}
	return prefix(s, func(c byte) bool { return isLetter(c) || isDigit(c) })
}

func (p *parser) identifier(what string) string {
	const longest = 64
	n := identifierAt(p.rest)
	if n == 0 || n > longest {
		p.expected(what)
	}
	return strings.ToLower(p.take(n))
}

func (p *parser) commands() (all []*node) {
	for isLetter(p.next()) {
		n := p.node()
		if n.hasBlock = p.accept('{'); n.hasBlock {
			p.nested(func() { n.block = p.commands() })
			p.expect('}')
		} else {
			p.expect(';')
		}
		all = append(all, n)
	}
	return all
}

func (p *parser) nested(inner func()) {
	if p.depth++; p.depth > maxNesting {
		fail(p.line, "blocks and tests are nested more than %d deep", maxNesting)
	}
	inner()
	p.depth--
}

// node reads a name, its arguments and its tests.
func (p *parser) node() *node {
	p.next()
	n := &node{line: p.line, name: p.identifier("a command or a test")}
	for a, ok := p.argument(); ok; a, ok = p.argument() {
		n.arguments = append(n.arguments, a)
	}
	if n.testList = p.accept('('); n.testList || isLetter(p.next()) {
		p.nested(func() {
			for more := true; more; more = n.testList && p.accept(',') {
				n.tests = append(n.tests, p.node())
			}
		})
	}
	if n.testList {
		p.expect(')')
	}
	return n
}

func (p *parser) argument() (a argument, ok bool) {
	switch {
	case p.accept(':'):
		return argument{kind: aTag, tag: p.identifier("a tag's name")}, true
	case isDigit(p.next()):
		return argument{kind: aNumber, number: p.number()}, true
	case p.accept('['):
		for more := true; more; more = p.accept(',') {
			if !p.stringFor(&a) {
				p.expected("a string")
			}
		}
		p.expect(']')
		a.kind = aList
		return a, true
	}
	a.kind = aString
	ok = p.stringFor(&a)
	return a, ok
}

// stringFor adds a string to an argument, if one comes next.
func (p *parser) stringFor(a *argument) bool {
	p.next()
	start := p.size - len(p.rest)
	s, ok := p.string()
	if ok {
		a.strings, a.extents = append(a.strings, s), append(a.extents, extent{start, p.size - len(p.rest)})
	}
	return ok
}

// number follows section 2.4.1.
func (p *parser) number() int64 {
	n, err := strconv.ParseInt(p.take(prefix(p.rest, isDigit)), 10, 64)
	shift := 0
	if p.rest != "" {
		if shift = 10 * (strings.IndexByte("kmg", p.rest[0]|0x20) + 1); shift > 0 {
			p.take(1)
		}
	}
	if err != nil || n > math.MaxInt64>>shift {
		fail(p.line, "the number is too large")
	}
	return n << shift
}

// string follows section 2.4.2. Its lines end with CRLF, whatever the script's do.
func (p *parser) string() (s string, ok bool) {
	const multiLine = "text:"
	switch {
	case p.accept('"'):
		return p.quoted(), true
	case len(p.rest) >= len(multiLine) && strings.EqualFold(p.rest[:len(multiLine)], multiLine):
		p.take(len(multiLine))
		return p.lines(), true
	}
	return "", false
}

func (p *parser) quoted() string {
	var s strings.Builder
	for i := 0; i < len(p.rest); i++ {
		switch c := p.rest[i]; {
		case c == '"':
			p.take(i + 1)
			return s.String()
		case c == '\\' && i+1 < len(p.rest):
			i++
		case c == '\n' && !strings.HasSuffix(s.String(), "\r"):
			s.WriteByte('\r')
		}
		s.WriteByte(p.rest[i])
	}
	fail(p.line, "the string has no end")
	return ""
}

func (p *parser) lines() string {
	began := p.line
	if rest := strings.TrimLeft(p.takeLine(), " \t"); rest != "" && rest[0] != '#' {
		fail(began, "text: must be the last word on its line")
	}
	var s strings.Builder
	for p.rest != "" {
		line := p.takeLine()
		if line == "." {
			return s.String()
		}
		if strings.HasPrefix(line, "..") {
			line = line[1:]
		}
		s.WriteString(line + "\r\n")
	}
	fail(began, "the text has no line with only a dot to end it")
	return ""
}
