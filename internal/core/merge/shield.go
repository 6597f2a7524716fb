package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A side that is alone returns deleted mail to its folder, which the user may have shared on the peer meanwhile, or on a lost disk. Guests must read
// no mail that was never shared with them. So such a message names the readers that its side knew of. Whichever side
// sees it meet another reader moves it to a private folder, in that step, and so before any client is shown both.

// audienceOf is for mail that is being restored to a folder.
func (a *Account) audienceOf(f mailbox.FolderID) *mailbox.Audience {
	if a.Stance != Apart && !a.Self.Unread {
		return nil
	}
	return &mailbox.Audience{Readers: a.readersOf(f)}
}

func (a *Account) readersOf(f mailbox.FolderID) (readers []string) {
	for _, n := range a.Ledger.GrantsTo(f) {
		if entry := n.Access(); Reads(a.Ledger.RightsOf(f, entry.Who)) {
			readers = append(readers, entry.Who)
		}
	}
	return readers
}

// shield moves a message that is where such a restore has put it, if the folder has a reader who is not among its audience.
func (a *Account) shield(m *ledger.Message, audience *mailbox.Audience) {
	if audience == nil || m == nil || m.Gone || m.LastMove() != 0 || a.Health() != Sound {
		return
	}
	if !slices.ContainsFunc(a.readersOf(m.Folder), func(who string) bool { return !slices.Contains(audience.Readers, who) }) {
		return
	}
	name := a.SharedFolders().private(a.Ledger.Folder(m.Folder).Fact.Name + Recovered)
	private := a.FolderNamed(name)
	if private == 0 {
		// Nobody could be told of a refusal, so the limits on clients' folders don't apply. Nor do the guests of the folder above.
		private = a.newFolder(name, "", a.sharedValidity(name), 0).ID()
		a.subscribeUnasked(name)
	}
	a.shift(m, a.Ledger.Folder(private), nil, a.justAbove(m.Moved))
}

// shieldOurs follows a grant of the peer's, which may have been made before that had our restored mail.
func (a *Account) shieldOurs(grant *mailbox.Note) {
	if !a.Ledger.Replacements {
		return
	}
	folder := grant.Access().Folder
	if a.late && a.Ledger.LostLacks != 0 && (a.Ledger.LostAs == a.Self.Losses || a.Ledger.LostAs > a.Self.LossesRead) { // that the new disk has some mail says nothing of the grant's maker
		for _, m := range a.members(a.Ledger.Folder(folder)) {
			if m.Origin >= a.Ledger.LostLacks {
				a.shield(m, m.Audience)
			}
		}
	}
	var made []mailbox.ID
	a.Ledger.Log(a.Ledger.Covered, func(ch *ledger.Change) bool {
		if ch.Own && ch.Creates && ch.To == folder {
			made = append(made, ch.Message)
		}
		return true
	})
	for _, id := range made {
		if m := a.Ledger.Message(id); m != nil {
			a.shield(m, m.Audience)
		}
	}
}
