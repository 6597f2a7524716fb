package sieve

import (
	"html"
	"io"
	"regexp"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/mail/message"
)

// body follows RFC 5173.
func (a *arguments) body() test {
	m, transform, types := a.matcher(), "text", texts{{source: "text"}, {source: "application/xhtml+xml"}}
	takeTransform := a.oneOf("transform", &transform, "raw", "content", "text")
	a.tags(m.tag, func(tag string) bool {
		if tag == "content" {
			types = a.texts()
		}
		return takeTransform(tag)
	})
	m.takeKeys()
	m.captures = false // section 6
	return func(r *run) bool {
		contents := r.contents(transform, types.in(r))
		for _, content := range contents {
			r.spend(stepEffort + len(content)/4)
		}
		return m.any(r, contents...)
	}
}

// bodyView is the body as some tests have asked for it. Scripts tend to ask for the same many times.
type bodyView struct {
	transform string
	types     []string
	contents  []string
}

func (r *run) contents(transform string, types []string) []string {
	if last := r.body; last.transform == transform && slices.Equal(last.types, types) {
		return last.contents
	}
	if r.rawBody(); !r.hasBody { // section 3: it matches nothing, not even ""
		return nil
	}
	view, room := bodyView{transform: transform, types: types}, int64(maxBody)
	read := func(from io.Reader) string {
		var s strings.Builder
		n, err := io.Copy(&s, io.LimitReader(from, room))
		r.check(err)
		r.spend(int(n))
		room -= n
		return s.String()
	}
	if transform == "raw" {
		view.contents = []string{read(r.rawBody().Reader())}
	} else {
		wanted := func(p *message.Part) bool {
			r.spend(stepEffort * len(types))
			return slices.ContainsFunc(types, func(t string) bool { // section 5.2
				return t == "" || strings.EqualFold(t, p.Type) || strings.EqualFold(t, p.Type+"/"+p.Subtype)
			})
		}
		r.check(r.Mail.Contents(wanted, func(p *message.Part, from io.Reader) bool {
			r.spend(partEffort + int(p.Size/16)) // what decodes to nothing costs too
			content := read(from)
			if transform == "text" && (strings.EqualFold(p.Subtype, "html") || strings.EqualFold(p.Subtype, "xhtml+xml")) {
				r.spend(8 * len(content))
				content = html.UnescapeString(markup.ReplaceAllString(content, "$1"))
			}
			view.contents = append(view.contents, content)
			return room > 0
		}))
	}
	r.body = view
	return view.contents
}

// rawBody finds the end of the header only once, as that may be far.
func (r *run) rawBody() message.Content {
	if !r.raw.Exists() {
		var err error
		r.raw, err = r.Mail.Section(message.Section{Piece: message.Text})
		r.check(err)
		if r.hasBody = r.raw.Size > 0; !r.hasBody {
			r.hasBody, err = r.Mail.HasBody()
			r.check(err)
		}
	}
	return r.raw
}

// markup is what a reader of HTML doesn't see, but for its one group: the text of a CDATA section.
var markup = regexp.MustCompile(`(?is)<!--.*?(?:-->|$)|<style\b.*?(?:</style>|$)|<script\b.*?(?:</script>|$)|<!\[CDATA\[(.*?)(?:\]\]>|$)|` +
	`<[a-z/!](?:=\s*"[^"]*"|=\s*'[^']*'|[^>])*(?:>|$)`)
