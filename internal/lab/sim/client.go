package sim

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// letter is a message as the MTA holds it.
type letter struct {
	id     mailbox.ID
	mail   merge.Mail
	folder string
	sent   time.Duration
	round  int // how often it was sent before, in earlier retry windows
	// script, if set, says how each attempt is filed.
	script func() mailbox.Filing
	parted bool // its side has not heard of the last round, so it gets its identity when the sides meet
}

func (w *world) newLetter(acc *account, size int64, folder string) letter {
	w.mail++
	content := mailbox.ContentID(sha256.Sum256(fmt.Append(nil, w.mail)))
	id := mailbox.DeliveryID(acc.name, "", content)
	w.serials[id] = w.mail
	return letter{id, merge.Mail{Content: content, Size: size}, folder, w.now, 0, nil, false}
}

// again returns the same mail, for sending after its retry window.
func (w *world) again(l letter) letter {
	l.sent, l.round = w.now, l.round+1
	return l
}

// deliver makes one attempt.
func (t *task) deliver(s *server, acc *account, l letter) error {
	return t.serve(s, acc, func(r *request) (err error) {
		givenUp := func() bool { return s.w.now > l.sent+s.w.retryWindow-2*time.Second } // by the MTA
		if givenUp() || !s.disk.TakesMail() {
			return errUnavailable
		}
		var change *judge.Change
		var posts []*post
		call, judgeFiling := r.call(protocol.ToDeliver), r.watchFiling()
		err = r.admitDelivery(call, l.id, func(a *protocol.Account, v judge.Visit) (err error) {
			if givenUp() {
				return errUnavailable
			}
			defer func(seq uint64, retry bool) { judgeFiling(a, seq, retry && err == nil) }(a.Ledger.Seq, a.Rules.Retry(l.id, "") != nil)
			change, s.bodies[l.mail.Content] = acc.judge.Change(v), true
			if s.carries() && s.peer().process != nil && !s.w.chance(s.w.bodyLag) {
				s.peer().bodies[l.mail.Content] = true // it was pushed ahead
				call.Pushed = true
			}
			if s.carries() && sendsSlips(s.w) {
				call.SlipOn, r.slipTo, r.peersLosses = s.link.id, s.peer().process, s.peer().losses
			}
			s.log("%s: takes %s for %q", acc.name, judge.Short(l.id), l.folder)
			l.mail.Date = s.timeOfDay().Unix()
			if l.script != nil {
				posts, err = r.file(a, l, change)
				return err
			}
			delivery, seq := judge.Delivery{ID: l.id, Round: l.round}, a.Ledger.Seq
			err = a.Rules.Deliver(l.id, l.mail, l.folder, mailbox.Quota{})
			if err == nil && a.Ledger.Seq == seq {
				change.Retried(delivery, a.Rules.Delivered(l.id).ID)
			}
			a.Ledger.Log(seq, func(made *ledger.Change) bool {
				id := made.Message
				if l.parted {
					id = id.Parted(l.mail.Date)
				}
				change.Delivered(delivery, id, l.mail.Content, made.To)
				return true
			})
			return err
		})
		defer r.of.Receipts.Forget(call)
		if r.process == r.of {
			r.slip, r.ticket = r.slipper.last, r.tickets[acc.index]
		}
		if err != nil || r.confirm(call) != protocol.Answer {
			return errUnavailable
		}
		s.log("%s: acknowledges %s", acc.name, judge.Short(l.id))
		s.w.stats["deliveries"]++
		change.Acked(false)
		r.noteUnwarned(change)
		for _, p := range posts {
			p.acked = true
		}
		return nil
	})
}

// session is an IMAP session, which knows its folder as it was last told.
type session struct {
	*judge.View
	server *server
	of     *process
	age    ledger.Age // the server's, when it was asked
}

