package merge

import (
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A draft is a guess, before a join, at the entries that its verdict will have. It changes nothing, so a wrong one only costs bytes.

// Forecast is what a draft needs to know of the follower's report: how far it says that each folder is agreed.
type Forecast map[mailbox.FolderID]mailbox.ModSeq

// Foresee reports whether joining a report would promote anything.
func (a *Account) Foresee(report *Views) (agreed Forecast, promotes bool) {
	agreed = Forecast{}
	for i := range report.Folders {
		peer := &report.Folders[i]
		f := a.Ledger.Folder(peer.ID)
		if peer.Era != f.Era {
			continue
		}
		both := f.Agreed.Max(peer.Agreed)
		agreed[peer.ID] = both.ModSeq
		promotes = promotes || report.Absorbed < f.Served && a.Ledger.Absorbed < peer.Served && both.Next < max(f.Next, peer.Next)
	}
	return agreed, promotes
}

// Draft returns the entries, with no numbers, that about room lines of the log call for, from after on. They are in the
// order in which Number would take them. It returns how far it got.
func (a *Account) Draft(agreed Forecast, after uint64, room int) (entries []mailbox.Entry, through uint64) {
	due, _, through := a.due(after, room)
	for _, id := range slices.Sorted(maps.Keys(due)) {
		f := a.Ledger.Folder(id)
		var messages []*ledger.Message
		for _, message := range due[id] {
			if m := a.Ledger.Message(message); m != nil && m.ShownIn(id) && !a.agreedOn(f, m, max(f.Agreed.ModSeq, agreed[id])) {
				messages = append(messages, m)
			}
		}
		for _, m := range inOrder(messages) {
			entries = append(entries, a.entryOf(m))
		}
	}
	return entries, through
}

// agreedOn reports whether a view has had a message as it is since a modseq.
func (a *Account) agreedOn(f *ledger.Folder, m *ledger.Message, agreed mailbox.ModSeq) bool {
	uid := m.UIDIn(f.ID())
	if uid == 0 {
		return false
	}
	e, ok := a.Ledger.Entry(f, uid)
	return ok && e.ModSeq <= agreed && slices.Equal(e.Flags, m.FlagsOn())
}
