package message

import (
	"bufio"
	"cmp"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
)

const (
	previewLength = 200       // characters (RFC 8970, section 3.3)
	maxPreviewed  = 256 << 10 // of a part; the styles in front of a newsletter's first words can be long
)

// Preview returns the first words of the message's text, in UTF-8. It passes over quotations, unless there is nothing else.
func (m *Message) Preview() (string, error) {
	root, err := m.Structure()
	if err != nil {
		return "", err
	}
	part := firstText(root)
	if part == nil {
		return "", nil
	}
	name, _ := lookup(part.Params, "charset")
	text, _ := toUTF8(name, m.decode(part))
	read := readPlain
	if part.is("text", "html") {
		read = readHTML
	}
	var own, quoted excerpt
	if err := read(io.LimitReader(text, maxPreviewed), &own, &quoted); err != nil && err != io.EOF {
		return "", err
	}
	if own.length == 0 && quoted.length > 0 {
		own.add('>')
		own.addAll(string(quoted.text))
	}
	return string(own.text), nil
}

// firstText returns the part that a reader sees first, or nil.
func firstText(p *Part) *Part {
	if p.is("multipart", "alternative") {
		if i := slices.IndexFunc(p.Children, func(c *Part) bool { return c.is("text", "plain") && c.Size > 0 }); i >= 0 {
			return p.Children[i]
		}
	}
	for _, child := range p.Children {
		if found := firstText(child); found != nil {
			return found
		}
	}
	if p.Type == "text" {
		return p
	}
	return nil
}

// excerpt is the start of a text, on one line.
type excerpt struct {
	text   []byte
	length int
	gap    bool // white space has come since the last character
	full   bool
}

func (e *excerpt) add(r rune) {
	switch {
	case unicode.IsSpace(r):
		e.gap = e.length > 0
	case unicode.IsControl(r) || r == '\uFEFF':
	case e.full || e.length == previewLength || e.gap && e.length+1 == previewLength:
		e.full = true
	default:
		if e.gap {
			e.text, e.length, e.gap = append(e.text, ' '), e.length+1, false
		}
		e.text, e.length = utf8.AppendRune(e.text, r), e.length+1
	}
}

func (e *excerpt) addAll(s string) {
	for _, r := range s {
		e.add(r)
	}
}

func readPlain(text io.Reader, own, quoted *excerpt) error {
	in := bufio.NewReader(text)
	for to, lineStart := own, true; !own.full; {
		r, _, err := in.ReadRune()
		switch {
		case err != nil:
			return err
		case lineStart && r == '>':
			to = quoted
		case r == '\n':
			to.add(r)
			to = own
		default:
			to.add(r)
		}
		lineStart = r == '\n'
	}
	return nil
}

func readHTML(text io.Reader, own, quoted *excerpt) error {
	tokens := html.NewTokenizer(text)
	for quotes, hidden := 0, false; !own.full; {
		to := own
		if quotes > 0 {
			to = quoted
		}
		switch kind := tokens.Next(); kind {
		case html.ErrorToken:
			return cmp.Or(tokens.Err(), io.EOF)
		case html.TextToken:
			if !hidden {
				to.addAll(string(tokens.Text()))
			}
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			name, _ := tokens.TagName()
			tag := string(name)
			hidden = kind == html.StartTagToken && (tag == "style" || tag == "script" || tag == "title")
			if tag == "blockquote" && kind == html.StartTagToken {
				quotes++
			} else if tag == "blockquote" && kind == html.EndTagToken {
				quotes = max(0, quotes-1)
			}
			if !strings.Contains(inlineTags, " "+tag+" ") {
				to.add(' ')
			}
		}
	}
	return nil
}

// inlineTags may stand inside a word.
const inlineTags = " a b big code em font i s small span strong sub sup u wbr "
