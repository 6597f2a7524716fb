package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	justID       = "(UID FLAGS BODY.PEEK[HEADER.FIELDS (MESSAGE-ID)])"
	wholeMessage = "(UID FLAGS BODY.PEEK[])"
	// actions is how much a session does on average, and newest how many messages it lists.
	actions = 20
	newest  = 10
)

// A session is one IMAP connection, with INBOX open.
type session struct {
	book    *Book
	account *Account
	record  *Record

	server    string
	connected time.Time
	imap      *client.IMAP
	validity  uint32
	exists    uint32
}

// run ends at the first error.
func (s *session) run(ctx context.Context, route Route, pause time.Duration) {
	s.connected = time.Now()
	err := s.timed("logging in", func() (err error) {
		if s.server, err = route.IMAP(s.account.Name); err != nil {
			return err
		}
		if s.imap, err = client.DialIMAP(s.server, hangPatience); err != nil {
			return err
		}
		return s.imap.Login(s.account.Name, pair.Password)
	})
	if s.imap != nil {
		defer s.imap.Close()
	}
	if err != nil {
		return
	}
	opened, err := s.do("SELECT INBOX")
	s.validity = opened.Folder().UIDValidity
	for left := 1 + rand.N(2*actions); err == nil && left > 0 && load.Sleep(ctx, rand.N(2*pause)) == nil; left-- {
		err = s.act()
	}
}

func (s *session) timed(what string, command func() error) error {
	began, r := time.Now(), s.record
	err := command()
	if err == nil {
		add(r, &r.Commands, since(began))
	} else {
		add(r, &r.Incidents, Incident{since(began), Failed, s.server, fmt.Sprintf("%s, %s: %v", s.account.Name, what, err), s.connected})
	}
	return err
}

func (s *session) do(format string, args ...any) (result client.Result, err error) {
	err = s.timed(fmt.Sprintf(format, args...), func() error {
		result, err = s.imap.Do(format, args...)
		return err
	})
	for _, r := range result.Untagged {
		if r.Kind == "EXISTS" {
			s.exists = r.Num
		} else if r.Kind == "EXPUNGE" {
			s.exists--
		}
	}
	return result, err
}

// fetch has the book check each message.
func (s *session) fetch(items, set string) (found []held, _ error) {
	result, err := s.do("%s %s", set, items)
	for _, m := range result.Messages() {
		if len(m.Body) <= len("NIL") { // news of a change, or a message that another session has expunged
			continue
		}
		n := number{s.validity, m.UID}
		if index, ours := s.book.see(s.account, s.server, n, m.Body, items == wholeMessage); ours {
			found = append(found, held{number: n, index: index})
		}
	}
	return found, err
}

// act lists the newest mail, and then reads some message of any age, or flags or deletes a new one.
func (s *session) act() error {
	if _, err := s.do("NOOP"); err != nil || s.exists == 0 {
		return err
	}
	found, err := s.do("UID SEARCH %d:*,%d", max(s.exists, newest)-newest+1, 1+rand.N(s.exists))
	var uids client.List
	for _, r := range found.Untagged {
		if r.Kind == "SEARCH" {
			uids = r.Fields
		}
	}
	if err != nil || len(uids) == 0 {
		return err
	}
	listed, err := s.fetch(justID, fmt.Sprintf("UID FETCH %d:*", uids[min(1, len(uids)-1)].Uint()))
	if err != nil || len(listed) == 0 {
		return err
	}
	switch one := listed[rand.N(len(listed))]; rand.N(8) {
	case 0:
		return s.delete(one)
	case 1, 2:
		stored, err := s.store(one, `\Flagged`)
		if stored {
			s.acknowledged(one, flagged)
		}
		return err
	}
	_, err = s.fetch(wholeMessage, fmt.Sprint("UID FETCH ", uids[0].Uint()))
	return err
}

func (s *session) acknowledged(h held, f fate) {
	s.book.note(s.account, h.index, f)
	s.record.changes.Add(1)
}

// store reports false if the UID has gone meanwhile, which is no error.
func (s *session) store(h held, flag string) (bool, error) {
	result, err := s.do("UID STORE %d +FLAGS (%s)", h.UID, flag)
	return err == nil && slices.ContainsFunc(result.Messages(), func(m client.Message) bool { return m.UID == h.UID && slices.Contains(m.Flags, flag) }), err
}

func (s *session) delete(h held) error {
	s.book.note(s.account, h.index, doomed)
	if stored, err := s.store(h, `\Deleted`); !stored {
		return err
	}
	if _, err := s.do("UID EXPUNGE %d", h.UID); err != nil {
		return err
	}
	// If it was renumbered just before, that has expunged nothing.
	if _, err := s.do("NOOP"); err != nil {
		return err
	}
	rest, err := s.fetch(justID, fmt.Sprintf("UID FETCH %d:*", h.UID))
	if err == nil && !slices.ContainsFunc(rest, func(other held) bool { return other.index == h.index }) {
		s.acknowledged(h, expunged)
	}
	return err
}
