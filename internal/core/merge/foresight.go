package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// A Foresight has the last word of an account's lodged lines on each message that they move or delete, and on each folder.
// Whoever takes those lines then rescues, drops and shows no copy for a step that a later one takes back. The zero value has seen none.
type Foresight struct {
	messages map[mailbox.ID]lastWord
	folders  map[mailbox.FolderID]lastFact
}

type lastFact struct {
	seq     uint64
	renames [2]mailbox.Renaming
}

type lastWord struct {
	seq     uint64
	move    mailbox.Stamp
	deletes bool
}

func isOfFolder(ch *Change) bool { return ch.Folder != nil && ch.Message == nil && !ch.Moving }

func isOfMessage(ch *Change) bool {
	return ch.Message != nil && !ch.Moving && (!ch.Message.Gone || ch.Deletes)
}

func hasMoved(m *mailbox.Message) bool {
	return !m.Gone && (m.LastMove() != 0 || len(m.Former) > 0) && m.Restored == 0
}

// MayBeSuperseded reports whether later lines could change what becomes of some.
func (l *Lodgment) MayBeSuperseded() bool {
	for i := range l.Changes {
		if ch := &l.Changes[i]; isOfFolder(ch) || isOfMessage(ch) && hasMoved(ch.Message) {
			return true
		}
	}
	return false
}

// See takes lines of one disk's log, in any order and however often.
func (f *Foresight) See(l *Lodgment) {
	if f.messages == nil {
		f.messages, f.folders = map[mailbox.ID]lastWord{}, map[mailbox.FolderID]lastFact{}
	}
	for i := range l.Changes {
		switch ch := &l.Changes[i]; {
		case isOfFolder(ch):
			if f.folders[ch.Folder.ID].seq <= ch.Seq {
				f.folders[ch.Folder.ID] = lastFact{ch.Seq, ch.Folder.Renames}
			}
		case isOfMessage(ch):
			was, seen := f.messages[ch.Message.ID]
			if word := (lastWord{ch.Seq, ch.Message.LastMove(), ch.Deletes}); was.seq <= word.seq && (seen || word.move != 0 || word.deletes) {
				f.messages[ch.Message.ID] = word
			}
		}
	}
}

// LookAhead is for lodgments that are about to be taken. It sees them too. Then it marks each state of a message that
// a later move or deletion replaces, and each of a folder but its last. Those get the last one's
// RENAMEs, as any step that comes between may ask whether the folder outlives a DELETE.
func (f *Foresight) LookAhead(lodgments []Lodgment) {
	for i := range lodgments {
		f.See(&lodgments[i])
	}
	for _, l := range lodgments {
		for i := range l.Changes {
			switch ch := &l.Changes[i]; {
			case isOfFolder(ch):
				last := f.folders[ch.Folder.ID]
				if ch.superseded = last.seq > ch.Seq; ch.superseded {
					ch.Folder = new(*ch.Folder)
					ch.Folder.Renames = last.renames
				}
			case isOfMessage(ch) && hasMoved(ch.Message):
				last := f.messages[ch.Message.ID]
				ch.superseded = last.seq > ch.Seq && (last.deletes || last.move > ch.Message.LastMove())
			}
		}
	}
}

// LookAhead is for all that is left of an account's lodgments.
func LookAhead(lodgments []Lodgment) { new(Foresight).LookAhead(lodgments) }