// changed returns what a client is told of a folder since a modseq.
func changed(a *protocol.Account, f *ledger.Folder, since mailbox.ModSeq) mailbox.Delta {
	survey := ledger.Survey{Since: since}
	for done := false; !done; {
		survey, done = a.Ledger.Survey(f, survey, 16, math.MaxInt)
	}
	d := mailbox.Delta{Entries: survey.Entries}
	for _, uid := range survey.Vanished {
		d.Vanished = append(d.Vanished, mailbox.Vanished{UID: uid})
	}
	return d
}

// look reads a folder. If the client has a cache, that is brought up to date.
func (r *request) look(name string, cache *judge.Cache) (view *judge.View, err error) {
	var changes mailbox.Delta
	var tooOld bool
	if !r.read(func(a *protocol.Account, v judge.Visit) {
		var f *ledger.Folder
		if f, err = a.Rules.OpenName(name); err != nil {
			return
		}
		r.acc.judge.Served(v, f.ID())
		view = &judge.View{Visit: v, Name: name, Ref: f.Ref(), HighWater: f.HighWater, Entries: f.Restamp(a.Ledger.Entries(f, 0, mailbox.MaxUID))}
		if v.Alone {
			view.Bodiless = r.bodiless(a.Ledger, func(m *ledger.Message) bool { return a.Ledger.Lacks(m.ID) || a.Ledger.Awaits(m) })
		}
		if cache != nil {
			since := cache.Since(f.Validity)
			changes = changed(a, f, since)
			if tooOld = since < f.Horizon; tooOld {
				changes.Vanished = nil
			}
		}
	}) {
		return nil, errUnavailable
	}
	if err != nil {
		r.log("%s: has no %s", r.acc.name, name)
		return nil, err
	}
	view.Stored = r.stored()
	r.log("%s: SHOWS %v alone=%v marked=%v cached=%v", r.acc.name, view, view.Alone, view.Marked, cache != nil)
	switch {
	case view.Marked && !view.Alone && peerSilent(r.server):
		r.w.stats["reads_beside_a_silent_peer"]++
	case view.Alone:
		r.w.stats["alone_reads"]++
	case view.Marked:
		r.w.stats["reads_ahead"]++
	default:
		r.w.stats["linked_reads"]++
	}
	r.acc.judge.Shown(view)
	if cache != nil {
		cache.Sync(view, changes, tooOld)
	}
	return view, nil
}

// fetch reads a message that a session knows. If its body can't be had, the UID is withdrawn.
func (t *task) fetch(se *session, acc *account, e mailbox.Entry) {
	s := se.server
	if se.of != s.process || s.bodies[e.Content] {
		return
	}
	_ = t.serve(s, acc, func(r *request) error { // the judge knows what came of it
		r.read(func(a *protocol.Account, v judge.Visit) {
			if m := a.Ledger.Message(e.Message); m != nil && !m.Gone && !s.bodies[e.Content] && v.Alone && a.Rules.Withdraw(e.Message) {
				s.log("%s: WITHDRAWS %s", acc.name, judge.Short(e.Message))
				s.w.stats["withdrawals"]++
				acc.judge.Served(v, m.Folder)
				acc.judge.Served(v, se.Folder)
				acc.judge.Withdrawn(e.Message)
			}
		})
		return nil
	})
}

// selectFolder opens a session.
func (t *task) selectFolder(s *server, acc *account, name string, cache *judge.Cache) (se *session, err error) {
	err = t.serve(s, acc, func(r *request) error {
		se = &session{server: s, of: r.of, age: s.disk.Age}
		se.View, err = r.look(name, cache)
		return err
	})
	return se, err
}

// list reads the names of the folders, and the subscriptions.
func (t *task) list(s *server, acc *account) (names, subscribed []string, err error) {
	err = t.serve(s, acc, func(r *request) error {
		if !r.read(func(a *protocol.Account, _ judge.Visit) {
			names, subscribed = nil, nil
			for _, f := range a.Rules.Tree() {
				names = append(names, f.Name)
			}
			for _, n := range a.Ledger.Names() {
				if n.Fact.Subscribed {
					subscribed = append(subscribed, n.Fact.Name)
				}
			}
		}) {
			return errUnavailable
		}
		return nil
	})
	slices.Sort(names)
	return names, subscribed, err
}

