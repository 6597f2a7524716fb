package message

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A sort holds the keys of a whole folder, so it looks no further than this.
const (
	maxSubjectKey = 256 // bytes
	maxAddressKey = 96
	maxReferences = 64 // the first, and the last so many less one

	maxSortedField = 4 << 10 // of a field that one of the texts comes from
)

// Keys is what SORT and THREAD need to know of a message (RFC 5256, RFC 5957). Its texts compare as bytes.
type Keys struct {
	Sent    int64 // Unix seconds
	HasSent bool
	Reply   bool // the subject said that it is a reply, or was forwarded

	Subject                string // the base subject
	From, To, Cc           string // the first address's local part
	DisplayFrom, DisplayTo string

	id, references string // MessageIDs, end to end
}

// MessageID is a hash that stands for the value of a Message-ID field.
type MessageID uint64

const messageIDSize = 8

func firstID(ids string) MessageID {
	return MessageID(binary.BigEndian.Uint64([]byte(ids[:messageIDSize])))
}

// ID returns the message's own, if it has one.
func (k *Keys) ID() (MessageID, bool) {
	if len(k.id) < messageIDSize {
		return 0, false
	}
	return firstID(k.id), true
}

// References yields the message's ancestors, oldest first.
func (k *Keys) References(yield func(MessageID) bool) {
	for rest := k.references; len(rest) >= messageIDSize && yield(firstID(rest)); {
		rest = rest[messageIDSize:]
	}
}

// Keys reads only the header. Of two fields with one name, the first counts.
func (m *Message) Keys() (Keys, error) {
	s := m.scan(m.all(), forHeader)
	defer s.release()
	var date, subject, from, to, cc, id, inReplyTo, references *string
	for f := range s.fields {
		var value **string
		switch strings.ToLower(string(f.name())) {
		case "date":
			value = &date
		case "subject":
			value = &subject
		case "from":
			value = &from
		case "to":
			value = &to
		case "cc":
			value = &cc
		case "message-id":
			value = &id
		case "in-reply-to":
			value = &inReplyTo
		case "references":
			value = &references
		}
		if value != nil && *value == nil {
			*value = new(f.value())
		}
	}
	text := func(value *string, most int) string {
		if value == nil {
			return ""
		}
		return clip(*value, most)
	}
	var k Keys
	sent, hasSent := ParseDate(text(date, maxSortedField))
	k.Sent, k.HasSent = sent.Unix(), hasSent
	k.Subject, k.Reply = baseSubject(squeeze(folded(decodeWords(text(subject, maxSortedField)))))
	k.Subject = clip(k.Subject, maxSubjectKey)
	k.From, k.DisplayFrom = addressKeys(text(from, maxSortedField))
	k.To, k.DisplayTo = addressKeys(text(to, maxSortedField))
	k.Cc, _ = addressKeys(text(cc, maxSortedField))
	k.id = clip(messageIDs(text(id, maxField)), messageIDSize)
	if k.references = messageIDs(text(references, maxField)); k.references == "" {
		k.references = clip(messageIDs(text(inReplyTo, maxField)), messageIDSize)
	} else if extra := len(k.references) - maxReferences*messageIDSize; extra > 0 {
		k.references = k.references[:messageIDSize] + k.references[messageIDSize+extra:]
	}
	return k, s.err
}

func clip(s string, most int) string { return s[:min(len(s), most)] }

func folded(s string) string { return string(fold(nil, []byte(s))) }

// addressKeys returns what a list sorts by: plainly, and as it is displayed (RFC 5957, section 3).
func addressKeys(value string) (plain, display string) {
	list := parseAddresses(value)
	if len(list) == 0 || list[0].Mailbox == nil {
		return "", ""
	}
	first := list[0]
	if plain = *first.Mailbox; first.Name != nil {
		display = decodeWords(*first.Name)
	}
	if display == "" {
		if display = plain; first.Host != nil {
			display += "@" + *first.Host
		}
	}
	return clip(folded(plain), maxAddressKey), clip(folded(display), maxAddressKey)
}

// messageIDs returns the valid ones of a field, end to end. Quotes and blanks make no difference (RFC 5256, section 3).
func messageIDs(value string) string {
	var ids []byte
	for {
		before, rest, closed := strings.Cut(value, ">")
		if !closed {
			return string(ids)
		}
		if open := strings.LastIndexByte(before, '<'); open >= 0 && strings.Contains(before[open:], "@") {
			ids = binary.BigEndian.AppendUint64(ids, xxhash.Sum64String(unquoter.Replace(before[open+1:])))
		}
		value = rest
	}
}

var unquoter = strings.NewReplacer(`"`, "", " ", "", "\t", "")

// baseSubject follows RFC 5256, section 2.1, for a subject that is in capitals and has single spaces.
func baseSubject(s string) (_ string, reply bool) {
	for {
		if s = strings.Trim(s, " "); strings.HasSuffix(s, "(FWD)") {
			s, reply = strings.TrimSuffix(s, "(FWD)"), true
		} else if rest, ok := cutReply(s); ok {
			s, reply = rest, true
		} else if rest := cutBlob(s); rest != s && rest != "" {
			s = rest
		} else if strings.HasPrefix(s, "[FWD:") && strings.HasSuffix(s, "]") {
			s, reply = s[len("[FWD:"):len(s)-1], true
		} else {
			return s, reply
		}
	}
}

// cutReply takes "Re:", "Fwd [2]:" and the like off the front.
func cutReply(s string) (string, bool) {
	for _, word := range [...]string{"RE", "FWD", "FW"} {
		if rest, ok := strings.CutPrefix(s, word); ok {
			return strings.CutPrefix(cutBlob(strings.TrimLeft(rest, " ")), ":")
		}
	}
	return s, false
}

// cutBlob takes "[list] " off the front, if it is there.
func cutBlob(s string) string {
	if inside, ok := strings.CutPrefix(s, "["); ok {
		if end := strings.IndexAny(inside, "[]"); end >= 0 && inside[end] == ']' {
			return strings.TrimLeft(inside[end+1:], " ")
		}
	}
	return s
}

// The encoded form is the date, a byte of flags, and then each text behind two bytes of length.
const (
	keysHead    = 9
	hasSentFlag = 1
	replyFlag   = 2
)

func (k *Keys) texts() [8]*string {
	return [...]*string{&k.Subject, &k.From, &k.To, &k.Cc, &k.DisplayFrom, &k.DisplayTo, &k.id, &k.references}
}

// Encode returns the keys in a form that can be stored.
func (k *Keys) Encode() string {
	var flags byte
	if k.HasSent {
		flags |= hasSentFlag
	}
	if k.Reply {
		flags |= replyFlag
	}
	b := append(binary.BigEndian.AppendUint64(nil, uint64(k.Sent)), flags)
	for _, text := range k.texts() {
		b = append(binary.BigEndian.AppendUint16(b, uint16(len(*text))), *text...)
	}
	return string(b)
}

// Decode undoes Encode, and reports whether it could. It copies nothing, which package codec would: a sort calls it for every message.
func (k *Keys) Decode(s string) bool {
	if len(s) < keysHead {
		return false
	}
	flags := s[keysHead-1]
	k.Sent, k.HasSent, k.Reply = int64(binary.BigEndian.Uint64([]byte(s[:8]))), flags&hasSentFlag != 0, flags&replyFlag != 0
	s = s[keysHead:]
	for _, text := range k.texts() {
		if len(s) < 2 {
			return false
		}
		end := 2 + int(s[0])<<8 + int(s[1])
		if end > len(s) {
			return false
		}
		*text, s = s[2:end], s[end:]
	}
	return s == ""
}
