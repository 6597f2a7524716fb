package main

import (
	"cmp"
	"fmt"
	"slices"
)

// key names one message: see Post.
type key struct {
	account, plane int
	token          string
}

// fate is what became of a message that an earlier round ended without.
type fate uint8

const (
	deleted fate = 1 + iota
	doubtful
)

// Message is all that a round did to one message.
type Message struct {
	key
	was                            Mail   // at the start of the round
	wasIn                          string // or "" if it is new
	source                         *Message
	makes, moves, expunges, stores []act
	seen                           bool
	uids                           [2]map[uint32]bool
	mixedValidity                  bool
	listings                       []act // each that showed it, from a new SELECT
}

// act is one request's part in that.
type act struct {
	*Event
	mail    Mail
	certain bool // it was carried out
}

func (a act) target() string { return cmp.Or(a.To, a.Folder) }

func (m *Message) String() string {
	text := m.token
	if m.wasIn != "" {
		text += fmt.Sprintf(" (was %s %d %v)", m.wasIn, m.was.UID, m.was.Flags)
	}
	for _, a := range slices.Concat(m.makes, m.moves, m.expunges) {
		text += " " + a.String()
	}
	return text
}

func (r *Round) gather() map[key]*Message {
	all := map[key]*Message{}
	at := func(account int, folder, token string) *Message {
		k := key{account, planeOf(folder), token}
		if all[k] == nil {
			all[k] = &Message{key: k}
		}
		return all[k]
	}
	for _, e := range r.finals {
		for _, mail := range e.Mail {
			m := at(e.Account, e.Folder, mail.Token)
			m.was, m.wasIn = mail, e.Folder
		}
	}
	for _, e := range r.of("deliver", "append", "copy", "move", "expunge", "store", "look", "poll", "backup", "export", "chore") {
		for _, mail := range e.Mail {
			a := act{Event: e, mail: mail}
			switch m := at(e.Account, a.target(), mail.Token); e.Op {
			case "deliver", "append":
				if m.wasIn == "" && r.fates[m.key] != deleted {
					a.certain = r.sure(e) && r.fates[m.key] != doubtful
					m.makes = append(m.makes, a)
				}
			case "copy":
				m.makes, m.source = append(m.makes, a), at(e.Account, e.Folder, mail.Token)
			case "move":
				m.moves = append(m.moves, a)
			case "expunge":
				m.expunges = append(m.expunges, a)
			case "store":
				m.stores = append(m.stores, a)
			default:
				m.seen = true
			}
		}
	}
	for _, m := range all {
		if slices.ContainsFunc(m.makes, r.mayLackScripts) { // and a retry of that files nothing
			for i := range m.makes {
				m.makes[i].certain = false
			}
		}
		for i, a := range m.expunges {
			m.expunges[i].certain = r.sure(a.Event) && !r.crossed(a, m.moves)
		}
		for i, a := range m.moves {
			m.moves[i].certain = r.took(a, m)
		}
		// A message that is rescued has the flags of the side that moved it.
		rescued := slices.ContainsFunc(m.expunges, func(a act) bool { return a.Outcome != refused && r.crossed(a, m.moves) })
		for i, a := range m.stores {
			m.stores[i].certain = r.took(a, m) && !rescued
		}
		if m.source != nil {
			m.makes[0].certain = r.took(m.makes[0], m.source)
		}
	}
	return all
}

// crossed reports whether any of the others may have come between a request and its basis, or have been made in ignorance of it.
func (r *Round) crossed(a act, others []act) bool {
	return slices.ContainsFunc(others, func(o act) bool {
		return o.Event != a.Event && o.Outcome != refused && !r.sees(basis(a.Event), o.Event) && !r.sees(o.Event, a.Event)
	})
}

// took reports whether a request by UID has reached its message. An OK doesn't say so if the UID may have gone.
func (r *Round) took(a act, m *Message) bool {
	return r.sure(a.Event) && (a.mail.Confirmed || a.Known > r.began && m.plane != treePlane && !r.crossed(a, m.moves) && !r.mayHide(m, basis(a.Event)) &&
		!slices.ContainsFunc(m.expunges, func(x act) bool { return r.maySee(a.Event, x.Event) }) && (m.wasIn != "" || r.made(m, basis(a.Event))))
}

// made reports whether a reader had to know that the message had been made.
func (r *Round) made(m *Message, read *Event) bool {
	return m.wasIn != "" || slices.ContainsFunc(m.makes, func(a act) bool { return a.certain && r.sees(read, a.Event) && !r.unwarned(read, a.Event) })
}

// unwarned is D14's exception: mail that was acknowledged while the reader's side was silent may be missing there for a lease.
func (r *Round) unwarned(read, made *Event) bool {
	const lease = 2 * second
	if made.Op != "deliver" || made.Side == read.Side || read.Start >= made.End+lease || r.safeAt(made) < read.Start {
		return false
	}
	meanwhile := func(f *Event) bool { return overlaps(f, made.Start, made.End) }
	silenced := func(f *Event) bool {
		return (f.Text == brokenLink || f.Text == down && f.On && f.Side == read.Side) && meanwhile(f)
	}
	return slices.ContainsFunc(r.faults, silenced) || slices.ContainsFunc(r.measured, meanwhile) || r.busy && r.wasHeldUp(made, read)
}

