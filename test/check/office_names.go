package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// A tenure is a name with its owner, numbered from 1, and which of that owner's passwords counts.
type tenure struct {
	name           string
	owner, version int
}

func (t tenure) password() string { return fmt.Sprintf("%s-%d-%d", password, t.owner, t.version) }

func (t tenure) fill(e Event) Event {
	e.Folder, e.Count, e.Since = t.name, t.owner, uint64(t.version)
	return e
}

func tenureOf(e *Event) tenure { return tenure{e.Folder, e.Count, int(e.Since)} }

// Registrar takes one owner after another through add, passwd, rename, remove, restore and erase, linked or not.
// Each "account" event has the tenure that the command leads to.
type Registrar struct {
	desk
	account int
	held    tenure
	state   standing
	left    []string // names that a rename has freed
	erased  []string // "name key"
	last    Event    // the last command that changed something
	heard   bool     // both sides know of it
	made    int

	mu   sync.Mutex
	past []tenure
}

type standing int

const (
	vacant standing = iota
	inUse
	removed
	erasing // a command may have ordered it
)

func (r *Registrar) freshName() string {
	r.made++
	return fmt.Sprintf("n%d-%d@example.test", r.account, r.made)
}

func (r *Registrar) step() {
	if !r.due(500 * time.Millisecond) {
		return
	}
	if s := r.latest.Load(); s.start > r.last.End && s.safe() && min(s.Sides[0].For, s.Sides[1].For) > 2 {
		r.heard = true
	}
	side, to, n := r.last.Side, r.held, r.IntN(10)
	digs := len(r.erased) > 0 && r.IntN(6) == 0
	if r.heard || digs {
		side = r.anySide()
	}
	mayRun := r.servers[side].unmet.TryRLock()
	if !mayRun {
		return
	}
	defer r.servers[side].unmet.RUnlock()
	switch {
	case digs:
		r.dig(side, pick(r.Rand, r.erased))
	case r.state == inUse && n < 3:
		to.version++
		r.change(side, "passwd", to, inUse, to.name, "--scheme", "PLAIN")
	case r.state == inUse && n < 5:
		old := to.name
		if to.name = r.freshName(); r.change(side, "rename", to, inUse, old, to.name) {
			r.left = append(r.left, old)
		}
	case r.state == inUse && n < 6:
		r.change(side, "grant", to, inUse, address(host), "--folder", "INBOX", "--user", to.name, "--rights", "lr")
	case r.state == inUse:
		r.change(side, "remove", to, removed, to.name)
	case r.state == removed && n < 3:
		r.change(side, "restore", to, inUse, to.name, "--key", r.keyOf(side, to.name))
	case r.state == removed && n < 6, r.state == erasing:
		key := r.keyOf(side, to.name)
		if r.state = erasing; r.change(side, "erase", to, vacant, to.name) && key != "" {
			r.erased = append(r.erased, to.name+" "+key)
		}
	case r.heard: // the runbook wants both sides to know of a removal first
		if to.owner, to.version = to.owner+1, 0; len(r.left) > 0 && r.IntN(3) == 0 {
			to.name, r.left = r.left[len(r.left)-1], r.left[:len(r.left)-1]
		} else if to.name == "" {
			to.name = r.freshName()
		}
		r.change(side, "add", to, inUse, to.name, "--scheme", "PLAIN")
	}
}

func (r *Registrar) change(side int, verb string, to tenure, state standing, words ...string) bool {
	r.mu.Lock()
	r.past = append(r.past, to)
	r.mu.Unlock()
	command := "account " + verb
	if verb == "grant" {
		command = "acl set"
	}
	e := to.fill(r.run(side, r.account, command, to.password()+"\n", words...))
	e.Op, e.Flag, e.On = "account", verb, !strings.Contains(e.Text, "could not reach")
	if r.add(e); e.Outcome == done {
		if r.held, r.state = to, state; verb != "grant" {
			r.last, r.heard = e, e.On
		}
	}
	return e.Outcome == done
}

// keyOf returns the key of the name's owner who was removed last.
func (r *Registrar) keyOf(side int, name string) string {
	out, _ := r.servers[side].command("account", "list", "--removed", "--json")
	var latest, l struct {
		Name, Key string
		At        time.Time
	}
	for text := range strings.Lines(out) {
		if json.Unmarshal([]byte(text), &l) == nil && l.Name == name && l.At.After(latest.At) {
			latest = l
		}
	}
	return latest.Key
}

// dig tries to get at the mail of an owner who has been erased.
func (r *Registrar) dig(side int, erased string) {
	name, key, _ := strings.Cut(erased, " ")
	dir := r.copies(fmt.Sprint("erased", r.account))
	defer os.RemoveAll(dir)
	out, _ := r.servers[side].command("export", name, dir, "--key", key)
	r.attempt("D29", side, findIn(dir, []byte("Subject: m")) != "", "an export of %s, which was erased: %s", key, out)
	out, err := r.servers[side].command("account", "restore", name, "--key", key)
	r.attempt("D29", side, err == nil, "restoring %s, which was erased: %s", key, out)
}

// recent returns one of the last so many tenures that a command has asked for.
func (r *Registrar) recent(d *desk, among int) (t tenure, any bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.past) == 0 {
		return t, false
	}
	return pick(d.Rand, r.past[max(0, len(r.past)-among):]), true
}

// Correspondent writes to a registrar's names, whoever has them.
type Correspondent struct {
	desk
	of *Registrar
}

func (c *Correspondent) step() {
	if t, any := c.of.recent(&c.desk, 3); any {
		e, _ := c.drop(c.Rand, c.anySide(), t.name)
		e.Op, e.Account, e.Folder = "letter", c.of.account, t.name
		c.add(e)
	}
}

// Tenant logs in with a registrar's newest password, or a stale one, lists the inbox, and stays until it is thrown out.
type Tenant struct {
	desk
	of    *Registrar
	stale bool
	stays []stay
}

type stay struct {
	*Session
	login Event
}

func (t *Tenant) step() {
	t.stays = slices.DeleteFunc(t.stays, func(s stay) bool {
		reply, e := s.do("STATUS INBOX (MESSAGES)"), s.login
		e.Op, e.Known, e.Start, e.End, e.Outcome = "stay", s.login.End, reply.start, reply.end, reply.outcome
		t.add(e)
		return s.dead
	})
	among := 1
	if t.stale {
		among = 6
	}
	as, any := t.of.recent(&t.desk, among)
	if !any {
		return
	}
	s := t.knock(t.servers[t.anySide()], byte(20+t.IntN(200))) // so that its failures are not throttled
	reply := s.do("LOGIN %s %s", as.name, as.password())
	login := as.fill(Event{Op: "entry", Account: t.of.account, Side: s.side, Start: reply.start, End: reply.end, Outcome: reply.outcome, Text: reply.text})
	if t.add(login); !reply.ok() {
		s.close()
		return
	}
	shared := len(names(s.do(`LIST "" Shared/*`), false)) > 0
	if e := s.list("INBOX", true); e != nil {
		e.Op, e.Account, e.On, e.Mail = "inbox", t.of.account, shared, named(e.Mail)
		t.add(as.fill(*e))
	}
	if t.stays = append(t.stays, stay{s, login}); len(t.stays) > 3 {
		at := t.IntN(len(t.stays))
		t.stays[at].close()
		t.stays = slices.Delete(t.stays, at, at+1)
	}
}
