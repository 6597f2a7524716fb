package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The peer keeps the body of each message that it has had whole, until it hears of that one's deletion, or its own clients delete it.

// PeerKeeps reports whether it does for one of some live messages.
func PeerKeeps(l *ledger.Ledger, messages []mailbox.ID) bool {
	return slices.ContainsFunc(messages, func(id mailbox.ID) bool {
		m := l.Message(id)
		return m != nil && !m.Gone && !m.Lost() && m.Origin <= l.Safe
	})
}

// UnheardDeletions says the same of an account's deleted messages, as a client that moves mail by COPY expunges the originals at once.
// The zero value has read none of the log.
type UnheardDeletions struct {
	read  uint64
	lines map[[8]byte]uint64 // by the start of the body's id, which is all that a tombstone has
}

// Follow reads up to so many more lines, and reports whether any are left.
func (u *UnheardDeletions) Follow(l *ledger.Ledger, most int) (more bool) {
	if u.read > l.Seq { // its records have been replaced by the peer's
		*u = UnheardDeletions{}
	}
	if u.read = max(u.read, l.Stored); u.read >= l.Own {
		return false
	}
	through := l.Own
	l.Log(u.read, func(line *ledger.Change) bool {
		if line.Own && line.Deletes && line.From != 0 {
			u.note(l.Message(line.Message), line.Seq, l.Safe)
		}
		if most--; most == 0 {
			through = line.Seq
		}
		return line.Seq < through
	})
	u.read = through
	return through < l.Own
}

func (u *UnheardDeletions) note(m *ledger.Message, line, safe uint64) {
	if m == nil || !m.Gone || m.Origin > safe || m.Disposal == mailbox.Unreadable {
		return
	}
	if u.lines == nil {
		u.lines = map[[8]byte]uint64{}
	}
	u.lines[m.Was] = line
}

// PeerKeeps comes after Follow.
func (u *UnheardDeletions) PeerKeeps(l *ledger.Ledger, body mailbox.ContentID) bool {
	return u.lines[[8]byte(body[:])] > l.Stored
}
