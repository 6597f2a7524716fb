package imap

import (
	"errors"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// IMAP passes over a UID that the session doesn't list, and says OK. That is right if there is no such message. But here
// a message can give up its UID and stay in its folder, and a client may have a UID from another of its connections.
// So a change either reaches the messages that it names or is refused, and nothing deletes what a COPY has passed over.

const (
	errExpunged  = no("[EXPUNGEISSUED] Some of the messages no longer exist")
	errDisplaced = no("[EXPUNGEISSUED] Some of the messages no longer have those UIDs")
	errUncopied  = no("[EXPUNGEISSUED] A message that is marked \\Deleted can't be read for now, and has not been copied")

	// A full disk refuses a COPY sooner than the STORE and EXPUNGE that a client may have sent behind it, which would take the only copy.
	errBehindCopy = no("[UNAVAILABLE] Nothing is deleted behind a COPY or MOVE that failed: the disk is full")
)

// unlisted returns the UIDs that a set spells out, and that the session doesn't list. A range that begins
// at 1, or has no end among the UIDs so far, asks for whatever is there. So its ends count only where they could name new mail.
// "$" spells out all that the search found.
func (v *view) unlisted(set wire.Set, byUID bool) *roaring.Bitmap {
	found := roaring.New()
	if set.Saved {
		found = roaring.AndNot(v.saved, v.uids)
	}
	for _, r := range set.Ranges {
		first, last := min(r.From, r.To), max(r.From, r.To) // "*" is 0
		for _, uid := range [...]uint32{first, last} {
			spelled := uid >= uint32(v.next) || first == last || first > 1 && last < uint32(v.next)
			if byUID && spelled && uid != 0 && uid <= uint32(mailbox.MaxUID) && !v.uids.Contains(uid) {
				found.Add(uid)
			}
		}
	}
	return found
}

// lookFor tells the client of new mail if a command names some. A "*" doesn't, or UID MOVE 1:* would take mail that nobody has seen.
func (s *session) lookFor(unlisted *roaring.Bitmap) error {
	v := s.view
	if unlisted.IsEmpty() || unlisted.Maximum() < uint32(v.next) {
		return nil
	}
	c, err := s.changes(s.ctx, v.ref, v.modSeq)
	if err != nil || !changedIn(c).Intersects(unlisted) {
		return err
	}
	v.gone.Or(v.vanished(c))
	return s.tellArrivals(c)
}

// reach is resolve for a STORE, COPY, MOVE or EXPUNGE. The caller sees to the hidden UIDs itself.
func (s *session) reach(set wire.Set, byUID bool, hidden ...mailbox.UID) (*roaring.Bitmap, error) {
	unlisted := s.view.unlisted(set, byUID)
	unlisted.AndNot(bitmapOf(hidden))
	if err := s.lookFor(unlisted); err != nil {
		return nil, err
	}
	uids, err := s.view.resolve(set, byUID)
	if err != nil {
		return nil, err
	}
	// To reach those could delete a message that a COPY by a range has passed over.
	if displaced, err := s.displaced(roaring.AndNot(unlisted, s.view.uids), uids); err != nil {
		return nil, err
	} else if !displaced.IsEmpty() {
		return nil, errDisplaced
	}
	return uids, nil
}

// displaced returns those of the UIDs that have been promoted or withdrawn, while their messages are still in the folder.
// It leaves out any whose new UID is among the reached.
func (s *session) displaced(uids, reached *roaring.Bitmap) (*roaring.Bitmap, error) {
	found := roaring.New()
	for batch := range batches(uids, batchSize) {
		some, err := s.account.Displaced(s.ctx, s.view.ref, batch)
		if err == nil {
			err = s.pace()
		}
		if err != nil {
			return nil, err
		}
		for _, w := range some {
			if !reached.Contains(uint32(w.Now)) {
				found.Add(uint32(w.Was))
			}
		}
	}
	return found, nil
}

// hiddenDeleted returns the withdrawn UIDs of mail that is marked \Deleted, unless the session knows it only by its new ones.
func (s *session) hiddenDeleted() (uids []mailbox.UID, _ error) {
	v := s.view
	hidden, err := s.account.HiddenDeleted(s.ctx, v.ref)
	for _, w := range hidden {
		if v.uids.Contains(uint32(w.Was)) || !v.uids.Contains(uint32(w.Now)) {
			uids = append(uids, w.Was)
		}
	}
	return uids, err
}

// covered returns those of some withdrawn UIDs that a set would name if the session listed them. Sequence numbers do if they name all.
func (v *view) covered(set wire.Set, byUID bool, hidden []mailbox.UID) []mailbox.UID {
	if len(hidden) == 0 || !byUID && v.match(set, false).Equals(v.uids) {
		return hidden
	}
	named := v.match(set, byUID)
	if set.Saved {
		named.Or(v.saved)
	}
	for _, r := range set.Resolve(math.MaxUint32) {
		if byUID {
			named.AddRange(uint64(r.From), uint64(r.To)+1)
		}
	}
	return uidsOf(roaring.And(named, bitmapOf(hidden)))
}

// checkHidden refuses a COPY that would pass over hidden mail which the next EXPUNGE takes. It
// takes a COPY to be meant for that if its set covers the message, or if it copies others that are marked.
func (s *session) checkHidden(set wire.Set, byUID bool, uids *roaring.Bitmap) error {
	hidden, err := s.hiddenDeleted()
	if err != nil || len(hidden) == 0 {
		return err
	}
	if len(s.view.covered(set, byUID, hidden)) > 0 {
		return errUncopied
	}
	marked, err := s.account.Deleted(s.ctx, s.view.ref)
	if err == nil && marked.Intersects(uids) {
		return errUncopied
	}
	return err
}

// hiddenToUndelete returns the hidden mail that a STORE's set covers, if it clears \Deleted. The next EXPUNGE would take that.
func (s *session) hiddenToUndelete(c command.Store, byUID bool) ([]mailbox.UID, error) {
	clears := c.Op == mailbox.RemoveFlags && hasFlag(c.Flags, mailbox.Deleted) || c.Op == mailbox.SetFlags && !hasFlag(c.Flags, mailbox.Deleted)
	if !clears || !c.Set.Saved && !slices.ContainsFunc(c.Set.Ranges, func(r wire.Range) bool { return r.From != r.To }) {
		return nil, nil
	}
	hidden, err := s.hiddenDeleted()
	return uidsOf(roaring.AndNot(bitmapOf(s.view.covered(c.Set, byUID, hidden)), s.view.uids)), err
}

func (s *session) undeleteHidden(hidden []mailbox.UID) error {
	for part := range slices.Chunk(hidden, fewMessages) {
		_, err := s.account.Store(s.ctx, s.view.ref, part, mailbox.FlagChange{Op: mailbox.RemoveFlags, Flags: []string{mailbox.Deleted}})
		if err != nil && !errors.Is(err, mailbox.ErrNoRight) {
			return err
		}
	}
	return nil
}

// hiddenToExpunge returns the withdrawn UIDs that an EXPUNGE is to take; a nil set is the whole folder.
// Just after a COPY that was refused for such mail it refuses too, as the client may not have waited for that answer.
func (s *session) hiddenToExpunge(set *wire.Set) ([]mailbox.UID, error) {
	if s.copyLacksRoom.up {
		return nil, errBehindCopy
	}
	refused := s.view.copyRefused
	s.view.copyRefused = false
	hidden, err := s.hiddenDeleted()
	if err != nil && (refused || !errors.Is(err, backend.ErrDiskFull)) { // a disk that is too full to show the folder must still be able to empty it
		return nil, err
	}
	if set != nil {
		hidden = s.view.covered(*set, true, hidden)
	}
	if refused && len(hidden) > 0 {
		return nil, errUncopied
	}
	return hidden, nil
}

// noteTransfer remembers how a COPY or a MOVE has ended, for the commands that would delete its originals.
func (v *view) noteTransfer(err error) { v.copyRefused = v.copyRefused || lacksMail(err) }

// lacksMail reports whether a COPY or a MOVE was refused for a message that it could not have.
func lacksMail(err error) bool {
	return err == errExpunged || err == errDisplaced || err == errUncopied || errors.Is(err, mailbox.ErrExpunged) || errors.Is(err, backend.ErrWithdrawn)
}
