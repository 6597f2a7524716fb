package history

import "slices"

// message is everything that clients did to one sequence of bytes.
type message struct {
	origin   *Event   // the first attempt to deliver or append it
	arrivals []effect // attempts to deliver it, or else to append it; and the first sightings
	copies   []effect // COPYs, and APPENDs but for the first
	removals []effect // EXPUNGEs, and DELETEs of a folder that may have held it
	escaped  []effect // those of them that a move may have escaped
	folder   register[string]
	flags    map[string]*register[bool]

	withdrawals []withdrawal
}

// single reports whether the bytes are one message. Copies can't be told apart, only counted.
func (m *message) single() bool { return len(m.copies) == 0 }

func (m *message) flag(name string) *register[bool] {
	if m.flags[name] == nil {
		m.flags[name] = &register[bool]{}
	}
	return m.flags[name]
}

func (a *account) readMessages() map[string]*message {
	messages := map[string]*message{}
	for _, e := range a.events {
		if e.possible() && messages[e.Message] == nil && (e.Op == Deliver || e.Op == Append) {
			m := &message{origin: e, folder: register[string]{initial: e.Folder}, flags: map[string]*register[bool]{}}
			for _, name := range e.Flags {
				m.flag(name).initial = true
			}
			messages[e.Message] = m
		}
	}
	for _, e := range a.events { // apart from the above, as an EXPUNGE's span may start before its message was sent
		if m := messages[e.Message]; m != nil && e.possible() {
			m.add(a.effect(e))
		}
	}
	a.addSightings(messages)
	for _, m := range messages {
		for _, stored := range slices.Concat(m.arrivals, m.copies) {
			a.allowWithdrawals(m, stored.Event)
		}
		m.doubtExpunges()
		a.addFolderDeletes(m)
		a.allowRescues(m)
		for _, move := range m.folder.writes {
			if len(m.escaped) > 0 { // a rescued message is new mail, whose body has to cross
				a.allowWithdrawals(m, move.Event)
			}
		}
		m.doubtMarks()
		for _, flag := range m.flags {
			flag.dropIdle()
		}
	}
	return messages
}

func (m *message) add(e effect) {
	switch {
	case e.Op == Deliver, e.Event == m.origin:
		m.arrivals = append(m.arrivals, e)
	case e.Op == Append, e.Op == Copy:
		m.copies = append(m.copies, e)
	case e.Op == Expunge:
		m.removals = append(m.removals, e)
	case e.Op == Move:
		m.folder.writes = append(m.folder.writes, write[string]{e.To, e})
	case e.Op == Store:
		flag := m.flag(e.Flag)
		flag.writes = append(flag.writes, write[bool]{e.Set, e})
	}
}

// addSightings counts being shown as an arrival: it binds the pair as an acknowledgement does.
func (a *account) addSightings(messages map[string]*message) {
	seen := map[Side]map[string]bool{A: {}, B: {}}
	for _, look := range a.looks {
		sighting := a.effect(look)
		if !sighting.certain {
			continue
		}
		for _, entry := range look.View.Entries {
			if m := messages[entry.Message]; m != nil && m.single() && !seen[look.Side][entry.Message] {
				seen[look.Side][entry.Message] = true
				// A side shows mail before it has the body, so it may not have kept what its peer then lost.
				if slices.ContainsFunc(m.arrivals, func(e effect) bool { return e.Op != Look && !a.atRisk(e.Event) }) {
					m.arrivals = append(m.arrivals, sighting)
				}
			}
		}
	}
}

// doubtExpunges allows for a move that got there first: the client is told that the UID vanished either way.
func (m *message) doubtExpunges() {
	for i, expunge := range m.removals {
		if slices.ContainsFunc(m.folder.writes, func(move write[string]) bool { return move.on(expunge.Side).overlaps(expunge.Span) }) {
			m.removals[i].certain = false
		}
	}
}

// addFolderDeletes applies each DELETE to what its server may have seen in the folder, and nothing else.
func (a *account) addFolderDeletes(m *message) {
	for _, del := range a.folders.deletes {
		if !m.mayExist(del.Event) {
			continue
		}
		places := m.folder.values(del.Event)
		if !m.single() {
			places = m.everPlaced()
		}
		if !slices.ContainsFunc(places, func(put string) bool { return a.folders.mayHold(put, del.Folder) }) {
			continue
		}
		del.certain = del.certain && m.single() && len(places) == 1 && a.folders.traceable(del.Folder) && m.arrived(del.Event) && !m.mayHide(del.Event)
		m.removals = append(m.removals, del)
	}
}

// everPlaced lists the folder of each placement that the message or a copy may have had.
func (m *message) everPlaced() []string {
	places := []string{m.folder.initial}
	for _, move := range m.folder.writes {
		places = append(places, move.To)
	}
	for _, c := range m.copies {
		places = append(places, c.target())
	}
	return places
}

func (m *message) mayExist(read *Event) bool {
	return slices.ContainsFunc(m.arrivals, func(e effect) bool { return e.Op != Look && e.mayShow(read) })
}

func (m *message) arrived(read *Event) bool {
	return slices.ContainsFunc(m.arrivals, func(e effect) bool { return e.mustShow(read) })
}

// mustExist reports whether the server of a read has to hold the message, in some folder.
func (m *message) mustExist(read *Event) bool {
	return !slices.ContainsFunc(m.removals, func(e effect) bool { return e.mayShow(read) }) && m.arrived(read)
}

// removal returns a deletion that the server of a read has to know, or nil.
func (m *message) removal(read *Event) *Event {
	for _, e := range m.removals {
		if e.mustShow(read) {
			return e.Event
		}
	}
	return nil
}
