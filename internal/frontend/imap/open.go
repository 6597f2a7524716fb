package imap

import (
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

const (
	readAhead    = 32  // how many bodies are ordered at once, from the disk or the peer
	headersAhead = 128 // and how many headers from the peer, at least
	// Later orders grow to what the link brings in this time, so that a client on a narrow one still hears from us.
	timePerOrder = 500 * time.Millisecond
)

// opener opens the messages that a command reads itself, in order of UID. It sees to it
// that those which are on a slow disk, or still on the peer, don't cost a trip each.
type opener struct {
	headersOnly bool        // the command reads no further
	ordered     mailbox.UID // the last that has been asked for ahead
	headers     map[mailbox.ContentID][]byte
	nextOrder   int // how many headers to ask for, by how long the last took
}

// readsPastHeader reports whether an item that needs a message's bytes needs more than its header.
func readsPastHeader(item command.Item) bool {
	if item.Kind != command.BodySection {
		return item.Kind != command.Envelope
	}
	piece := item.Section.Piece
	return len(item.Section.Path) > 0 || piece != message.Header && piece != message.HeaderFields && piece != message.HeaderFieldsNot
}

func (o *opener) open(s *session, e mailbox.Entry, upcoming []mailbox.Entry) (backend.Reader, error) {
	if o.headersOnly {
		return o.openHeader(s, e, upcoming)
	}
	began := time.Now()
	body, err := s.account.Read(s.ctx, e)
	if next := upcoming[:min(readAhead, len(upcoming))]; len(next) > 1 && e.UID > o.ordered && time.Since(began) > backend.SlowOpen {
		s.account.ReadAhead(next)
		o.ordered = next[len(next)-1].UID
	}
	return body, err
}

func (o *opener) openHeader(s *session, e mailbox.Entry, upcoming []mailbox.Entry) (backend.Reader, error) {
	if e.UID > o.ordered {
		next := append([]mailbox.Entry{e}, upcoming[:min(max(headersAhead, o.nextOrder)-1, len(upcoming))]...)
		// Without a link it asks again for the next message, or a link that returned would have to carry all their bodies, one by one.
		began := time.Now()
		headers, fetched, asked := s.account.RemoteHeaders(s.ctx, next)
		if asked {
			o.ordered = next[len(next)-1].UID
		}
		o.headers = headers
		o.nextOrder = min(batchSize, fetched*int(timePerOrder/(time.Since(began)+time.Millisecond)))
	}
	if text, remote := o.headers[e.Content]; remote {
		return header(text), nil
	}
	return s.account.Read(s.ctx, e)
}

// header stands in for a message. A parser may be offered less than it asks for, but fails if it needs more.
type header []byte

var errPastHeader = errors.New("only the message's header was fetched")

func (h header) ReadAt(p []byte, offset int64) (int, error) {
	n := copy(p, h[min(offset, int64(len(h))):])
	if n < len(p) {
		return n, errPastHeader
	}
	return n, nil
}

func (header) Close() error { return nil }
