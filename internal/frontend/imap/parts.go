package imap

import (
	"errors"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
)

// A change is one commit, and one verdict, which all accounts' mail waits behind.
// So a command that changes very many messages is carried out in parts.
const (
	partBytes = 1 << 20 // of metadata: 4,096 messages without keywords
	// fewMessages fit in a part whatever their keywords, and so need no look at their folder.
	fewMessages = partBytes / mailbox.MaxKeywordBytes
	// partMemory is about what a part takes on its way. The rest is for each message of the whole.
	partMemory, resultMemory = 16 * partBytes, 48
)

// summary returns the status of a selected folder.
func (s *session) summary(f backend.Ref) (backend.Status, error) {
	c, err := s.account.Changes(s.ctx, f, mailbox.MaxModSeq, 0)
	return c.Status, err
}

// partSize is how many messages make a part, if none has more bytes of keywords than this.
func partSize(keywordBytes int64) int { return int(max(1, partBytes/mailbox.Charge(0, keywordBytes))) }

// plan returns how many of these messages to change at a time, if they may gain some flags.
func (s *session) plan(f backend.Ref, uids *roaring.Bitmap, flags []string) (size int, _ error) {
	n := int64(uids.GetCardinality())
	if n <= fewMessages {
		return fewMessages, nil
	}
	status, err := s.summary(f)
	if err != nil {
		return 0, err
	}
	size = partSize(status.Heaviest + mailbox.KeywordBytes(flags...))
	return size, s.claim(&s.memory, partMemory*min(n, int64(size))/int64(size)+n*resultMemory)
}

// inParts makes a change to so many messages at a time.
func (s *session) inParts(uids *roaring.Bitmap, size int, change func([]mailbox.UID) error) error {
	for part := range batches(uids, size) {
		if err := s.pace(); err != nil {
			return err
		}
		if err := change(part); err != nil {
			return err
		}
	}
	return nil
}

// changeAll is plan and inParts.
func (s *session) changeAll(f backend.Ref, uids *roaring.Bitmap, change func([]mailbox.UID) error) error {
	size, err := s.plan(f, uids, nil)
	if err != nil {
		return err
	}
	return s.inParts(uids, size, change)
}

// expungeAll removes those of the messages that have \Deleted; nil means the whole folder.
func (s *session) expungeAll(uids *roaring.Bitmap) error {
	f := s.view.ref
	if uids == nil {
		// A disk that is too full to show the folder must still be able to empty it.
		status, err := s.summary(f)
		if err != nil || int(status.Deleted) <= partSize(status.Heaviest) {
			return s.account.Expunge(s.ctx, f, nil)
		}
		if uids, err = s.account.Deleted(s.ctx, f); err != nil {
			return err
		}
	}
	return s.changeAll(f, uids, func(part []mailbox.UID) error { return s.account.Expunge(s.ctx, f, part) })
}

func (s *session) removeAll(f backend.Ref, uids *roaring.Bitmap) error {
	return s.changeAll(f, uids, func(part []mailbox.UID) error { return s.account.Remove(s.ctx, f, part) })
}

// largeFolder returns a folder's messages if they are more than a part, and otherwise nil. It doesn't
// look if the account has only so few, as a folder that is looked at while apart may be promoted later.
func (s *session) largeFolder(name string, few int) (backend.Ref, *roaring.Bitmap) {
	if used, err := s.account.UsageAt(s.ctx, name); err != nil || used.Messages <= int64(few) {
		return backend.Ref{}, nil
	}
	status, index, err := s.account.Select(s.ctx, name)
	if err != nil || int(status.Messages) <= partSize(status.Heaviest) {
		return backend.Ref{}, nil
	}
	return status.Ref, index.All
}

// deleteFolder empties a large folder first, if it can then be deleted.
func (s *session) deleteFolder(name string) error {
	if s.account.Deletable(s.ctx, name) {
		if f, uids := s.largeFolder(name, partSize(0)); uids != nil { // tombstones have no keywords
			if err := s.removeAll(f, uids); err != nil {
				return orNoFolder(err)
			}
		}
	}
	return s.account.Delete(s.ctx, name)
}