// command is an IMAP command that changes something.
type command struct {
	text    string
	session *session      // if it needs a selected folder
	uids    []mailbox.UID // as the session knows them
	// hits says whether the command must change a message that it names. It is nil if that is open.
	hits func(mailbox.Message) bool
	run  func(*protocol.Account) error
	// renames says that the messages whose folder it changes are not thereby moved, as a client sees it.
	renames bool
	// A conditional STORE has this too, as a follower may not run it.
	forward *protocol.Request
	bodies  []mailbox.ContentID // that the client brings
}

// change runs a command, and answers after its round.
func (t *task) change(s *server, acc *account, c command) error {
	if c.session != nil && c.session.of != s.process {
		return errUnavailable
	}
	return t.serve(s, acc, func(r *request) (err error) {
		var change *judge.Change
		var asked uint64
		call := r.call(protocol.ToChange)
		if c.forward != nil {
			call.Need = protocol.ToDecide
		}
		if !r.admit(call, func(a *protocol.Account, v judge.Visit) {
			for _, id := range c.bodies {
				s.bodies[id] = true
			}
			s.log("%s: %s alone=%v", acc.name, c.text, v.Alone)
			change = acc.judge.Change(v)
			if change.Forwarded = c.forward != nil && !a.Decides(); change.Forwarded {
				for _, id := range c.named() {
					change.Flagged(id, c.forward.Change.Flags[0], c.forward.Change.Op == mailbox.AddFlags)
				}
				asked = a.Ask(*c.forward)
				return
			}
			err = r.record(a, c, change)
		}) {
			return errUnavailable
		}
		if change.Forwarded {
			err = r.awaitLeader(call, asked)
		}
		var last judge.Visit
		if err == nil && !r.read(func(_ *protocol.Account, v judge.Visit) { last = v }) {
			err = errUnavailable
		}
		s.log("%s: answers %s: %v", acc.name, c.text, err)
		if err == nil {
			s.w.stats["commands"]++
			change.Acked(r.stored() && !change.Forwarded || change.Forwarded && !last.Marked)
			if c.forward != nil && !last.Alone && !change.Alone {
				e, _ := c.session.Entry(c.uids[0])
				s.w.stats["swaps"]++
				acc.judge.Swapped(c.session.Ref, e)
			}
		}
		return err
	})
}

var errModified = errors.New("modified")

func (r *request) awaitLeader(call *protocol.Call, asked uint64) error {
	defer r.open[r.acc.index].Drop(asked)
	var result *protocol.Result
	r.poll(func(a *protocol.Account) (done bool) {
		result, done = a.Result(call, asked)
		return done
	})
	switch {
	case result == nil || result.Refused:
		return errUnavailable
	case len(result.Modified) > 0:
		return errModified
	}
	return nil
}

// named returns the messages that the session means.
func (c command) named() (ids []mailbox.ID) {
	for _, uid := range c.uids {
		e, _ := c.session.Entry(uid)
		ids = append(ids, e.Message)
	}
	return ids
}

