package imap

import (
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/mail/backend"
)

// roomGuard keeps a full disk from deleting mail that it has refused to copy. It is up from when a
// COPY, a MOVE or a CREATE finds the disk full until the client has waited for an answer.
type roomGuard struct{ up bool }

func (g *roomGuard) note(err error) { g.up = g.up || errors.Is(err, backend.ErrDiskFull) }

// review comes before each answer leaves, so a command that has come is no reply to that. It keeps the answer
// back a while: TCP holds a small write until the one before it is acknowledged, which may take a round trip and 200 ms.
func (g *roomGuard) review(c *conn, moreHasCome func() bool) {
	if g.up {
		c.grace = 750 * time.Millisecond
		g.up = moreHasCome()
		c.grace = 0
	}
}
