package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// Sifted is what has become of the messages that a command chose a while ago.
type Sifted struct {
	Taken   []mailbox.UID // still in the folder, and meeting its conditions
	Deleted []mailbox.UID
	Moved   map[mailbox.UID]mailbox.Folder // they still meet the conditions, in these folders
}

// Sift looks at some entries of a folder again. It goes by the facts, which a follower's view may not show yet.
func (a *Account) Sift(folder mailbox.FolderID, entries []mailbox.Entry, meets func(mailbox.Entry) bool) Sifted {
	s := Sifted{Moved: map[mailbox.UID]mailbox.Folder{}}
	for _, e := range entries {
		m := a.Ledger.Survivor(e.Message)
		if m == nil {
			s.Deleted = append(s.Deleted, e.UID)
			continue
		}
		e.Flags = m.FlagsOn()
		switch {
		case !meets(e):
		case len(a.chooseWithHidden(a.Ledger.Folder(folder), []mailbox.UID{e.UID})) > 0:
			s.Taken = append(s.Taken, e.UID)
		default:
			s.Moved[e.UID] = a.Ledger.Folder(m.Folder).Fact
		}
	}
	return s
}
