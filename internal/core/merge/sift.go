package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// Sifted is what has become of the messages that a command chose a while ago.
type Sifted struct {
	Taken   []mailbox.UID // still in the folder, and meeting its conditions
	Deleted []mailbox.UID
}

// Sift looks at some entries of a folder again. It goes by the facts, which a follower's view may not show yet.
func (a *Account) Sift(folder mailbox.FolderID, entries []mailbox.Entry, meets func(mailbox.Entry) bool) Sifted {
	var s Sifted
	for _, e := range entries {
		m := a.Ledger.Survivor(e.Message)
		if m == nil {
			s.Deleted = append(s.Deleted, e.UID)
			continue
		}
		e.Flags = m.FlagsOn()
		if meets(e) && len(a.chooseWithHidden(a.Ledger.Folder(folder), []mailbox.UID{e.UID})) > 0 {
			s.Taken = append(s.Taken, e.UID)
		}
	}
	return s
}
