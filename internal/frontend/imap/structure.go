package imap

import (
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/mail/message"
)

// The grammar of these is in RFC 9051, section 9: "envelope" and "body".

func writeEnvelope(w *wire.Writer, e *message.Envelope) {
	w.Raw("(")
	writeStrings(w, e.Date, e.Subject)
	for _, addresses := range [][]message.Address{e.From, e.Sender, e.ReplyTo, e.To, e.Cc, e.Bcc} {
		w.Raw(" ")
		writeList(w, addresses, "", func(a message.Address) {
			w.Raw("(")
			writeStrings(w, a.Name, a.Route, a.Mailbox, a.Host)
			w.Raw(")")
		})
	}
	w.Raw(" ")
	writeStrings(w, e.InReplyTo, e.MessageID)
	w.Raw(")")
}

// writePart writes BODY, or if extended BODYSTRUCTURE.
func writePart(w *wire.Writer, p *message.Part, extended bool) {
	w.Raw("(")
	if len(p.Children) > 0 {
		for _, child := range p.Children {
			writePart(w, child, extended)
		}
		w.Raw(" ")
		w.String(p.Subtype)
	} else {
		writeLeaf(w, p, extended)
	}
	if extended {
		writeExtensions(w, p)
	}
	w.Raw(")")
}

func writeLeaf(w *wire.Writer, p *message.Part, extended bool) {
	writeStrings(w, &p.Type, &p.Subtype)
	w.Raw(" ")
	writeParams(w, p.Params)
	w.Raw(" ")
	writeStrings(w, p.ID, p.Description, &p.Encoding)
	w.Printf(" %d", p.Size)
	if p.Envelope != nil {
		w.Raw(" ")
		writeEnvelope(w, p.Envelope)
		w.Raw(" ")
		writePart(w, p.Body, extended)
	}
	if p.Envelope != nil || p.Type == "text" {
		w.Printf(" %d", p.Lines)
	}
}

func writeExtensions(w *wire.Writer, p *message.Part) {
	w.Raw(" ")
	if len(p.Children) > 0 {
		writeParams(w, p.Params)
	} else {
		w.NString(p.MD5)
	}
	if p.Disposition == nil {
		w.Raw(" NIL ")
	} else {
		w.Raw(" (")
		w.String(*p.Disposition)
		w.Raw(" ")
		writeParams(w, p.DispositionParams)
		w.Raw(") ")
	}
	writeList(w, p.Language, " ", w.String)
	w.Raw(" ")
	w.NString(p.Location)
}

func writeParams(w *wire.Writer, params []message.Param) {
	writeList(w, params, " ", func(p message.Param) { writeStrings(w, &p.Name, &p.Value) })
}

func writeStrings(w *wire.Writer, texts ...*string) {
	for i, text := range texts {
		if i > 0 {
			w.Raw(" ")
		}
		w.NString(text)
	}
}

// writeList writes items in parentheses, or NIL if there are none.
func writeList[T any](w *wire.Writer, items []T, separator string, write func(T)) {
	if len(items) == 0 {
		w.Raw("NIL")
		return
	}
	w.Raw("(")
	for i, item := range items {
		if i > 0 {
			w.Raw(separator)
		}
		write(item)
	}
	w.Raw(")")
}
