package imap

import (
	"errors"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// selectFolder is SELECT and EXAMINE.
func (s *session) selectFolder(c command.Select, readOnly bool) (code string, err error) {
	s.leaveFolder() // even if the new one can't be opened (RFC 9051, section 6.3.2)
	if c.Resync != nil && !s.qresync {
		return "", bad("ENABLE QRESYNC first")
	}
	name, err := s.decodeName(c.Name)
	if err != nil {
		return "", err
	}
	status, index, err := s.account.Select(s.ctx, name)
	if err != nil {
		return "", err
	}
	if name == mailbox.Inbox {
		s.quotaAlert.Do(s.alertIfFilling)
	}
	if c.CondStore {
		s.enableCondStore()
	}
	id := status.ShownID
	v := &view{ref: status.Ref, readOnly: readOnly, rights: status.Rights, uids: index.All, gone: roaring.New(), strays: roaring.New(), saved: roaring.New()}
	resync := c.Resync != nil && c.Resync.Validity == status.Validity && c.Resync.ModSeq < status.ModSeq
	var changes backend.Changes
	if resync {
		changes, err = s.changes(s.ctx, v.ref, c.Resync.ModSeq)
		if errors.Is(err, mailbox.ErrGone) {
			err = backend.ErrUnavailable // it was replaced just now, and a retry will find out by what
		}
		if err != nil {
			return "", err
		}
		// The changes are from a later moment than the index, and the response must show one.
		status = changes.Status
		v.uids.AndNot(v.vanished(changes))
		v.uids.Or(changedIn(changes))
		err = s.eachChanged(v.ref, changes, v.uids, func(e mailbox.Entry) {
			if hasFlag(e.Flags, mailbox.Seen) {
				index.Unseen.Remove(uint32(e.UID))
			} else {
				index.Unseen.Add(uint32(e.UID))
			}
		})
		if err != nil {
			return "", orNoFolder(err)
		}
		index.Unseen.And(v.uids)
	}
	v.next, v.modSeq, v.complete, v.reported = status.Next, status.ModSeq, status.ModSeq, status.ModSeq
	v.hasMarked, v.shownApart = status.Deleted > 0, index.Apart || changes.Apart
	v.uids.RunOptimize()
	v.learnKeywords(status.Keywords)
	s.view = v
	s.describeFolder(name, id, index.Unseen)
	if resync {
		if err := s.tellResync(changes, c.Resync.Known); err != nil {
			s.view = nil
			return "", orNoFolder(err)
		}
	}
	return v.access(), nil
}

func (s *session) describeFolder(name string, id mailbox.FolderID, unseen *roaring.Bitmap) {
	v := s.view
	s.listFlags()
	s.out.Linef("* %d EXISTS", v.count())
	if s.rev2 {
		s.out.Linef("* LIST () %s %s", wire.Quote(mailbox.Separator), s.encodeName(name))
	} else {
		s.out.Linef("* 0 RECENT")
		if !unseen.IsEmpty() {
			s.out.Linef("* OK [UNSEEN %d] First unseen", v.seq(mailbox.UID(unseen.Minimum())))
		}
	}
	s.out.Linef("* OK [UIDVALIDITY %d] UIDs valid", v.ref.Validity)
	s.out.Linef("* OK [UIDNEXT %d] Predicted next UID", v.next)
	s.out.Linef("* OK [HIGHESTMODSEQ %d] Highest", v.modSeq)
	s.out.Linef("* OK [MAILBOXID (%s)] Folder id", mailboxID(id))
}

// tellResync brings a QRESYNC client's cache up to date (RFC 7162, section 3.2.5.1).
func (s *session) tellResync(c backend.Changes, known wire.Set) error {
	s.tellVanished("(EARLIER) ", s.view.vanishedEarlier(c, known))
	wanted := s.view.match(known, true)
	untold := roaring.And(changedIn(c), wanted)
	if err := s.eachChanged(s.view.ref, c, wanted, func(e mailbox.Entry) {
		untold.Remove(uint32(e.UID))
		s.tellFlags(e, true)
	}); err != nil {
		return err
	}
	s.view.gone.Or(untold) // they were counted, and went before they could be read
	s.tellExpunges()
	return nil
}

// leaveFolder closes the selected folder when the client has not asked for just that.
func (s *session) leaveFolder() {
	if s.view != nil {
		s.out.Linef("* OK [CLOSED] The previous folder is closed")
		s.view = nil
	}
}

// closeFolder is CLOSE.
func (s *session) closeFolder() error {
	if !s.view.readOnly {
		switch err := s.expungeAll(); {
		case errors.Is(err, mailbox.ErrNoRight): // RFC 4314, section 4
		case errors.Is(err, mailbox.ErrGone) && !s.view.hasMarked: // marked mail may live on, under another name or UIDVALIDITY
		case err != nil:
			return err
		}
	}
	s.view = nil
	return nil
}
