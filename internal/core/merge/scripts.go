package merge

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Scripts are notes: each merges by itself, and so does the choice of the active one. If one
// side chooses a script while the other deletes it, none is active. A command that returns an error has changed no fact.

var activeKey = mailbox.NoteKey{Kind: mailbox.ActiveScript}

func scriptKey(name string) mailbox.NoteKey { return mailbox.NoteKey{Kind: mailbox.Script, Name: name} }

func (a *Account) recordNote(fact mailbox.Note, from origin) {
	a.Ledger.PutNote(fact, a.Self.Age, a.Self.Now.Unix())
	a.log(ledger.Change{Note: &fact.NoteKey}, from)
}

func (a *Account) mergeNote(fact mailbox.Note) {
	a.Ledger.Clock = max(a.Ledger.Clock, fact.Changed)
	if fact.Kind == mailbox.Memo {
		a.keepBothFilings(fact)
	}
	if merged, changed := a.Ledger.Note(fact.NoteKey).With(fact); changed {
		if a.recordNote(merged, theirs); merged.Kind == mailbox.Granted {
			a.revokeInHeir(merged)
			a.shieldOurs(&merged)
		}
	}
}

// writeNote records a change of ours. An old disk's clock may be behind its own notes.
func (a *Account) writeNote(fact mailbox.Note) {
	a.Ledger.Clock = max(a.Ledger.Clock, a.Ledger.Note(fact.NoteKey).Changed)
	fact.Changed = a.stamp()
	a.recordNote(fact, ours)
}

// Script returns a script's text.
func (a *Account) Script(name string) (string, error) {
	if n := a.Ledger.Note(scriptKey(name)); n.Exists {
		return n.Text, nil
	}
	return "", mailbox.ErrNoScript
}

// ActiveScript returns the script that filters the account's mail, if there is one. If not, that costs no read.
func (a *Account) ActiveScript() mailbox.Note {
	if a.Ledger.Filtered {
		if n := a.Ledger.Note(scriptKey(a.Ledger.Note(activeKey).Text)); n.Exists {
			return n
		}
	}
	return mailbox.Note{}
}

// Scripts returns the scripts, by name.
func (a *Account) Scripts() []mailbox.Note {
	return slices.DeleteFunc(a.Ledger.Notes(mailbox.Script), func(n mailbox.Note) bool { return !n.Exists })
}

// ScriptsDigest changes whenever a script does, or the choice among them.
func (a *Account) ScriptsDigest() string {
	sum := sha256.New()
	for _, n := range a.Ledger.Notes(mailbox.Script, mailbox.ActiveScript) {
		sum.Write([]byte(fmt.Sprintf("%q %t %d\n%s", n.Name, n.Exists, len(n.Text), n.Text)))
	}
	return fmt.Sprintf("%.16x", sum.Sum(nil))
}

// CheckScript returns the error that PutScript would, for a text of some size.
func (a *Account) CheckScript(name string, size int64) error {
	others, total := 0, size
	for _, n := range a.Scripts() {
		if n.Name != name {
			others, total = others+1, total+int64(len(n.Text))
		}
	}
	switch {
	case size > mailbox.MaxScriptBytes || total > mailbox.MaxScriptsBytes:
		return mailbox.ErrLargeScripts
	case others >= mailbox.MaxScripts:
		return mailbox.ErrManyScripts
	}
	return a.checkScriptOrder()
}

// PutScript adds or replaces a script.
func (a *Account) PutScript(name, text string) error {
	if err := a.CheckScript(name, int64(len(text))); err != nil {
		return err
	}
	a.putScript(name, text)
	return nil
}

func (a *Account) putScript(name, text string) {
	if a.Ledger.Note(activeKey).Text == name && !a.ActiveScript().Exists { // a new script must not inherit the choice of a deleted one
		a.writeNote(mailbox.Note{NoteKey: activeKey})
	}
	a.writeNote(mailbox.Note{NoteKey: scriptKey(name), Text: text, Exists: true})
}

// ActivateScript chooses the script that filters mail; "" chooses none.
func (a *Account) ActivateScript(name string) error {
	if _, err := a.Script(name); err != nil && name != "" {
		return err
	}
	if err := a.checkScriptOrder(); err != nil {
		return err
	}
	a.writeNote(mailbox.Note{NoteKey: activeKey, Text: name, Exists: name != ""})
	return nil
}

// DeleteScript deletes a script that is not active.
func (a *Account) DeleteScript(name string) error {
	if _, err := a.Script(name); err != nil {
		return err
	}
	if a.ActiveScript().Name == name {
		return mailbox.ErrScriptActive
	}
	if err := a.checkScriptOrder(); err != nil {
		return err
	}
	a.writeNote(mailbox.Note{NoteKey: scriptKey(name)})
	return nil
}

// RenameScript renames a script.
func (a *Account) RenameScript(from, to string) error {
	text, err := a.Script(from)
	if err != nil {
		return err
	}
	if _, err := a.Script(to); err == nil {
		return mailbox.ErrScriptExists
	}
	if err := a.checkScriptOrder(); err != nil {
		return err
	}
	if a.putScript(to, text); a.ActiveScript().Name == from {
		a.writeNote(mailbox.Note{NoteKey: activeKey, Text: to, Exists: true})
	}
	a.writeNote(mailbox.Note{NoteKey: scriptKey(from)})
	return nil
}

// mirrorNotes takes over a parcel's notes, so that they beat all that either side knew of them.
func (a *Account) mirrorNotes(notes []mailbox.Note) {
	for _, fact := range notes {
		if held := a.Ledger.Note(fact.NoteKey); held.Changed == 0 || !sameNote(held, fact) {
			a.Ledger.Clock = max(a.Ledger.Clock, held.Changed)
			asOf := fact.Brought.Original(fact.Changed)
			fact.Changed = a.stamp()
			fact.Brought = mailbox.Brought{At: fact.Changed, AsOf: asOf}
			a.recordNote(fact, ours)
		}
	}
}

func sameNote(x, y mailbox.Note) bool {
	x.Changed, x.Brought = y.Changed, y.Brought
	return x == y
}
