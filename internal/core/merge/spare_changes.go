package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Only the operator can tell a machine that was rolled back, whose changes are its users', from a drill.
// So the pair first counts what a spare's log would change, and then takes that log or not, as it is told.

// Dropped counts the changes that a spare's Disown would undo.
type Dropped struct{ Deletions, Moves, Flags, Folders, Scripts, Rights int }

// CountDropped adds those of a spare's lines that would change something here, and that Adopt does not keep.
func (a *Account) CountDropped(d *Dropped, log []Change) {
	for _, ch := range log {
		switch {
		case ch.Moving:
		case ch.Message != nil:
			a.countDroppedMail(d, ch.Message)
		case ch.Folder != nil:
			ours := a.Ledger.Folder(ch.Folder.ID).Fact
			if merged := mergeFolder(ours, *ch.Folder); merged.Exists != ours.Exists || merged.Exists && merged.Name != ours.Name {
				d.Folders++
			}
		case ch.Name != nil:
			if ours := a.Ledger.Name(ch.Name.Name).Fact; mergeName(ours, *ch.Name).Subscribed != ours.Subscribed {
				d.Folders++
			}
		case ch.Note != nil:
			for _, n := range append(slices.Clip(ch.Scripts), *ch.Note) {
				a.countDroppedNote(d, n)
			}
		}
	}
}

func (a *Account) countDroppedMail(d *Dropped, told *mailbox.Message) {
	ours := a.Ledger.Message(told.ID)
	if ours == nil || ours.Gone {
		return
	}
	switch merged, _ := mergeMessage(ours.Message, *told); {
	case merged.Gone:
		d.Deletions++
	case merged.Folder != ours.Folder && merged.LastMove() != ours.LastMove():
		d.Moves++
	case !slices.Equal(merged.FlagsOn(), ours.FlagsOn()):
		d.Flags++
	}
}

func (a *Account) countDroppedNote(d *Dropped, told mailbox.Note) {
	ours := a.Ledger.Note(told.NoteKey)
	merged, changed := ours.With(told)
	switch {
	case !changed:
	case told.Kind == mailbox.Script, told.Kind == mailbox.ActiveScript:
		if merged.Exists != ours.Exists || merged.Text != ours.Text {
			d.Scripts++
		}
	case told.Kind == mailbox.Granted:
		if merged.Access().Rights&^ours.Access().Rights != 0 {
			d.Rights++
		}
	case told.Kind == mailbox.LegalHold && ours.Exists && !merged.Exists:
		d.Rights++
	}
}

// KeepChanges takes a spare's log as a replaced machine's. What that deletes waits in quarantine.
//
// A snapshot with its memory has used positions and identities a second time. So a line that we seem to have
// heard is merged all the same, unless it makes a message, and a deletion counts only for the bytes that it names.
func (a *Account) KeepChanges(log []Change) {
	log = slices.DeleteFunc(a.KeepUnproven(log), a.deletesNamesake)
	a.KeepingDeleted(log, func(a *Account, log []Change) {
		heard := slices.DeleteFunc(slices.Clone(log), func(ch Change) bool { return !a.reflects(&ch) || ch.Moving || ch.Creates })
		before := a.Ledger.Seq
		for _, ch := range heard {
			a.mergeAgain(&ch)
		}
		if a.Ledger.Seq > before {
			a.retellTree()
		}
		a.Inherit(log)
	})
}

func (a *Account) deletesNamesake(ch Change) bool {
	if ch.Message == nil || !ch.Message.Gone || ch.Message.Was == [8]byte{} {
		return false
	}
	ours := a.Ledger.Message(ch.Message.ID)
	return ours != nil && !ours.Gone && ch.Message.Was != [8]byte(ours.Content[:])
}

func (a *Account) mergeAgain(ch *Change) {
	switch {
	case ch.Message != nil:
		if m := a.Ledger.Message(ch.Message.ID); m != nil && !m.Gone {
			held := m.Message
			a.mergeMessage(*ch.Message, false)
			if _, changed := mergeMessage(held, *ch.Message); changed {
				a.recordMessage(a.Ledger.Message(held.ID).Message, false, ours) // for our peer
			}
		}
	case ch.Folder != nil:
		a.mergeFolder(*ch.Folder)
	case ch.Name != nil:
		a.mergeName(*ch.Name)
	case ch.Note != nil:
		for _, n := range append(slices.Clip(ch.Scripts), *ch.Note) {
			a.mergeNote(n)
		}
	}
}
