package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// Jot leaves a memo for a feature outside the core, until a time in Unix seconds. The later one of a name wins.
func (a *Account) Jot(name, text string, until int64) {
	a.writeNote(mailbox.Note{NoteKey: memoKey(name), Exists: true, Text: text, Until: until})
}

// Jotted returns its text, or "".
func (a *Account) Jotted(name string) string { return a.Ledger.Note(memoKey(name)).Text }
