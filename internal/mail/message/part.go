package message

import "strings"

// Part is IMAP's BODYSTRUCTURE (RFC 9051, section 7.5.2), with every default applied.
// A nil is sent as NIL.
//
// A part with Children is a multipart. One with an Envelope is an enclosed message, and
// has Body and Lines too. One whose Type is "text" has Lines.
type Part struct {
	Type, Subtype     string
	Params            []Param
	ID, Description   *string
	Encoding          string
	Size, Lines       int64
	MD5               *string
	Disposition       *string
	DispositionParams []Param
	Language          []string
	Location          *string

	Children []*Part
	Envelope *Envelope
	Body     *Part

	encodedAs    string // what a label such as "base64;" means, though the structure doesn't show it
	header, body span
	hasBody      bool // the header ends with a blank line
}

// add takes in a Content- field. Of two with one name, the first counts.
func (p *Part) add(f field, room *budget) {
	name, ok := strings.CutPrefix(strings.ToLower(string(f.name())), "content-")
	if !ok || !room.spend(f) {
		return
	}
	value := f.value()
	l := newLexer(value)
	switch {
	case name == "type" && p.Type == "":
		if t := l.run(tokenEnds); t != "" && l.accept('/') {
			if sub := l.run(tokenEnds); sub != "" {
				p.Type, p.Subtype, p.Params = strings.ToLower(t), sub, l.params()
			}
		}
	case name == "transfer-encoding" && p.Encoding == "":
		if encoding := l.run(tokenEnds); l.done() {
			p.Encoding, p.encodedAs = encoding, ""
		} else if _, known := transferDecoder(encoding); known {
			p.encodedAs = encoding
		}
	case name == "disposition" && p.Disposition == nil:
		if p.Disposition = unlessEmpty(l.run(tokenEnds)); p.Disposition != nil {
			p.DispositionParams = l.params()
		}
	case name == "language" && p.Language == nil:
		for tag := l.run(atomEnds); tag != ""; tag = l.run(atomEnds) {
			if p.Language = append(p.Language, tag); !l.accept(',') {
				break
			}
		}
	case name == "id" && p.ID == nil:
		p.ID = &value
	case name == "description" && p.Description == nil:
		p.Description = &value
	case name == "md5" && p.MD5 == nil:
		p.MD5 = &value
	case name == "location" && p.Location == nil:
		p.Location = &value
	}
}

// applyDefaults follows RFC 2045, sections 5.2 and 6.1, and RFC 2046, section 5.1.5.
func (p *Part) applyDefaults(inDigest bool) {
	if p.Type == "" {
		p.Type, p.Subtype = "text", "plain"
		if inDigest {
			p.Type, p.Subtype = "message", "rfc822"
		}
	}
	if _, ok := lookup(p.Params, "charset"); !ok && p.Type == "text" {
		p.Params = append(p.Params, Param{"charset", "us-ascii"})
	}
	if p.Encoding == "" {
		p.Encoding = "7bit"
	}
}

func (p *Part) is(mediaType, subtype string) bool {
	return p.Type == mediaType && strings.EqualFold(p.Subtype, subtype)
}

// inner lists the parts directly inside p.
func (p *Part) inner() []*Part {
	if p.Body != nil {
		return []*Part{p.Body}
	}
	return p.Children
}
