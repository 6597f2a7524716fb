package chaos

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/support/client"
)

const entryItems = "(UID FLAGS MODSEQ INTERNALDATE RFC822.SIZE BODY.PEEK[HEADER.FIELDS (MESSAGE-ID)])"

// List returns the folders that can be selected.
func (s *Session) List() ([]string, error) {
	var names []string
	err := s.request(history.Event{Op: history.List}, func(*history.Event) error {
		result, err := s.do(`LIST "" "*"`)
		for _, r := range result.Untagged {
			hollow := func(attribute client.Value) bool { return strings.EqualFold(attribute.String(), `\Noselect`) }
			if r.Kind == "LIST" && !slices.ContainsFunc(r.Fields.At(0).List, hollow) {
				names = append(names, r.Fields.At(2).String())
			}
		}
		return err
	})
	slices.Sort(names)
	return names, err
}

// Look selects a folder, and returns the messages that it had at that moment.
func (s *Session) Look(folder string) (*history.View, error) { return s.look(folder, 0) }

// Glance is Look for only so many of the newest messages, as a mail program's first screen has.
func (s *Session) Glance(folder string, newest int) (*history.View, error) {
	return s.look(folder, newest)
}

func (s *Session) look(folder string, newest int) (*history.View, error) {
	var view *history.View
	err := s.request(history.Event{Op: history.Look, Folder: folder, Final: s.final}, func(e *history.Event) error {
		result, err := s.open(folder, "")
		if err != nil {
			return err
		}
		exists := int(result.Folder().Messages)
		if newest > 0 && exists > newest {
			view, err = s.fetchBy("FETCH", fmt.Sprintf("%d:%d", exists-newest+1, exists))
		} else {
			view, err = s.fetchEntries("1:*")
		}
		view.Next, view.ModSeq = s.view.Next, s.view.ModSeq
		view.Entries = slices.DeleteFunc(view.Entries, func(e history.Entry) bool { return e.UID >= view.Next })
		view.Exists, view.Partial = exists, len(view.Entries) != exists
		if err == nil {
			e.View = view
		}
		return err
	})
	return view, err
}

// Look is a visit for one Session.Look.
func (c *Clients) Look(side history.Side, account, folder string) (view *history.View, err error) {
	err = c.Visit(side, account, func(s *Session) error {
		view, err = s.Look(folder)
		return err
	})
	return view, err
}

func (s *Session) open(folder, parameters string) (client.Result, error) {
	s.folder, s.selected = folder, s.clients.record.Now()
	result, err := s.do("SELECT %s%s", client.Quote(folder), parameters)
	status := result.Folder()
	s.view = history.View{Validity: status.UIDValidity, Next: status.UIDNext, ModSeq: status.HighestModSeq}
	return result, err
}

// fetchEntries returns what the server shows under some UIDs, even if it goes on to say that they have vanished.
func (s *Session) fetchEntries(uids string) (*history.View, error) {
	return s.fetchBy("UID FETCH", uids)
}

func (s *Session) fetchBy(command, set string) (*history.View, error) {
	result, err := s.do("%s %s %s", command, set, entryItems)
	view := &history.View{Validity: s.view.Validity, Partial: true}
	for _, response := range result.Untagged {
		if response.Kind == "FETCH" {
			apply(view, response)
		}
	}
	for i, entry := range view.Entries {
		if !s.has(entry) {
			view.Entries[i].Date = 0 // promotion may have picked the date of a retry on the other side
		}
	}
	if outcome(err) == history.Unclear {
		err = nil // RFC 2180, section 4.1.2: the others were fetched
	}
	return view, err
}

// Fetch reads the whole of a message in the selected folder.
func (s *Session) Fetch(entry history.Entry) error {
	return s.request(s.about(history.Fetch, entry), func(e *history.Event) error {
		result, err := s.do("UID FETCH %d (UID BODY.PEEK[])", entry.UID)
		for _, m := range result.Messages() {
			if m.UID == entry.UID && hasBody(m) {
				added, sent := splitTrace(m.Body)
				e.Added, e.Sum = string(added), sum(sent)
				return err
			}
		}
		return cmp.Or(err, errUnclear)
	})
}

// about starts an event about a message in the selected folder.
func (s *Session) about(op history.Op, entry history.Entry) history.Event {
	return history.Event{Op: op, Folder: s.folder, Validity: s.view.Validity, UID: entry.UID, Message: entry.Message}
}

// hasBody is false for a message that was expunged under the FETCH (RFC 2180, section 4.1.3).
func hasBody(m client.Message) bool { return len(m.Body) > 0 && string(m.Body) != "NIL" }

// apply updates a view with one untagged response.
func apply(view *history.View, response client.Response) {
	switch response.Kind {
	case "VANISHED":
		uids, _, _ := response.Vanished() // a set that can't be read leaves a wrong cache, which is reported
		view.Entries = slices.DeleteFunc(view.Entries, func(e history.Entry) bool { return uids.Contains(e.UID) })
	case "FETCH":
		m := response.Message()
		at, known := slices.BinarySearchFunc(view.Entries, m.UID, func(e history.Entry, uid uint32) int { return cmp.Compare(e.UID, uid) })
		if date, err := time.Parse("_2-Jan-2006 15:04:05 -0700", m.Date); err == nil && hasBody(m) && !known {
			size := response.Fields.At(0).List.Get("RFC822.SIZE").Uint()
			entry := history.Entry{UID: m.UID, Message: nameOf(m.Body), Date: date.Unix(), Size: int64(size)}
			view.Entries, known = slices.Insert(view.Entries, at, entry), true
		}
		if known && m.Flags != nil {
			view.Entries[at].Flags, view.Entries[at].ModSeq = m.Flags, m.ModSeq
		}
	}
}
