package imap

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
)

const maxKeywordSize = 255

func hasFlag(flags []string, flag string) bool {
	return slices.ContainsFunc(flags, func(f string) bool { return strings.EqualFold(f, flag) })
}

func checkKeywords(flags []string) error {
	if slices.ContainsFunc(flags, func(f string) bool { return len(f) > maxKeywordSize }) {
		return no("[LIMIT] The keyword is too long")
	}
	return nil
}

func (s *session) store(c command.Store, byUID bool) (code string, err error) {
	v := s.view
	uids, err := v.resolve(c.Set, byUID)
	if err != nil {
		return "", err
	}
	if v.readOnly {
		return "", errReadOnly
	}
	if err := checkKeywords(c.Flags); err != nil {
		return "", err
	}
	c.Quota = s.user.Quota
	if c.Conditional {
		s.enableCondStore()
	}
	// .SILENT hides only this change. To tell it from another session's, note what the client knew.
	before := map[mailbox.UID]mailbox.Entry{}
	if c.Silent {
		err := s.eachEntry(v.ref, uids, func(e mailbox.Entry) error {
			if v.knows(e) {
				before[e.UID] = e
			}
			return nil
		})
		if err != nil {
			return "", err
		}
	}
	modified, err := s.account.Store(s.ctx, v.ref, uidsOf(uids), c.FlagChange)
	if err != nil {
		return "", err
	}
	uids.AndNot(bitmapOf(modified))
	missing := uids.GetCardinality()
	// The flags are stored even if they can't be read back now; follow reports them later.
	unread := s.eachEntry(v.ref, uids, func(e mailbox.Entry) error {
		if missing--; byUID {
			v.reached = append(v.reached, e.UID)
		}
		old, known := before[e.UID]
		if !known || !explains(c.FlagChange, old.Flags, e.Flags) {
			s.tellFlags(e, byUID)
		} else if c.Conditional || s.condStore && e.ModSeq != old.ModSeq { // RFC 7162, section 3.1.3
			s.out.Linef("* %d FETCH (UID %d MODSEQ (%d))", v.seq(e.UID), e.UID, s.show(e.ModSeq))
		}
		v.tell(e)
		return nil
	})
	expunged := missing > 0 && unread == nil && !byUID
	if len(modified) > 0 {
		var failed wire.Numbers
		for _, uid := range modified {
			failed.Add(v.number(uid, byUID))
		}
		code = "MODIFIED " + failed.String()
	} else if expunged {
		code = "EXPUNGEISSUED"
	}
	if expunged && c.Conditional {
		return "", no("[" + code + "] Some of the messages no longer exist")
	}
	return code, nil
}

// explains reports whether a change alone turns one list of flags into the other.
func explains(c mailbox.FlagChange, before, after []string) bool {
	listed, had, has := mailbox.FindNames(c.Flags), mailbox.FindNames(before), mailbox.FindNames(after)
	for _, flag := range slices.Concat(c.Flags, before, after) {
		want := c.Op != mailbox.SetFlags && had.Has(flag)
		if listed.Has(flag) {
			want = c.Op != mailbox.RemoveFlags
		}
		if has.Has(flag) != want {
			return false
		}
	}
	return true
}

func (s *session) expunge(c command.Expunge, byUID bool) error {
	if s.view.readOnly {
		return errReadOnly
	}
	if !byUID {
		return s.account.Expunge(s.ctx, s.view.ref, nil)
	}
	uids := s.view.match(c.Set, true)
	if uids.IsEmpty() { // which must never be taken for the whole folder
		return nil
	}
	return s.account.Expunge(s.ctx, s.view.ref, uidsOf(uids))
}

func (s *session) copyMessages(c command.Copy, byUID bool) (code string, err error) {
	return s.transfer(c, byUID, func(uids []mailbox.UID, to string) (backend.Placed, error) {
		placed, err := s.account.Copy(s.ctx, s.view.ref, uids, to, s.quota())
		if err == nil && byUID {
			s.view.reached = placed.From
		}
		return placed, err
	})
}