// renameFolder moves a large INBOX's mail in parts (RFC 9051, section 6.3.6).
func (s *session) renameFolder(from, to string) error {
	if from != mailbox.Inbox || !s.account.Owns(s.ctx, to) {
		return s.account.Rename(s.ctx, from, to)
	}
	f, uids := s.largeFolder(from, fewMessages)
	if uids == nil {
		return s.account.Rename(s.ctx, from, to)
	}
	if err := s.account.Create(s.ctx, to, ""); err != nil {
		return err
	}
	return orNoFolder(s.changeAll(f, uids, func(part []mailbox.UID) error {
		_, err := s.account.Move(s.ctx, f, part, to)
		return err
	}))
}

// orNoFolder is for a folder other than the selected one, whose going is no reason for BYE.
func orNoFolder(err error) error {
	if errors.Is(err, mailbox.ErrGone) {
		return mailbox.ErrNoFolder
	}
	return err
}

// placement gathers where the parts of a COPY or MOVE went.
type placement struct {
	backend.Placed
	parts  int
	unsure bool // a part's numbers are missing, or aren't of the same folder
}

func (p *placement) add(part backend.Placed) {
	p.unsure = p.unsure || len(part.To) == 0 || p.parts > 0 && part.Validity != p.Validity
	p.Validity, p.From, p.To = part.Validity, append(p.From, part.From...), append(p.To, part.To...)
	p.parts++
}

// code returns COPYUID (RFC 4315), or "".
func (p *placement) code() string {
	if p.parts == 0 || p.unsure {
		return ""
	}
	var sources, copies wire.Numbers
	for i := range p.To {
		sources.Add(uint32(p.From[i]))
		copies.Add(uint32(p.To[i]))
	}
	return fmt.Sprintf("COPYUID %d %s %s", p.Validity, sources, copies)
}

// moveAll may fail with some of the messages moved (RFC 6851, section 3.3).
func (s *session) moveAll(uids *roaring.Bitmap, to string) (p placement, err error) {
	err = s.changeAll(s.view.ref, uids, func(part []mailbox.UID) error {
		placed, err := s.account.Move(s.ctx, s.view.ref, part, to)
		if err == nil {
			p.add(placed)
		}
		return err
	})
	return p, err
}

// copyAll copies all of the messages or none (RFC 9051, section 6.4.7).
func (s *session) copyAll(uids *roaring.Bitmap, to string) (p placement, err error) {
	size, err := s.plan(s.view.ref, uids, nil)
	if err != nil {
		return p, err
	}
	if uids.GetCardinality() > uint64(size) {
		return s.copyInParts(uids, size, to)
	}
	err = s.inParts(uids, size, func(all []mailbox.UID) error {
		placed, err := s.account.Copy(s.ctx, s.view.ref, all, to, s.quotaOf(s.user))
		if err == nil {
			p.add(placed)
		}
		return err
	})
	return p, err
}

func (s *session) copyInParts(uids *roaring.Bitmap, size int, to string) (p placement, err error) {
	twice, err := s.superseded(uids) // or a message could be in two parts, under its old UID and its new one
	if err != nil {
		return p, err
	}
	copier, err := s.account.BeginCopy(s.ctx, s.view.ref, to)
	if err != nil {
		return p, err
	}
	defer func() {
		if copier.Close() && err != nil { // NO would say that nothing was copied
			s.hangUp("[UNAVAILABLE] The COPY was interrupted, and the server will finish it")
			s.out.Flush()
			s.abort()
		}
	}()
	err = s.inParts(roaring.AndNot(uids, twice), size, func(part []mailbox.UID) error { return copier.Add(s.ctx, part) })
	s.checkAt = time.Time{} // the account's other clients would have to wait for what this one left undone
	for more := true; more && err == nil; {
		var placed backend.Placed
		if err = s.pace(); err == nil {
			placed, more, err = copier.File(s.ctx)
			p.add(placed)
		}
	}
	if err != nil {
		return placement{}, err
	}
	return p, nil
}
