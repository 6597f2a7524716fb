package message

import (
	"bytes"
	"slices"
	"strings"
	"unsafe"
)

// maxBoundary is how much of a boundary is compared. RFC 2046 allows 70 characters.
const maxBoundary = 200

// Structure reads the whole message.
func (m *Message) Structure() (*Part, error) {
	if m.root == nil {
		p := parser{scanner: m.scan(m.all(), forBody), room: maxDescribed, opensGlobal: m.opensGlobal}
		defer p.release()
		root := p.part(1, false, nil)
		if p.err != nil {
			return nil, p.err
		}
		m.root, m.metGlobal = root, p.metGlobal
		m.memory += int64(maxDescribed-p.room) + int64(p.parts)*int64(unsafe.Sizeof(*root))
	}
	return m.root, nil
}

// parser finds the parts of a message in one pass.
type parser struct {
	*scanner
	boundaries []string // of the multiparts that are open, outermost first
	parts      int
	room       budget

	opensGlobal, metGlobal bool // see Message
}

// part reads a part, up to the boundary that ends it. It fills in envelope, if there is one.
func (p *parser) part(depth int, inDigest bool, envelope *Envelope) *Part {
	p.parts++
	part := p.header(envelope)
	part.applyDefaults(inDigest)
	firstLine, headerEOL := p.lines, p.eol
	p.eol = 0

	boundary, hasBoundary := lookup(part.Params, "boundary")
	isGlobal := p.opensGlobal && part.is("message", "global")
	isMessage := isGlobal || part.is("message", "rfc822")
	p.metGlobal = p.metGlobal || isGlobal
	switch {
	case part.Type != "multipart" && !isMessage:
	case depth >= maxDepth || p.parts >= maxParts, isGlobal && part.isEncoded(): // the grammar has no message that isn't opened
		part.Type, part.Subtype = "application", "octet-stream"
	case isMessage:
		part.Subtype, part.Envelope = strings.ToLower(part.Subtype), new(Envelope)
		part.Body = p.part(depth+1, false, part.Envelope)
	default:
		if hasBoundary {
			p.children(part, depth, boundary)
		}
		if part.Children == nil { // IMAP's grammar has no multipart without parts
			empty := &Part{header: span{p.pos, p.pos}, body: span{p.pos, p.pos}}
			empty.applyDefaults(false)
			part.Children = []*Part{empty}
		}
	}

	level, _ := p.skipToBoundary()
	part.body.end, part.Lines = p.pos, p.lines-firstLine
	// The line ending before a boundary belongs to it (RFC 2046, section 5.1.1).
	if level >= 0 && part.body.size() == 0 && part.header.size() > 0 {
		part.header.end -= headerEOL
	} else if level >= 0 && p.eol > 0 {
		part.body.end -= p.eol
		part.Lines--
	}
	part.Size = part.body.size()
	return part
}

// header reads a part's header, which a boundary may cut short.
func (p *parser) header(envelope *Envelope) *Part {
	part := &Part{header: span{start: p.pos}}
	for {
		if level, _ := p.boundary(); level >= 0 {
			break
		}
		f, ok := p.field()
		if !ok || f.blank {
			part.hasBody = ok
			break
		}
		part.add(f, &p.room)
		if envelope != nil {
			envelope.add(f, &p.room)
		}
	}
	if envelope != nil {
		envelope.finish()
	}
	part.header.end, part.body.start = p.pos, p.pos
	return part
}

// children reads the parts of a multipart, up to its closing boundary or an outer one.
func (p *parser) children(parent *Part, depth int, boundary string) {
	own := len(p.boundaries)
	p.boundaries = append(p.boundaries, boundary[:min(len(boundary), maxBoundary)])
	for {
		level, closing := p.skipToBoundary()
		if level != own {
			break
		}
		p.line(0)
		cutShort := p.eol == 0
		p.eol = 0
		if closing || cutShort {
			break
		}
		parent.Children = append(parent.Children, p.part(depth+1, parent.is("multipart", "digest"), nil))
	}
	p.boundaries = p.boundaries[:own]
}

// skipToBoundary passes lines until boundary finds one, or to the end.
func (p *parser) skipToBoundary() (level int, closing bool) {
	for ; !p.atEnd(); p.line(0) {
		if level, closing := p.boundary(); level >= 0 {
			return level, closing
		}
	}
	return -1, false
}

// boundary tells which open multipart the next line is a boundary of, or -1. A line need
// only begin with the boundary (RFC 2046, section 5.1.1), so the longest one wins.
func (p *parser) boundary() (level int, closing bool) {
	level = -1
	if len(p.boundaries) == 0 || p.parts >= maxParts || string(p.peek(2)) != "--" {
		return level, false
	}
	line := bytes.TrimPrefix(p.peek(len("----")+maxBoundary), []byte("--"))
	for i, b := range slices.Backward(p.boundaries) {
		if (level < 0 || len(b) > len(p.boundaries[level])) && len(b) <= len(line) && string(line[:len(b)]) == b {
			level, closing = i, bytes.HasPrefix(line[len(b):], []byte("--"))
		}
	}
	return level, closing
}