// record runs a command, and tells the judge which facts it changed.
func (r *request) record(a *protocol.Account, c command, change *judge.Change) error {
	j := r.acc.judge
	if c.session != nil {
		j.Served(change.Visit, c.session.Folder)
	}
	a.Rules.Tree() // settling names may move mail, which is not the command's doing
	before, seq := map[mailbox.ID]mailbox.Message{}, a.Ledger.Seq
	for _, id := range c.named() {
		for _, m := range []*ledger.Message{a.Ledger.Message(id), a.Ledger.Survivor(id)} { // its old UID means the copy that rescued it
			if m != nil {
				before[m.ID] = m.Message
			}
		}
	}
	folders := map[mailbox.FolderID]mailbox.Folder{}
	for _, f := range a.Ledger.Folders() {
		folders[f.ID()] = f.Fact
	}
	err := c.run(a)
	change.Logged = a.Ledger.Own

	hit, copied := map[mailbox.ID]bool{}, false
	a.Ledger.Log(seq, func(ch *ledger.Change) bool {
		// A command that has made a copy may repeat an earlier deletion, of a message or a folder. That takes nothing from any folder.
		f := ch.Folder
		if copied && (ch.Deletes && ch.From == 0 || f != nil && !f.Exists && folders[f.ID].Name != "" && !folders[f.ID].Exists) {
			return true
		}
		copied = copied || ch.Creates && c.uids != nil
		was, named := before[ch.Message]
		hit[ch.Message] = true
		switch {
		case ch.Folder != nil:
			old := folders[ch.Folder.ID]
			if j.FolderChanged(ch.Folder.ID, ch.Folder.Name, old.Name == ""); old.Name != "" {
				j.FolderChanged(ch.Folder.ID, old.Name, false)
			}
			if ch.Folder.First != 0 && ch.Folder.First != ch.Folder.ID {
				j.FolderRemade(ch.Folder.ID)
			}
			if !ch.Folder.Exists {
				j.FolderDeleted(old.ID)
			} else if old.Name != "" {
				change.Renamed(old.ID, ch.Folder.Name)
			}
		case ch.Name != nil:
			if ch.Name.Changed > 0 && ch.Name.Changed == a.Ledger.Clock {
				change.Subscribed(ch.Name.Name, ch.Name.Subscribed)
			}
		case ch.Note != nil && ch.Note.Kind == mailbox.Granted:
			noteRights(change, a.Ledger.Note(*ch.Note))
		case ch.Note != nil:
			change.Wrote(ch.Note.Name, a.Ledger.Note(*ch.Note).Text)
		case ch.Creates && ch.To == 0: // a handoff
		case ch.Creates:
			m := a.Ledger.Message(ch.Message)
			change.Created(m.ID, m.Content, m.Folder, m.FlagsOn())
		case c.uids != nil && !named:
			if !j.Doubts(c.session.View) {
				r.w.fail(Misapplied, "%s changed %s", c.text, judge.Short(ch.Message))
			}
			j.Waive(judge.Changes | judge.Mail)
		case ch.Deletes:
			change.Deleted(ch.Message, ch.From)
			change.WithFolder = change.WithFolder || a.Ledger.Message(ch.Message).Removal != nil // mail that has not crossed has none
			change.HandsOff = a.Ledger.Message(ch.Message).Disposal == mailbox.HandedOff
		case ch.Moves && !c.renames:
			change.MovedFrom(ch.Message, ch.From, ch.To)
		case ch.Moves:
			change.Carried(ch.Message, ch.To)
		default:
			for _, f := range a.Ledger.Message(ch.Message).Flags {
				if f.On != was.Has(f.Name) {
					change.Flagged(ch.Message, f.Name, f.On)
				}
			}
		}
		return true
	})
	for _, id := range c.named() {
		// A withdrawn number works for as long as the retry window.
		inTime := r.disk.Age < c.session.age+r.w.window()
		if m, ok := before[id]; ok && err == nil && c.hits != nil && m.In(c.session.Folder) && c.hits(m) && !hit[id] &&
			inTime && j.Stayed(id) && !withheld(a, id) && !j.Doubts(c.session.View) && !j.Waived(judge.Changes) {
			r.w.fail(Misapplied, "%s missed %s", c.text, judge.Short(id))
		}
	}
	if c.forward != nil && err == nil && !hit[c.named()[0]] {
		return errModified
	}
	return err
}

// withheld reports whether a message has lost its number and gets no other until its body has come. Clients are told that it is gone.
func withheld(a *protocol.Account, id mailbox.ID) bool {
	return a.Ledger.Lacks(id) && len(a.Ledger.Message(id).Places) == 0
}
