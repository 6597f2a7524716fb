package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// AgreedFacts lists a spare's records of one account for CountDropped, but for those that its log tells of.
// A change that it has agreed with some other peer is in no log, and shows only there.
type AgreedFacts struct {
	logged   map[any]bool // by subjectOf
	next     mailbox.ID
	mailDone bool
	rest     []Change
}

func subjectOf(ch Change) any {
	switch {
	case ch.Message != nil:
		return ch.Message.ID
	case ch.Folder != nil:
		return ch.Folder.ID
	case ch.Name != nil:
		return ch.Name.Name
	case ch.Note != nil:
		return ch.Note.NoteKey
	}
	return nil
}

// LeaveOut takes a part of the log. All of them come before Next.
func (f *AgreedFacts) LeaveOut(log []Change) {
	if f.logged == nil {
		f.logged = map[any]bool{}
	}
	for _, ch := range log {
		f.logged[subjectOf(ch)] = true
		for _, n := range ch.Scripts {
			f.logged[n.NoteKey] = true
		}
	}
}

// Next returns about so many, as changes with no position.
func (f *AgreedFacts) Next(a *Account, room int) (facts []Change, more bool) {
	if f.mailDone {
		n := min(room, len(f.rest))
		facts, f.rest = f.rest[:n], f.rest[n:]
	} else {
		messages, next, more := a.Ledger.MessagesFrom(f.next, room)
		for _, m := range messages {
			facts = append(facts, Change{Message: new(m.Message)})
		}
		if f.next, f.mailDone = next, !more; f.mailDone {
			f.rest = a.TreeFacts()
			for _, n := range a.Ledger.Notes(mailbox.Script, mailbox.ActiveScript, mailbox.Granted, mailbox.LegalHold) {
				f.rest = append(f.rest, Change{Note: &n})
			}
		}
	}
	return slices.DeleteFunc(facts, func(ch Change) bool { return f.logged[subjectOf(ch)] }), !f.mailDone || len(f.rest) > 0
}
