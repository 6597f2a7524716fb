package replica

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Other packages get an account as one of three types, and only for the length of a call. Each has what is safe under that call's guarantees.

// Reader is an account as Consult, Look and Survey lend it.
type Reader interface {
	Overview() merge.Overview
	Health() merge.Health
	Bare() bool
	HasMail() bool
	MayDestroy() error
	HoldBegan() mailbox.Stamp
	Knows(mailbox.ID) bool
	EachMessage(visit func(*mailbox.Message))
	CountLost() int
	FolderFacts() map[mailbox.FolderID]mailbox.Folder
	FolderName(mailbox.FolderID) string
	Jotted(name string) string
	FolderNamed(string) mailbox.FolderID
	Returns(merge.Knowledge) merge.Returns
	SharedFolders() merge.SharedFolders
	InboxValidity() uint32
	Outbids(validity uint32) bool
	AllAccess() []mailbox.Access
	ScriptsInUse() merge.ScriptSet
	Quarantined() []merge.Handed

	// Its mail, for a move or an export.
	Outline() *merge.Parcel
	Pack(outline *merge.Parcel) (*merge.Parcel, []mailbox.ContentID)
	PackAgain(outline *merge.Parcel) (*merge.Parcel, []mailbox.ContentID)
	PackSlices(room int) func(yield func(*merge.Parcel, []mailbox.ContentID) bool)
	PackShown() (*merge.Parcel, []mailbox.ContentID)

	// Its stay in this pair.
	Arrival() mailbox.Arrival
	Sealed() string
	Vacated() bool
	Unused() bool
	OnlyACopy() bool
	CameAfter(merge.Stay) bool
	PredatesSalvageOf(merge.Stay) bool
	HasLateMailBeside(merge.Stay) bool
	LastLateMail() mailbox.Stamp
	AllHeard() []ledger.Position
	WentBack(history string) bool
}

// Editor is an account as Change and Amend lend it. It changes only facts, which either side may.
type Editor interface {
	Reader
	Returner(merge.Knowledge) merge.Returner
	Move(mailbox.Ref, []mailbox.UID, string) (mailbox.FolderID, []merge.Sent, error)
	Remove(mailbox.Ref, []mailbox.UID) error
	Purge(mailbox.Ref, []mailbox.UID) error
	SetLegalHold(held bool)
	Jot(name, text string, until int64)
	DiscardQuarantined([]merge.Handed) error
	RevokeFrom(who string, before mailbox.Stamp) (folders int)

	Announce(*merge.Import) error
	BeginImporting()
	EndImporting()
	ImportRights(lists map[string]map[string]mailbox.Rights, inUse ...string) (refused []error)
	ImportScripts(merge.ScriptSet) (refused []error)
	RestoreScripts(merge.ScriptSet) (refused []error)

	Seal(freeze string)
	SealCopy(freeze, source string)
	OutrankSeals()
	Unseal()
}

// Installer is an account as Install and Import lend it. It changes views too, which only the leader may.
type Installer interface {
	Editor
	Import(*merge.Import) (merge.Imported, error)
	Mirror(*merge.Parcel) error
	CloseGaps(folder mailbox.FolderID, least uint64) (unused uint64, err error)
	Outbid(validity uint32) error
	Vacate()
	Erase() error
	DiscardCopy(ownersHold mailbox.Stamp) error
	Reopen()
}

// Consult runs look on an account as it is on this disk. It is not a client's read: it
// waits for no round, numbers nothing, and marks nothing as served. So it must show no client a UID.
func (r *Replica) Consult(name string, look func(Reader)) error {
	return r.Peek(name, func(l *ledger.Ledger) { look(&merge.Account{Ledger: l, Self: r.state.Load().self}) })
}

// Usage returns what an account holds on this disk. It shows nothing, and so never waits for the peer.
func (r *Replica) Usage(name string) (used mailbox.Usage, err error) {
	err = r.Peek(name, func(l *ledger.Ledger) { used = (&merge.Account{Ledger: l}).Usage() })
	return used, err
}

// LostIn returns the messages that a folder hides, as this side has no sound copy. It shows nothing either.
func (r *Replica) LostIn(name, folder string) (entries []mailbox.Entry, err error) {
	err = r.Peek(name, func(l *ledger.Ledger) {
		entries = (&merge.Account{Ledger: l, Stance: merge.Joined}).HiddenIn(l.Lookup(folder))
	})
	return entries, err
}
