package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A machine that is lost may have shown any UID, so after the jump an import could keep none of its source's. But while an
// account is being imported, neither side shows a view that the other lacks. The jump then leaves the folders' next UIDs alone. It
// only notes where it would have landed, and our own UIDs go on from there: `twinbox resume` may have overridden the refusal.
//
// That ends when the command says so, or by itself with the first UID of our own, as the account is then in use.

// BeginImporting does nothing to an account that is in use.
func (a *Account) BeginImporting() {
	if !a.Ledger.Importing.On && !slices.ContainsFunc(a.Ledger.Folders(), a.inUse) {
		a.setImporting(true)
	}
}

// EndImporting lets a side serve the account alone again, once the sides have agreed on that.
func (a *Account) EndImporting() {
	if a.Ledger.Importing.On {
		a.setImporting(false)
	}
}

// inUse reports whether a folder has had mail of its own, or an import has found it changed.
func (a *Account) inUse(f *ledger.Folder) bool {
	last := a.Ledger.Name(f.Fact.Name).Fact.Arrival
	if last.Validity == 0 || last.Validity != f.Validity {
		return f.Name != "" && f.Next > 1
	}
	return f.Next > last.Next || last.ModSeq == 0
}

func (a *Account) setImporting(on bool) {
	inbox := a.stay()
	a.Ledger.Clock = max(a.Ledger.Clock, inbox.Importing.At)
	inbox.Importing = mailbox.Importing{On: on, At: a.stamp()}
	a.recordName(inbox, ours)
}

// noteImporting follows the line of a name's fact, so that the account's head alone can tell.
func (a *Account) noteImporting(name *mailbox.Name) {
	if name.Name != mailbox.Inbox || name.Importing == a.Ledger.Importing {
		return
	}
	if name.Importing.On || a.Ledger.Importing.On {
		a.Ledger.ImportingLine = a.Ledger.Seq
	}
	a.Ledger.Importing = name.Importing
}

// NeedsPeer reports whether the peer may count on this side to show no view of its own.
func (a *Account) NeedsPeer() bool { return a.Ledger.UnderImport() && a.Self.Fill != Resumed }

// forsakeImport comes before a side that is apart shows UIDs that are not agreed. During an import it does so only if it has
// declared its peer gone. That may still be running, and go on with the source's UIDs, so the folder takes a UIDVALIDITY of its own.
func (a *Account) forsakeImport(f *ledger.Folder) {
	if a.Stance == Apart && a.NeedsPeer() && f.Validity <= a.Ledger.Floor { // which the declaration has put above all earlier ones
		a.EndImporting()
		a.renumber(f, nil)
	}
}

// peerShowsNothing is the other half of that.
func (a *Account) peerShowsNothing() bool {
	return a.Ledger.Importing.On && a.Ledger.ImportingLine <= a.Ledger.Covered
}

// jumpUIDs puts a folder's next UID of our own so far on.
func (a *Account) jumpUIDs(f *ledger.Folder, l leap) {
	was := f.Next
	passLanding(f)
	a.passImport(f)
	a.land(f, l)
	if a.peerShowsNothing() {
		fact := f.Fact
		fact.Landing, f.Next = mailbox.Number{Era: f.Era, UID: f.Next}, was
		a.recordFolder(fact, ours)
	}
}

// passLanding makes up for the jumps that a folder was spared.
func passLanding(f *ledger.Folder) {
	if f.Fact.Landing.Era == f.Era {
		f.Next = max(f.Next, f.Fact.Landing.UID)
	}
}

// doubtImporting is for the view of a stale disk. One that was rolled back to before the import may have shown UIDs after all.
func (a *Account) doubtImporting(f *ledger.Folder, stale *mailbox.View) {
	if a.Ledger.Importing.On && stale.Served != 0 && stale.Next > stale.Agreed.Next {
		passLanding(f)
		f.Next = max(f.Next, stale.Next)
		a.Ledger.Touch(f)
	}
}
