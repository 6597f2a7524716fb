package protocol

import (
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A side need warn its peer only about accounts that the peer's clients use. So a side shows or changes an account only once the peer has
// heeded its interest in that. The answer comes behind all earlier notices. Deliveries and workers need none, as they show nothing.
// Each link begins with every account in the interest of its home alone. See solo.go, and journal/who-uses-an-account.md.
//
//	none     -> declared  a client has come
//	declared -> heeded    the peer has answered
//	heeded   -> none      the peer has an interest too, and no client here has had one for a lease, or ever on this link

// interest is how a side stands to an account's clients.
type interest uint8

const (
	none interest = iota
	declared
	awaited // declared, and a call waits for the answer
	heeded
)

// use is who may show an account, on a link.
type use struct {
	ours   interest
	theirs bool
	listed bool   // in its table's shared
	last   Moment // about when a client of ours was last admitted, or 0
}

// sole reports whether the peer's clients can see nothing of the account before we have heard of them.
func (u use) sole() bool { return u.ours == heeded && !u.theirs }

// uses is the part of a table that is forgotten with the seats.
type uses struct {
	of     map[string]use // those that differ from how the link began
	shared []string       // we may have an interest to give up in these
}

// Interests is a side's bookkeeping of that.
type Interests struct {
	side *Side
	on   bool // for the present link, or the one whose aftermath lasts
	self mailbox.Side
}

// Declare says that the peer's release keeps these rules too. It must come before Met. Without it, both sides use every account.
func (in *Interests) Declare(id uint64, now Moment, self mailbox.Side) {
	defer in.side.lockToChange(now)()
	if in.side.on(id) {
		in.on, in.self = true, self
	}
}

// The methods up to Opened need the lock of the account's table.

func (in *Interests) of(name string) use {
	if !in.on {
		return use{ours: heeded, theirs: true}
	}
	if u, found := in.side.tableOf(name).uses.of[name]; found {
		return u
	}
	if mailbox.Home(name) == in.self {
		return use{ours: heeded}
	}
	return use{theirs: true}
}

func (in *Interests) set(name string, u use) {
	t := in.side.tableOf(name)
	if u.ours == heeded && u.theirs && !u.listed && t.sessions[name] == 0 {
		u.listed, t.uses.shared = true, append(t.uses.shared, name)
	}
	put(&t.uses.of, name, u)
}

func (in *Interests) ask(name string, how interest) {
	u := in.of(name)
	if in.side.contact != linked || u.ours >= how {
		return
	}
	if u.ours == none {
		in.side.link.send(&Signal{Kind: Interest, Account: name})
	}
	u.ours = how
	in.set(name, u)
}

// hear reports whether a call may be waiting for the signal.
func (in *Interests) hear(now Moment, g *Signal) (step bool) {
	if !in.on {
		return false
	}
	u := in.of(g.Account)
	switch g.Kind {
	case Interest:
		unused := u.ours == heeded && u.last == 0 && in.side.tableOf(g.Account).sessions[g.Account] == 0
		if u.theirs = true; unused {
			u.ours = none
		}
		in.side.link.send(&Signal{Kind: Heeded, Account: g.Account, Unused: unused})
	case Heeded:
		step, u.ours, u.last, u.theirs = u.ours == awaited, heeded, now, u.theirs && !g.Unused
		in.side.link.hearing.noteAnswer(now)
	case Disuse:
		step, u.theirs = true, false // a call may be waiting for the peer, which is now of no concern to it
	}
	in.set(g.Account, u)
	return step
}

// Opened counts a session of an account's. It declares the interest at once, so that the first command seldom waits for that.
func (in *Interests) Opened(name string) {
	t := in.side.tableOf(name).lock()
	defer t.Unlock()
	put(&t.sessions, name, t.sessions[name]+1)
	in.ask(name, declared)
}

// Closed undoes Opened.
func (in *Interests) Closed(name string) {
	t := in.side.tableOf(name).lock()
	defer t.Unlock()
	if t.sessions[name]--; t.sessions[name] > 0 {
		return
	}
	delete(t.sessions, name)
	if u := in.of(name); in.on && u.ours == heeded && u.theirs {
		in.set(name, u)
	}
}

// Undeclared returns the accounts whose sessions have been idle since before the link. Renew is for each of those.
func (in *Interests) Undeclared() (names []string) {
	for i := range in.side.tables {
		t := in.side.tables[i].lock()
		for name := range maps.Keys(t.sessions) {
			if in.of(name).ours == none {
				names = append(names, name)
			}
		}
		t.Unlock()
	}
	slices.Sort(names)
	return names
}

// Renew declares an interest in an account that has a session.
func (in *Interests) Renew(name string) {
	t := in.side.tableOf(name).lock()
	defer t.Unlock()
	if t.sessions[name] > 0 {
		in.ask(name, declared)
	}
}

// Unused returns the accounts that only the peer's clients still use. Each is due a step that calls GiveUp.
func (in *Interests) Unused(now Moment) (names []string) {
	for i := range in.side.tables {
		t := in.side.tables[i].lock()
		t.uses.shared = slices.DeleteFunc(t.uses.shared, func(name string) bool {
			u := in.of(name)
			if u.listed = u.ours == heeded && u.theirs && t.sessions[name] == 0; u.listed && now >= u.last+in.side.Lease {
				names = append(names, name)
			}
			t.uses.of[name] = u
			return !u.listed
		})
		t.Unlock()
	}
	return names
}

// GiveUp is the work of a step. The peer must have all that our clients have been shown, and all that they have changed.
func (in *Interests) GiveUp(a *Account) {
	t := in.side.tableOf(a.name).lock()
	defer t.Unlock()
	u := in.of(a.name)
	unused := u.ours == heeded && u.theirs && t.sessions[a.name] == 0 && a.place.now >= u.last+in.side.Lease
	if unused && in.side.on(a.place.link) && a.clean() && a.Idle() {
		u.ours = none
		in.set(a.name, u)
		in.side.link.send(&Signal{Kind: Disuse, Account: a.name})
	}
}

// hasClient reports whether the account has a session here, or has had a command in about the last lease.
func (in *Interests) hasClient(a *Account) bool {
	t := in.side.tableOf(a.name).lock()
	defer t.Unlock()
	last := in.of(a.name).last
	return t.sessions[a.name] > 0 || last != 0 && a.place.now < last+in.side.Lease
}

// showsOrChanges reports whether a call needs its side's interest to have been heeded.
func (c *Call) showsOrChanges() bool { return c.Need != ToDeliver && c.Need != ToLearn }

// entitled reports whether a call may go by what the peer has said of the account.
func (w *word) entitled(c *Call) bool { return w.use.ours == heeded || !c.showsOrChanges() }

// admit is for a call that is about to go on by the peer's word. It reports false if the interest has been given up since the step began.
func (in *Interests) admit(a *Account, c *Call) bool {
	p := &a.place
	if last := p.word.use.last; !c.showsOrChanges() || last != 0 && p.now < last+in.side.Interval() {
		return true
	}
	defer in.side.tableOf(a.name).lock().Unlock()
	u := in.of(a.name)
	if u.last = p.now; in.on && u.ours == heeded {
		in.set(a.name, u)
	}
	return u.ours == heeded
}

// await is for a call that has been turned away.
func (in *Interests) await(a *Account, c *Call) {
	if p := &a.place; c.showsOrChanges() && p.link != 0 && p.word.use.ours < awaited {
		defer in.side.tableOf(a.name).lock().Unlock()
		in.ask(a.name, awaited)
		if in.of(a.name).ours == heeded { // the answer has come since the step began
			c.again = p.now
		}
		p.word.use.ours = awaited
	}
}
