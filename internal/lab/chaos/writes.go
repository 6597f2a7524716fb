package chaos

import (
	"cmp"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/support/client"
)

const deleted = `\Deleted`

// Append stores a message.
func (s *Session) Append(folder string, m Message, flags ...string) error {
	event := history.Event{Op: history.Append, Folder: folder, Message: m.Name, Sum: sum(m.Bytes), Flags: flags, Selected: s.folder}
	return s.request(event, func(e *history.Event) error {
		result, err := s.timed(func() (client.Result, error) { return s.conn.Append(folder, strings.Join(flags, " "), m.Bytes) })
		e.Placed = placed(result, "APPENDUID")
		e.Unnumbered = err == nil && e.Placed.UID == 0
		return err
	})
}

// placed reads the new number from an APPENDUID or COPYUID for one message (RFC 4315, section 3).
func placed(result client.Result, code string) history.Number {
	args, ok := result.Code(code)
	if !ok || len(args) == 0 {
		return history.Number{}
	}
	return history.Number{Validity: uint32(args[0].Uint()), UID: uint32(args[len(args)-1].Uint())}
}

// Store sets or clears one flag of a message in the selected folder.
func (s *Session) Store(entry history.Entry, flag string, set bool) error {
	event, sign := s.about(history.Store, entry), "-"
	if event.Flag, event.Set = flag, set; set {
		sign = "+"
	}
	return s.request(event, func(*history.Event) error {
		result, err := s.do("UID STORE %d %sFLAGS (%s)", entry.UID, sign, flag)
		confirms := func(m client.Message) bool {
			return m.UID == entry.UID && m.Flags != nil && slices.Contains(m.Flags, flag) == set
		}
		if !s.has(entry) || !slices.ContainsFunc(result.Messages(), confirms) {
			return cmp.Or(err, errUnclear)
		}
		return err
	})
}

// has reports whether the session has yet to be told that the entry vanished.
func (s *Session) has(entry history.Entry) bool {
	_, ok := s.view.Find(entry.UID)
	return ok
}

// Expunge removes a message that this session has marked \Deleted.
func (s *Session) Expunge(entry history.Entry) error {
	event := s.about(history.Expunge, entry)
	event.Start = s.selected // a move since then may be the reason that it vanishes
	return s.request(event, func(*history.Event) error {
		_, err := s.do("UID EXPUNGE %d", entry.UID)
		if s.has(entry) {
			return cmp.Or(err, errUnclear)
		}
		return err
	})
}

// Remove marks a message \Deleted and expunges it.
func (s *Session) Remove(entry history.Entry) error {
	if err := s.Store(entry, deleted, true); err != nil {
		return err
	}
	return s.Expunge(entry)
}

// Move moves a message out of the selected folder.
func (s *Session) Move(entry history.Entry, to string) error {
	return s.transfer(history.Move, entry, to)
}

// Copy copies a message of the selected folder.
func (s *Session) Copy(entry history.Entry, to string) error {
	return s.transfer(history.Copy, entry, to)
}

func (s *Session) transfer(op history.Op, entry history.Entry, to string) error {
	event := s.about(op, entry)
	event.To = to
	return s.request(event, func(e *history.Event) error {
		result, err := s.do("UID %s %d %s", strings.ToUpper(string(op)), entry.UID, client.Quote(to))
		e.Placed = placed(result, "COPYUID")
		// A side that follows may have no UID to give yet. If the original still stands, a COPY can't have missed it.
		e.Unnumbered = err == nil && e.Placed.UID == 0 && op == history.Copy && s.has(entry)
		if e.Placed.UID == 0 && !e.Unnumbered {
			return cmp.Or(err, errUnclear)
		}
		return err
	})
}

// Create makes a folder.
func (s *Session) Create(folder string) error {
	return s.simple(history.Event{Op: history.Create, Folder: folder}, "CREATE "+client.Quote(folder))
}

// Rename renames a folder.
func (s *Session) Rename(folder, to string) error {
	return s.simple(history.Event{Op: history.Rename, Folder: folder, To: to}, "RENAME "+client.Quote(folder)+" "+client.Quote(to))
}

// Delete deletes a folder.
func (s *Session) Delete(folder string) error {
	return s.simple(history.Event{Op: history.Delete, Folder: folder}, "DELETE "+client.Quote(folder))
}

func (s *Session) simple(event history.Event, command string) error {
	return s.request(event, func(*history.Event) error {
		_, err := s.do("%s", command)
		return err
	})
}