// wasHeldUp stands for a stall of one server, which this program doesn't notice. A side that wakes with mail unread has
// kept somebody waiting for as long as makes a silence, if only the sender or the reader.
func (r *Round) wasHeldUp(made, read *Event) bool {
	const leastSilence = second / 20
	return slices.ContainsFunc(r.of("deliver", "append", "look", "status"), func(e *Event) bool {
		return e.End-e.Start >= leastSilence && overlaps(e, made.Start-second/4, max(made.End, read.Start))
	})
}

// mayHide reports whether the reader's side may have been apart, without the message's body.
func (r *Round) mayHide(m *Message, read *Event) bool {
	if r.calm(read) || read.Op != "basis" && r.relinked(read) && !r.has(lostDisk, spoiled, rotten) {
		return false
	}
	return r.rot[m.token] || m.wasIn == "" && (r.has(lostDisk, spoiled) || !slices.ContainsFunc(m.makes, func(a act) bool {
		return a.certain && a.End < read.Start && (a.Side == read.Side || r.safeAt(a.Event) < read.Start)
	}))
}

// places returns the folders in which a reader may find a message.
func (r *Round) places(m *Message, read *Event) (folders []string) {
	overtaken := func(earlier *Event) bool {
		return slices.ContainsFunc(m.moves, func(a act) bool {
			return a.certain && r.sees(read, a.Event) && (earlier == nil || r.sees(a.Event, earlier))
		})
	}
	if !overtaken(nil) {
		if m.wasIn != "" {
			folders = append(folders, m.wasIn)
		}
		for _, a := range m.makes {
			if r.maySee(read, a.Event) {
				folders = append(folders, a.target())
			}
		}
	}
	for _, a := range m.moves {
		if r.maySee(read, a.Event) && !overtaken(a.Event) {
			folders = append(folders, a.To)
		}
	}
	return folders
}

func (r *Round) gone(m *Message, read *Event) bool {
	return slices.ContainsFunc(m.expunges, func(a act) bool { return a.certain && r.sees(read, a.Event) })
}

// mayBeGone reports whether a deletion may have taken the message. One that knew nothing of its only move has not, in the end.
func (r *Round) mayBeGone(m *Message, read *Event) bool {
	return slices.ContainsFunc(m.expunges, func(x act) bool {
		rescued := read.Start >= r.rested && len(m.moves) == 1 && m.moves[0].certain && m.moves[0].To != x.Folder &&
			!r.maySee(x.Event, m.moves[0].Event) && x.Side != m.moves[0].Side && !r.has(lostDisk, spoiled)
		return r.maySee(read, x.Event) && !rescued
	})
}

// must reports whether a reader has to find the message in that folder, and may whether it can.
func (r *Round) must(m *Message, read *Event) (must, may bool) {
	folders := r.places(m, read)
	if !slices.Contains(folders, read.Folder) || r.gone(m, read) {
		return false, false
	}
	only := !slices.ContainsFunc(folders, func(f string) bool { return f != read.Folder })
	return only && r.made(m, read) && !r.mayBeGone(m, read) && !r.mayHide(m, read), true
}

// values returns which values a reader may find in something that is on or off, such as a flag. A write that can have changed nothing counts for nothing.
func (r *Round) values(first map[bool]bool, writes []act, read *Event) map[bool]bool {
	writes = slices.DeleteFunc(slices.Clone(writes), func(w act) bool {
		return !r.maySee(read, w.Event) || !first[!w.On] && !slices.ContainsFunc(writes, func(o act) bool { return o.On != w.On && r.maySee(w.Event, o.Event) })
	})
	overtaken := func(on bool, earlier *Event) bool {
		return slices.ContainsFunc(writes, func(w act) bool {
			return w.On != on && w.certain && r.sees(read, w.Event) && (earlier == nil || r.sees(w.Event, earlier))
		})
	}
	may := map[bool]bool{false: first[false] && !overtaken(false, nil), true: first[true] && !overtaken(true, nil)}
	for i := len(writes) - 1; i >= 0; i-- {
		if w := writes[i]; !may[w.On] && !overtaken(w.On, w.Event) {
			may[w.On] = true
		}
	}
	return may
}

func (m *Message) storesOf(flag string) []act {
	return slices.DeleteFunc(slices.Clone(m.stores), func(a act) bool { return a.Flag != flag })
}

func (r *Round) flagValues(m *Message, flag string, read *Event) map[bool]bool {
	first := map[bool]bool{slices.Contains(m.was.Flags, flag): true}
	if m.source != nil {
		first = r.flagValues(m.source, flag, m.makes[0].Event)
	} else if len(m.makes) > 0 {
		first = map[bool]bool{slices.Contains(m.makes[0].mail.Flags, flag): true}
	}
	return r.values(first, m.storesOf(flag), read)
}

var allFlags = append([]string{"Only0", "Only1"}, sharedFlags...)