// move is MOVE (RFC 6851). Its COPYUID comes before the expunges, which follow sends.
func (s *session) move(c command.Copy, byUID bool) error {
	if s.view.readOnly {
		return errReadOnly
	}
	code, err := s.transfer(c, byUID, func(uids []mailbox.UID, to string) (backend.Placed, error) {
		return s.account.Move(s.ctx, s.view.ref, uids, to)
	})
	if code != "" {
		s.out.Linef("* OK [%s] Moved", code)
	}
	return err
}

// transfer is what COPY and MOVE share. It returns their COPYUID (RFC 4315), if anything was placed.
func (s *session) transfer(c command.Copy, byUID bool, place func([]mailbox.UID, string) (backend.Placed, error)) (code string, err error) {
	uids, err := s.view.resolve(c.Set, byUID)
	if err != nil {
		return "", err
	}
	to, err := s.destination(c.To)
	if err != nil || uids.IsEmpty() {
		return "", err
	}
	if !byUID {
		if err := s.requireAll(uids); err != nil {
			return "", err
		}
	}
	placed, err := place(uidsOf(uids), to)
	if err != nil || len(placed.To) == 0 {
		return "", orTryCreate(err)
	}
	var sources, copies wire.Numbers
	for i := range placed.To {
		sources.Add(uint32(placed.From[i]))
		copies.Add(uint32(placed.To[i]))
	}
	return fmt.Sprintf("COPYUID %d %s %s", placed.Validity, sources, copies), nil
}

// requireAll refuses a command, and says why, if some of its messages have been expunged
// (RFC 2180, section 4.4.1).
func (s *session) requireAll(uids *roaring.Bitmap) error {
	missing := uids.GetCardinality()
	err := s.eachEntry(s.view.ref, uids, func(mailbox.Entry) error {
		missing--
		return nil
	})
	if err != nil || missing == 0 {
		return err
	}
	if err := s.follow(true); err != nil {
		return err
	}
	return no("[EXPUNGEISSUED] Some of the messages no longer exist")
}

// destination returns the name of the folder that messages are to go to, if there is one.
func (s *session) destination(text string) (string, error) {
	name, err := s.decodeName(text)
	if err != nil || name == mailbox.Inbox {
		return name, err
	}
	tree, err := s.account.Tree(s.ctx)
	if _, exists := findFolder(tree, name); err == nil && !exists {
		err = errTryCreate
	}
	return name, err
}

func orTryCreate(err error) error {
	if errors.Is(err, mailbox.ErrNoFolder) {
		return errTryCreate
	}
	return err
}

// appendMessage is APPEND. What can be refused early is, before the client sends the message.
func (s *session) appendMessage(c command.Append) (code string, err error) {
	if c.Size > s.srv.opts.Limits.MessageSize {
		return "", no("[TOOBIG] The message is larger than APPENDLIMIT")
	}
	if err := checkKeywords(c.Flags); err != nil {
		return "", err
	}
	name, err := s.destination(c.Name)
	if err != nil {
		return "", err
	}
	body, err := s.srv.opts.Store.Receive(s.ctx, s.in.Literal())
	if err != nil {
		return "", err
	}
	defer body.Release()
	s.in.EndLiteral()
	if s.in.End(); s.in.Err() != nil {
		return "", s.in.Err()
	}
	if c.Size == 0 {
		return "", no("[CANNOT] A message can't be empty")
	}
	m := backend.NewMessage{Body: body, Flags: c.Flags, Date: time.Now(), Quota: s.quota()}
	if c.Date != nil {
		m.Date = *c.Date
	}
	placed, err := s.account.Append(s.ctx, name, m)
	if err != nil || len(placed.To) == 0 {
		return "", orTryCreate(err)
	}
	return fmt.Sprintf("APPENDUID %d %d", placed.Validity, placed.To[0]), nil
}
