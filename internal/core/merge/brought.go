package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// latecomer has the rule for a late disk's changes to an account that has since moved away and back. See mailbox.Brought.
type latecomer struct{ a *Account }

// redo makes those of the changes again that have lost to a move's stamp. They must have been news, and must have been merged.
func (l latecomer) redo(news []Change) {
	for _, ch := range news {
		switch {
		case ch.Moving || ch.Message != nil:
		case ch.Folder != nil:
			l.redoFolder(ch.Folder)
		case ch.Name != nil:
			l.redoSubscription(ch.Name)
		case ch.Note != nil:
			for _, n := range ch.Scripts {
				l.redoNote(n)
			}
			l.redoNote(*ch.Note)
		}
	}
}

// Each of these leaves the fact as a move would have, so that the disk's next lines count too.

func (l latecomer) redoFolder(told *mailbox.Folder) {
	f := l.a.Ledger.Folder(told.ID)
	if held, asOf := f.Fact, told.Brought.Original(told.Renamed); held.Name != told.Name && held.Brought.Hides(held.Renamed, asOf) {
		l.a.rename(f, told.Name, false)
		renamed := f.Fact
		renamed.Brought = mailbox.Brought{At: renamed.Renamed, AsOf: max(asOf, held.Brought.Original(held.Changed))}
		l.a.recordFolder(renamed, ours)
	}
	deletes := !told.Exists && told.Heir == 0 && told.Name == f.Fact.Name
	if held := f.Fact; deletes && held.Exists && held.Brought.Hides(held.Changed, told.Brought.Original(told.Changed)) {
		held.Exists, held.Changed, held.Removal = false, l.a.stamp(), removalOf(&held)
		l.a.recordFolder(held, ours) // any mail that it has brings it back, and that disk's own lines revoke the rights
	}
}

func (l latecomer) redoSubscription(told *mailbox.Name) {
	held, asOf := l.a.Ledger.Name(told.Name).Fact, told.Brought.Original(told.Changed)
	if held.Subscribed != told.Subscribed && held.Brought.Hides(held.Changed, asOf) {
		held.Subscribed, held.Changed = told.Subscribed, l.a.stamp()
		held.Brought = mailbox.Brought{At: held.Changed, AsOf: asOf}
		l.a.recordName(held, ours)
	}
}

// redoNote is for scripts, invitations and the legal hold. Rights need no such rule: a revocation beats any grant that did not know of it.
func (l latecomer) redoNote(told mailbox.Note) {
	held := l.a.Ledger.Note(told.NoteKey)
	if told.Kind != mailbox.Memo && held.Brought.Hides(held.Changed, told.Brought.Original(told.Changed)) {
		l.a.mirrorNotes([]mailbox.Note{told})
	}
}
