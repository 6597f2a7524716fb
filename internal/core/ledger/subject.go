package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A line of ours keeps enough to tell how it left its message or note. See package merge's order.go.

// The log of an outage has no bound, so these bound what a short command can add to each line.
const (
	maxLoggedKeywords = 2 * mailbox.PlainBytes
	maxLoggedText     = 32 << 10
	maxBacklogTexts   = 8 << 20 // up to here a text of any length is kept
)

// Version is what clients can change of a message, but for its folder, as that was at some time. New mail's is empty.
type Version struct {
	Moved, Restored mailbox.Stamp
	Moves           [2]mailbox.Stamp
	Rivals          []mailbox.Move
	BackAsOf        mailbox.Stamp
	Left            mailbox.Number
	Poured          []mailbox.FolderID
	Flags           []mailbox.Flag
	// Abridged is set if the keywords were too many to keep. It is then the account's clock at that time.
	Abridged mailbox.Stamp
}

// Code implements codec.Record.
func (v *Version) Code(c *codec.Coder) {
	codec.Int(c, 1, &v.Moved)
	codec.Int(c, 2, &v.Restored)
	codec.Int(c, 3, &v.Moves[mailbox.A])
	codec.Int(c, 4, &v.Moves[mailbox.B])
	codec.Nested(c, 5, &v.Left)
	codec.Ints(c, 6, &v.Poured)
	codec.List(c, 7, &v.Flags)
	codec.Int(c, 8, &v.Abridged)
	codec.Int(c, 9, &v.BackAsOf)
	codec.List(c, 10, &v.Rivals)
}

// VersionOf returns that of a fact which has been merged.
func (l *Ledger) VersionOf(m *mailbox.Message) *Version {
	v := &Version{Moved: m.Moved, Restored: m.Restored, Moves: m.Moves, Rivals: m.Rivals, BackAsOf: m.BackAsOf, Left: m.Left, Poured: m.Poured, Flags: m.Flags}
	if m.KeywordBytes() > maxLoggedKeywords {
		v.Flags, v.Abridged = nil, l.Clock
		for _, f := range m.Flags {
			if !isKeyword(f) {
				v.Flags = append(v.Flags, f)
			}
		}
	}
	return v
}

func isKeyword(f mailbox.Flag) bool { return mailbox.KeywordBytes(f.Name) > 0 }

// Rewind returns a later fact as it was then, in a folder. If v is abridged, it lacks the keywords that have changed since.
// v is nil for what 1.1.0 has stored, and the fact then stays as it is.
func (v *Version) Rewind(m mailbox.Message, folder mailbox.FolderID) *mailbox.Message {
	if v == nil {
		return &m
	}
	flags := slices.Clone(v.Flags)
	for _, f := range m.Flags {
		if v.Abridged != 0 && isKeyword(f) && f.Changed <= v.Abridged {
			flags = append(flags, f)
		}
	}
	m.Folder, m.Moved, m.Moves, m.BackAsOf, m.Left, m.Poured = folder, v.Moved, v.Moves, v.BackAsOf, v.Left, v.Poured
	m.Rivals, m.Restored, m.Flags = v.Rivals, v.Restored, flags
	return &m
}

// At returns the message's last live fact as one of our lines left it.
func (m *Message) At(line *Change, last mailbox.Message) *mailbox.Message {
	version := m.versionAt(line)
	if version == nil && line.To != 0 {
		return m.upgraded.Rewind(last, m.upgradedIn)
	}
	return version.Rewind(last, line.To)
}

// keepForOldLines comes before a live message changes. The lines that 1.1.0 has logged have no versions, so they travel with the one that it left.
func (l *Ledger) keepForOldLines(m *Message) {
	if l.Stored < l.lastOldLine() && m.upgraded == nil && m.ChangedAt == 0 {
		m.upgraded, m.upgradedIn = l.VersionOf(&m.Message), m.Folder
	}
}

func (l *Ledger) lastOldLine() uint64 {
	if l.VersionsFrom == 0 {
		return l.Own
	}
	return l.VersionsFrom - 1
}

// LastTreeChange is TreeChanged, unless 1.1.0 has left lines that the peer lacks. Any of those may be such a change.
func (l *Ledger) LastTreeChange() Position {
	last := l.TreeChanged
	if old := l.lastOldLine(); old > max(last.Seq, l.Stored) {
		l.Log(old-1, func(line *Change) bool {
			last = line.Position
			return false
		})
	}
	return last
}

// noteSubject completes a line of ours that is being added.
func (l *Ledger) noteSubject(line *Change) {
	l.VersionsFrom = l.lastOldLine() + 1
	if line.Note != nil && line.Note.Kind != mailbox.Memo { // which no client sees, and which expires
		if n := l.Note(*line.Note); len(n.Text) <= maxLoggedText || l.Backlog.Texts < maxBacklogTexts {
			line.Noted = &n
		} else {
			line.NotedAt, l.Textless = n.Changed, l.Seq+1
		}
	}
	if line.AboutMessage() && line.To != 0 && line.Range == nil {
		line.Version = l.VersionOf(&l.Message(line.Message).Message)
	}
}

// CountOn notes that our later lines may delete what a message stands for.
func (l *Ledger) CountOn(m *Message) {
	m.CountedOn = l.Seq
	l.messages.put(m.ID, m)
}

// owedToPeer reports whether a line counts on a message in a state that the peer has yet to store.
func (l *Ledger) owedToPeer(m *Message) bool {
	return m.CountedOn > l.Stored || len(m.originals) > 0 && m.Origin > l.Stored
}
