package message

import "strings"

// The characters that end a word.
const (
	phraseEnds = `()<>[]:;@\,"`     // RFC 5322, section 4.1
	atomEnds   = phraseEnds + "."   // RFC 5322, section 3.2.3
	tokenEnds  = phraseEnds + "/?=" // RFC 2045, section 5.1
)

// lexer takes the words of a structured header field off the front of its value.
// After each it passes blanks and comments. Copy it to be able to go back.
type lexer struct {
	rest    string
	comment string // the last one passed
}

func newLexer(value string) lexer {
	l := lexer{rest: value}
	l.pass(0)
	return l
}

func (l *lexer) done() bool { return l.rest == "" }

func (l *lexer) at(c byte) bool { return !l.done() && l.rest[0] == c }

func (l *lexer) accept(c byte) bool {
	if !l.at(c) {
		return false
	}
	l.pass(1)
	return true
}

// pass drops n bytes, and the blanks and comments after them. It stops at a comment that never ends.
func (l *lexer) pass(n int) {
	l.rest = strings.TrimLeft(l.rest[n:], " \t")
	for l.at('(') {
		text, n := enclosed(l.rest, ')')
		if n == 0 {
			return
		}
		l.comment = text
		l.rest = strings.TrimLeft(l.rest[n:], " \t")
	}
}

// enclosed unescapes the quoted string or comment that s starts with, and returns
// its length in s, or 0 if it never ends.
func enclosed(s string, closer byte) (string, int) {
	var text []byte
	for i, depth := 1, 1; i < len(s); i++ {
		switch c := s[i]; {
		case c == '\\' && i+1 < len(s):
			i++
		case c == closer:
			if depth--; depth == 0 {
				return string(text), i + 1
			}
		case c == s[0]:
			depth++
		}
		text = append(text, s[i])
	}
	return "", 0
}

// run takes characters up to a blank, a control character or one of ends.
func (l *lexer) run(ends string) string {
	n := 0
	for n < len(l.rest) && l.rest[n] > ' ' && l.rest[n] != 0x7f && strings.IndexByte(ends, l.rest[n]) < 0 {
		n++
	}
	s := l.rest[:n]
	if n > 0 {
		l.pass(n)
	}
	return s
}

// word takes a quoted string or a run. A quoted string that never ends takes all the rest, and fails.
func (l *lexer) word(ends string) (string, bool) {
	if !l.at('"') {
		s := l.run(ends)
		return s, s != ""
	}
	s, n := enclosed(l.rest, '"')
	if n == 0 {
		l.rest = ""
		return "", false
	}
	l.pass(n)
	return s, true
}

// squeeze trims blanks, and turns each run of them into one space.
func squeeze(s string) string {
	return strings.Join(strings.FieldsFunc(s, func(r rune) bool { return r == ' ' || r == '\t' }), " ")
}
