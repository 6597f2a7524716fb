package history

import (
	"maps"
	"slices"
	"time"
)

// story writes a record by hand. Each step takes a millisecond, and follows the last.
type story struct {
	now    Time
	events []Event
}

// uids is a folder's messages by UID.
type uids map[uint32]string

// newStory begins with a linked pair.
func newStory() *story {
	s := &story{now: Time(time.Hour)}
	s.add(Event{Op: Login, Side: A})
	s.link()
	return s
}

// add returns the event, for the caller to adjust before the next step.
func (s *story) add(e Event) *Event {
	e.Account, e.Span = "u", Span{s.now + 1, s.now.add(time.Millisecond)}
	if e.Outcome == "" {
		e.Outcome = OK
	}
	s.now = e.End
	s.events = append(s.events, e)
	return &s.events[len(s.events)-1]
}

// link proves that the sides are linked, and that both have all bodies.
func (s *story) link() {
	s.join()
	s.add(Event{Op: Safe})
}

// join proves only the first, as the lab does, in a folder that the end leaves out.
func (s *story) join() {
	s.now = s.now.add(Calm)
	name := "probe " + s.now.String()
	s.add(Event{Op: Append, Side: A, Folder: name, Message: name})
	for _, side := range Sides() {
		s.lookIn(side, name, 2, uids{1: name})
	}
	s.add(Event{Op: Expunge, Side: A, Folder: name, Message: name})
}

// during tells what happens while a fault lasts, and then links the sides again.
func (s *story) during(fault Fault, side Side, meanwhile func()) {
	s.fault(fault, side, meanwhile)
	s.link()
}

func (s *story) fault(fault Fault, side Side, meanwhile func()) {
	start := s.now + 1
	meanwhile()
	e := s.add(Event{Op: Inject, Fault: fault, Side: side})
	if e.Start = start; fault == Link {
		e.Severed = e.Span
	}
}

func (s *story) apart(meanwhile func()) { s.during(Link, "", meanwhile) }

func (s *story) loseDisk(side Side) *Event {
	return s.add(Event{Op: Inject, Fault: LoseDisk, Side: side})
}

func (s *story) deliver(side Side, name string) *Event {
	return s.add(Event{Op: Deliver, Side: side, Folder: "INBOX", Message: name, Sum: name})
}

func (s *story) do(op Op, side Side, name, to string) *Event {
	return s.add(Event{Op: op, Side: side, Folder: "INBOX", Message: name, To: to})
}

func (s *story) store(side Side, name, flag string, set bool) *Event {
	return s.add(Event{Op: Store, Side: side, Folder: "INBOX", Message: name, Flag: flag, Set: set})
}

func (s *story) folder(op Op, side Side, name string) {
	s.add(Event{Op: op, Side: side, Folder: name})
}

func view(next uint32, messages uids, flags ...string) *View {
	v := &View{Validity: 1, Next: next}
	for _, uid := range slices.Sorted(maps.Keys(messages)) {
		v.Entries = append(v.Entries, Entry{UID: uid, Message: messages[uid], Flags: flags, Date: 1})
	}
	return v
}

// lookIn gives each message the same flags.
func (s *story) lookIn(side Side, folder string, next uint32, messages uids, flags ...string) *Event {
	return s.add(Event{Op: Look, Side: side, Folder: folder, View: view(next, messages, flags...)})
}

func (s *story) look(side Side, next uint32, messages uids, flags ...string) *Event {
	return s.lookIn(side, "INBOX", next, messages, flags...)
}

// end settles, and finds this INBOX on both sides. It returns b's.
func (s *story) end(next uint32, messages uids, flags ...string) *View {
	s.add(Event{Op: Settle, Final: true})
	return s.endIn("INBOX", next, messages, flags...)
}

// endIn adds another folder to the end.
func (s *story) endIn(folder string, next uint32, messages uids, flags ...string) (onB *View) {
	for _, side := range Sides() {
		look := s.lookIn(side, folder, next, messages, flags...)
		look.Final, onB = true, look.View
	}
	return onB
}
