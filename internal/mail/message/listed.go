package message

import (
	"encoding/binary"
	"slices"
	"strings"
)

// listedFields are the header fields that clients ask for to list a folder, or search by.
// Summaries that are stored have just these, so a change needs a new kind of summary.
var listedFields = []string{
	"bcc", "cc", "content-description", "content-transfer-encoding", "content-type", "date", "disposition-notification-to",
	"from", "importance", "in-reply-to", "lines", "list-id", "list-post", "list-subscribe", "list-unsubscribe", "message-id",
	"newsgroups", "priority", "references", "reply-to", "sender", "subject", "to", "x-label", "x-original-to", "x-priority",
}

// Listed reports whether ListedFields keeps the fields of this name.
func Listed(name string) bool {
	_, found := slices.BinarySearch(listedFields, strings.ToLower(name))
	return found
}

// ListedFields returns the header without the fields that aren't Listed, or "" if that has more bytes than most.
// For any question about the rest, it is a message that gives the same answer as this one.
func (m *Message) ListedFields(most int) (string, error) {
	s := m.scan(m.all(), forHeader)
	defer s.release()
	var kept []byte
	for {
		f, ok := s.field()
		if ok && (f.blank || Listed(string(f.name()))) {
			if int64(len(kept))+f.size() > int64(most) {
				return "", nil
			}
			kept = append(kept, f.raw...)
		}
		if !ok || f.blank {
			return string(kept), s.err
		}
	}
}

// PickFields is the section HEADER.FIELDS, from what ListedFields has returned. It spares a listing the cost of a Message.
func PickFields(listed string, names []string) string {
	var picked strings.Builder
	picked.Grow(len(listed))
	wanted := false
	for line := range strings.Lines(listed) {
		if !isBlank(line[0]) { // or else it continues a field
			name, _, isField := strings.Cut(line, ":")
			name = strings.TrimRight(name, " \t")
			wanted = !isField || isAmong(name, names)
		}
		if wanted {
			picked.WriteString(line)
		}
	}
	return picked.String()
}

// SearchText is the fields that EnvelopeContains looks at, ready to be compared. After a byte that keeps
// it from being empty, each has a byte for its place in searchedFields, two of length, and its folded text.
type SearchText string

var searchedFields = [...]string{"SUBJECT", "FROM", "TO", "CC", "BCC"}

// SearchText reads only the header. It returns "" if the text would have more bytes than most, which is below 64 KiB.
func (m *Message) SearchText(most int) (SearchText, error) {
	text := []byte{0}
	tooLong, err := m.anyField(m.all(), func(f field) bool {
		place := slices.IndexFunc(searchedFields[:], f.is)
		if place >= 0 && len(f.raw) <= most {
			start := len(text)
			text = fold(append(text, byte(place), 0, 0), []byte(envelopeText(f)))
			binary.BigEndian.PutUint16(text[start+1:], uint16(len(text)-start-3))
		}
		return place >= 0 && max(len(f.raw), len(text)) > most
	})
	if tooLong || err != nil {
		return "", err
	}
	return SearchText(text), nil
}

// Contains is EnvelopeContains, for a name in capitals.
func (t SearchText) Contains(name string, p Pattern) bool {
	place := slices.Index(searchedFields[:], name)
	for rest := string(t[1:]); len(rest) >= 3; {
		end := min(len(rest), 3+int(rest[1])<<8+int(rest[2]))
		if int(rest[0]) == place && strings.Contains(rest[3:end], p.text) {
			return true
		}
		rest = rest[end:]
	}
	return false
}
