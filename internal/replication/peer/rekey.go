package peer

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A link must not outlive the last key that its ends share, as that may have been stolen. Nor should a rotation break it.
// So a side whose keys change shows, on the link, that it holds the new ones. A peer with protocol 15 can't, and links again.

const (
	keysEvery = time.Second
	// keysPatience is how many looks in a row must fail, as the peer may not have read its new key yet.
	keysPatience = 3
)

// followKeys ends a link once the peer has shown none of our keys. first is its control connection.
func (c *Connector) followKeys(l *Link, first conn) {
	state, side := first.tls.ConnectionState(), c.opts.Side
	known, shownAtFirst, failed := first.identity, true, 0
	tick := time.NewTicker(keysEvery)
	defer tick.Stop()
	for failed < keysPatience {
		select {
		case <-l.Done():
			return
		case <-tick.C:
		}
		if now := c.identityNow(); now != known {
			known, shownAtFirst = now, now.check(state.PeerCertificates) == nil
			if l.Version >= 16 {
				l.sendNote(note{keys: keyMarks(&state, side, now.keys)})
			}
		}
		if failed++; shownAtFirst || l.hasMark(keyMarks(&state, side.Peer(), known.keys)) {
			failed = 0
		}
	}
	l.Close(fmt.Errorf("the peer has not shown that it has this side's present key: %w", ErrWrongKey))
}

func (l *Link) hasMark(marks []string) bool {
	theirs := l.peerKeys.Load()
	return theirs != nil && slices.ContainsFunc(marks, func(mark string) bool { return slices.Contains(*theirs, mark) })
}

// keyMarks returns what only a holder of each key can make. They count for one side of one connection (RFC 8446, section 7.5).
func keyMarks(state *tls.ConnectionState, side mailbox.Side, keys []string) (marks []string) {
	binding, err := state.ExportKeyingMaterial("twinbox link keys held", []byte{byte(side)}, sha256.Size)
	if err != nil { // never with TLS 1.3
		return nil
	}
	for _, key := range keys {
		mac := hmac.New(sha256.New, []byte(strings.TrimSpace(key)))
		mac.Write(binding)
		marks = append(marks, string(mac.Sum(nil)))
	}
	return marks
}
