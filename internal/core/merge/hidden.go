package merge

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A message whose body can't be had is hidden, and comes back under a new UID (bodies.go). An OK must mean that a command
// was carried out, so one that names the old UID either reaches the message or is refused:
//
//	COPY, MOVE            refused, as there is no body
//	setting \Deleted      refused, as the COPY before it was
//	other flag changes    carried out
//	EXPUNGE, POP3's QUIT  carried out: the message was marked while it was listed

// hiddenAmong returns the messages that these UIDs named until they were withdrawn, if they are still in the folder.
// A session may also name one by the UID that it had before a promotion.
func (a *Account) hiddenAmong(f *ledger.Folder, uids []mailbox.UID) (found []*ledger.Message) {
	for _, uid := range uids {
		m := a.Ledger.Hidden(f, uid)
		if m == nil {
			if m = a.Ledger.Promoted(f, uid); m != nil && m.UIDIn(f.ID()) != 0 {
				continue // Resolve finds it
			}
		}
		if m != nil && m.In(f.ID()) {
			found = append(found, m)
		}
	}
	return found
}

// Displaced returns those of the UIDs that have been promoted or withdrawn, while their messages are still in the folder.
func (a *Account) Displaced(f *ledger.Folder, uids []mailbox.UID) (found []mailbox.Withdrawal) {
	for _, uid := range uids {
		m := a.Ledger.Promoted(f, uid)
		if m == nil {
			m = a.Ledger.Hidden(f, uid)
		}
		if m != nil && m.In(f.ID()) && m.UIDIn(f.ID()) != uid {
			found = append(found, mailbox.Withdrawal{Was: uid, Now: m.UIDIn(f.ID())})
		} else if m == nil && a.Ledger.PromotedByPeer(f, uid) {
			found = append(found, mailbox.Withdrawal{Was: uid})
		}
	}
	return found
}

// HiddenDeleted returns the withdrawn UIDs of those of a folder's messages that have \Deleted.
func (a *Account) HiddenDeleted(f *ledger.Folder) (found []mailbox.Withdrawal) {
	if !f.Withholds && f.Lost == 0 && f.Deleted == 0 {
		return nil
	}
	for _, p := range a.Ledger.PromotionsIn(f) {
		if p.Why != mailbox.NoBody {
			continue
		}
		if m := a.Ledger.Survivor(p.Message); m != nil && m.In(f.ID()) && m.Has(mailbox.Deleted) {
			found = append(found, mailbox.Withdrawal{Was: p.UID, Now: m.UIDIn(f.ID())})
		}
	}
	return found
}

// Regained is for a message whose body has come from outside the pair. See showAgain.
func (a *Account) Regained(id mailbox.ID) {
	a.Arrived(id)
	if m := a.Ledger.Message(id); m != nil && m.Withdrawn && !m.Gone && a.holds(m.Content) {
		a.Ledger.Unwithdraw(m)
	}
}
