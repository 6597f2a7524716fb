package merge

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// ErrUnverified defers mail that a side which is alone would destroy for good. Nothing was changed.
var ErrUnverified = errors.New("a Sieve script would reject or drop the message, and the peer may have a newer one: deferred until the peer is back, or declared gone")

// FileOrSpare is File, but keeps as deleted mail what an Unverified filing leaves in no folder. It refuses that if no deleted mail is kept.
func (a *Account) FileOrSpare(delivery mailbox.ID, mail Mail, want mailbox.Filing, quota mailbox.Quota) (missing []string, err error) {
	spares := want.Unverified && len(want.Copies) == 0
	if spares && !a.Self.Bin.Keeps && !a.Self.PeerGone {
		return nil, ErrUnverified
	}
	missing, err = a.File(delivery, mail, want, quota)
	if spares && err == nil {
		a.keepAsDeleted(delivery, mail)
	}
	return missing, err
}

// keepAsDeleted puts such mail where `undelete` finds it. Its identity is its own, so the deletion takes nothing from a side that has kept a retry.
func (a *Account) keepAsDeleted(delivery mailbox.ID, mail Mail) {
	deeds := a.deeds
	a.deeds = nil // nobody has received it, or deleted it
	if m := a.deliverOnce(mailbox.Message{ID: delivery.Spared(), Folder: mailbox.InboxID}, mail); !m.Gone {
		a.bury(m)
	}
	a.deeds = deeds
}
