package message

import (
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
