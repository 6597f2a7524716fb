package command

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/mail/message"
)

type Fetch struct {
	Set   wire.Set
	Items []Item // without repeats

	Changed  bool // only messages that changed after Since (RFC 7162, section 3.1.4.1)
	Since    mailbox.ModSeq
	Vanished bool
}

// ItemKind is a sort of thing that FETCH returns.
type ItemKind int

// The kinds from Envelope on need the message's bytes.
const (
	UID ItemKind = iota
	Flags
	ModSeq
	InternalDate
	SaveDate
	Size
	EmailID
	ThreadID
	Envelope
	Body
	BodyStructure
	Preview
	BinarySize
	BodySection
	BinarySection
)

// Item is one thing to fetch.
type Item struct {
	Kind    ItemKind
	Label   string // what the response calls it
	Section message.Section
	// The part of the section to return.
	Offset, Length int64
	MarksSeen      bool
}

// Has reports whether an item of this kind is asked for.
func (f *Fetch) Has(kind ItemKind) bool {
	return slices.ContainsFunc(f.Items, func(item Item) bool { return item.Kind == kind })
}

func (f *Fetch) add(item Item) {
	i := slices.IndexFunc(f.Items, func(have Item) bool { return have.Label == item.Label && have.Length == item.Length })
	if i < 0 {
		f.Items = append(f.Items, item)
	} else if item.MarksSeen {
		f.Items[i].MarksSeen = true
	}
}

func (p *parser) fetch(byUID bool) Fetch {
	f := Fetch{Set: p.set()}
	p.Space()
	if p.Peek() == '(' {
		p.nonEmpty(func() {
			f.add(p.item(p.Word()))
			p.limit(len(f.Items), maxFetchItems, "items")
		})
	} else {
		for _, name := range expandMacro(p.Word()) {
			f.add(p.item(name))
		}
	}
	if p.More() {
		p.nonEmpty(func() {
			switch p.Word() {
			case "CHANGEDSINCE":
				f.Changed, f.Since = true, p.modSeq()
			case "VANISHED":
				f.Vanished = true
			default:
				p.Fail("Unknown FETCH modifier")
			}
		})
	}
	if f.Vanished && !(byUID && f.Changed) {
		p.Fail("VANISHED needs UID FETCH and CHANGEDSINCE")
	}
	if f.Changed {
		f.add(p.item("MODSEQ"))
	}
	if byUID && !f.Has(UID) {
		f.Items = slices.Insert(f.Items, 0, p.item("UID"))
	}
	return f
}

func expandMacro(name string) []string {
	fast := []string{"FLAGS", "INTERNALDATE", "RFC822.SIZE"}
	switch name {
	case "FAST":
		return fast
	case "ALL":
		return append(fast, "ENVELOPE")
	case "FULL":
		return append(fast, "ENVELOPE", "BODY")
	}
	return []string{name}
}

// item reads the rest of an item that starts with this name.
func (p *parser) item(name string) Item {
	item := Item{Label: name, Length: math.MaxInt64}
	switch name {
	case "UID":
		item.Kind = UID
	case "FLAGS":
		item.Kind = Flags
	case "MODSEQ":
		item.Kind = ModSeq
	case "INTERNALDATE":
		item.Kind = InternalDate
	case "SAVEDATE":
		item.Kind = SaveDate
	case "PREVIEW":
		item.Kind = Preview
		p.Take(" (LAZY)") // a server may always answer at once (RFC 8970, section 4.1)
	case "RFC822.SIZE":
		item.Kind = Size
	case "EMAILID":
		item.Kind = EmailID
	case "THREADID":
		item.Kind = ThreadID
	case "ENVELOPE":
		item.Kind = Envelope
	case "BODYSTRUCTURE":
		item.Kind = BodyStructure
	case "RFC822":
		item.Kind, item.MarksSeen = BodySection, true
	case "RFC822.HEADER":
		item.Kind, item.Section.Piece = BodySection, message.Header
	case "RFC822.TEXT":
		item.Kind, item.Section.Piece, item.MarksSeen = BodySection, message.Text, true
	case "BODY", "BODY.PEEK":
		if name == "BODY" && p.Peek() != '[' {
			item.Kind = Body
			break
		}
		item.Kind, item.Label, item.MarksSeen = BodySection, "BODY", name == "BODY"
		p.section(&item)
		p.partial(&item)
	case "BINARY", "BINARY.PEEK":
		item.Kind, item.Label, item.MarksSeen = BinarySection, "BINARY", name == "BINARY"
		p.section(&item)
		p.partial(&item)
	case "BINARY.SIZE":
		item.Kind = BinarySize
		p.section(&item)
	default:
		p.Fail("Unknown FETCH item")
	}
	return item
}

func (p *parser) section(item *Item) {
	p.Expect("[")
	var parts []string
	more := p.Peek() != ']'
	for more && wire.IsDigit(p.Peek()) {
		n := int(p.Number(1, math.MaxUint32))
		item.Section.Path, parts = append(item.Section.Path, n), append(parts, strconv.Itoa(n))
		p.limit(len(parts), maxPath, "levels of parts")
		more = p.Take(".")
	}
	if more && item.Kind != BodySection {
		p.Fail("BINARY takes only part numbers")
	} else if more {
		parts = append(parts, p.piece(&item.Section))
	}
	p.Expect("]")
	item.Label += "[" + strings.Join(parts, ".") + "]"
}

// piece reads what follows a section's part numbers, and returns its label.
func (p *parser) piece(s *message.Section) string {
	name := p.Word()
	switch {
	case name == "HEADER":
		s.Piece = message.Header
	case name == "TEXT":
		s.Piece = message.Text
	case name == "MIME" && len(s.Path) > 0:
		s.Piece = message.MIME
	case name == "HEADER.FIELDS":
		s.Piece = message.HeaderFields
		name += p.fields(s)
	case name == "HEADER.FIELDS.NOT":
		s.Piece = message.HeaderFieldsNot
		name += p.fields(s)
	default:
		p.Fail("Unknown section")
	}
	return name
}

func (p *parser) fields(s *message.Section) string {
	var labels []string
	p.Space()
	p.nonEmpty(func() {
		field := p.AString()
		if strings.ContainsFunc(field, func(c rune) bool { return c < ' ' || c > '~' }) {
			p.Fail("That is no name of a header field")
		}
		field = strings.ToUpper(field)
		s.Fields, labels = append(s.Fields, field), append(labels, wire.AString(field))
		p.limit(len(labels), maxFieldNames, "header fields")
	})
	slices.Sort(s.Fields)
	s.Fields = slices.Compact(s.Fields)
	return " (" + strings.Join(labels, " ") + ")"
}

func (p *parser) partial(item *Item) {
	if !p.Take("<") {
		return
	}
	item.Offset = int64(p.Number(0, math.MaxInt64))
	p.Expect(".")
	item.Length = int64(p.Number(1, math.MaxInt64))
	p.Expect(">")
	item.Label += "<" + strconv.FormatInt(item.Offset, 10) + ">"
}
