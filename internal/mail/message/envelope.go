package message

import "strings"

// Envelope is IMAP's ENVELOPE (RFC 9051, section 7.5.2), with every default applied.
// A nil is sent as NIL.
type Envelope struct {
	Date, Subject                      *string
	From, Sender, ReplyTo, To, Cc, Bcc []Address
	InReplyTo, MessageID               *string
}

// Envelope reads only the header.
func (m *Message) Envelope() (*Envelope, error) {
	s := m.scan(m.all(), forHeader)
	defer s.release()
	e, room := new(Envelope), budget(maxDescribed)
	for f := range s.fields {
		e.add(f, &room)
	}
	e.finish()
	m.memory += int64(maxDescribed - room)
	return e, s.err
}

// add takes in a header field, if it is one of the envelope's.
func (e *Envelope) add(f field, room *budget) {
	var text **string
	var list *[]Address
	switch strings.ToLower(string(f.name())) {
	case "date":
		text = &e.Date
	case "subject":
		text = &e.Subject
	case "in-reply-to":
		text = &e.InReplyTo
	case "message-id":
		text = &e.MessageID
	case "from":
		list = &e.From
	case "sender":
		list = &e.Sender
	case "reply-to":
		list = &e.ReplyTo
	case "to":
		list = &e.To
	case "cc":
		list = &e.Cc
	case "bcc":
		list = &e.Bcc
	}
	switch {
	case text != nil && room.spend(f):
		*text = new(f.value())
	case list != nil && room.spend(f):
		*list = append(*list, parseAddresses(f.value())...)
	}
}

func (e *Envelope) finish() {
	if e.Subject != nil {
		e.Subject = new(squeeze(*e.Subject))
	}
	if e.Sender == nil {
		e.Sender = e.From
	}
	if e.ReplyTo == nil {
		e.ReplyTo = e.From
	}
}

// budget is the memory left for parsed header fields.
type budget int

// spend reports whether there is room for f. A list takes far more memory parsed than written.
func (b *budget) spend(f field) bool {
	const perItem = 128
	cost := budget(len(f.raw))
	for _, c := range f.raw {
		if c == ',' || c == ';' || c == ':' {
			cost += perItem
		}
	}
	if cost > *b {
		return false
	}
	*b -= cost
	return true
}
