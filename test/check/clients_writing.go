package main

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Sender delivers to several recipients at once, and retries on either side, sometimes even after a 250.
type Sender struct {
	MTA
	*rand.Rand
	recent []letter
}

type letter struct {
	token, text string
	to, left    []recipient
	first       time.Time
}

func (s *Sender) step() {
	// A retry is one only within the window.
	s.recent = slices.DeleteFunc(s.recent, func(l letter) bool { return time.Since(l.first) > s.window/2 })
	due := slices.IndexFunc(s.recent, func(l letter) bool { return l.left != nil })
	if due < 0 && len(s.recent) > 0 && s.IntN(6) == 0 {
		due = s.IntN(len(s.recent))
		s.recent[due].left = s.recent[due].to
	}
	if due < 0 {
		l := letter{first: time.Now()}
		rule, fields := rules[0], []string(nil)
		if s.scripts {
			rule = pick(s.Rand, rules)
			fields = []string{"X-Rule: " + rule.header}
		}
		l.token, l.text = s.post.write(s.Rand, pick(s.Rand, []int{600, 600, 2000, 8000, 60000}), true, fields...)
		for _, account := range s.Perm(s.accounts)[:min(s.accounts, 1+s.IntN(3))] {
			to := recipient{account, pick(s.Rand, []string{"INBOX", "INBOX", "INBOX", "Work"}), rule.folder, rule.header == "copy"}
			l.to = append(l.to, to)
			s.post.claim(account, l.token, "INBOX")
			if to.copied {
				s.post.claim(account, l.token, scriptsFolder)
			}
		}
		l.left = l.to
		due, s.recent = len(s.recent), append(s.recent, l)
	}
	l := &s.recent[due]
	l.left = s.deliver(s.IntN(2), l.token, l.text, l.left)
}

// Flooder sends account 0 as much as a flood asks for.
type Flooder struct {
	MTA
	*rand.Rand
	side int
}

func (f *Flooder) step() {
	for range f.flood[f.side].Load() {
		token, text := f.post.write(f.Rand, 4000, true)
		if f.deliver(f.side, token, text, []recipient{{account: 0, folder: floodFolder}}) != nil {
			return
		}
	}
}

// Writer changes messages.
type Writer struct {
	user
	keyword string // only this writer changes it, and only with UNCHANGEDSINCE
}

var sharedFlags = []string{`\Seen`, `\Flagged`, `\Answered`, "Red", "Blue"}

func (w *Writer) step() {
	s := w.session(15)
	if s.folder == "" || w.chance(30) {
		if s.look(w.anyFolder(), true) == nil {
			return
		}
	} else if w.chance(65) && s.look(s.folder, false) == nil { // or else it goes by what it saw some time ago
		return
	}
	var mail []Mail
	for _, m := range s.slots {
		if m.Token != "" {
			mail = append(mail, m.Mail)
		}
	}
	if len(mail) == 0 {
		s.appendNew(w.Rand, s.folder, 1+w.IntN(3))
		return
	}
	// Clients meet most at the oldest message, and faults at the newest.
	at := pick(w.Rand, []int{0, len(mail) - 1, max(0, len(mail)-3), w.IntN(len(mail))})
	some := slices.Clone(mail[at:min(len(mail), at+1+w.IntN(3))])
	switch n := w.IntN(100); {
	case n < len(mail)+5 && n < 60:
		if len(mail) > 30 {
			at = w.IntN(len(mail) - 10)
			some = slices.Clone(mail[at : at+10])
		}
		s.expunge(some, pick(w.Rand, []time.Duration{0, 0, 0, 300 * time.Millisecond}))
	case n%16 == 0: // pipelined
		var finishes []func() Event
		for _, m := range some {
			finishes = append(finishes, s.beginStore([]Mail{m}, pick(w.Rand, sharedFlags), w.chance(55), 0))
			if w.chance(50) {
				finishes = append(finishes, s.beginAppend(w.Rand, w.anyFolder(), 1))
			}
		}
		for _, finish := range finishes {
			finish()
		}
	case n%8 < 2:
		flag := pick(w.Rand, append(slices.DeleteFunc(slices.Clone(some[0].Flags), func(f string) bool { return !slices.Contains(sharedFlags, f) }), pick(w.Rand, sharedFlags)))
		s.store(some, flag, slices.Contains(some[0].Flags, flag) == w.chance(20), 0) // mostly a change
	case n%8 < 4:
		if m := mail[0]; m.ModSeq != 0 {
			s.store([]Mail{m}, w.keyword, !slices.Contains(m.Flags, w.keyword), m.ModSeq)
		}
	case n%8 == 4:
		if to := pick(w.Rand, planes[planeOf(s.folder)]); to != s.folder {
			s.transfer("move", some, to)
		}
	case n%8 == 5:
		to := pick(w.Rand, pick(w.Rand, planes))
		if some = slices.DeleteFunc(some, func(m Mail) bool { return !w.post.claim(w.account, m.Token, to) }); len(some) > 0 {
			s.transfer("copy", some, to)
		}
	case n%8 == 6:
		s.appendNew(w.Rand, w.anyFolder(), 1+w.IntN(3))
	default:
		s.readBodies(setOf(some))
	}
}

var (
	modified  = regexp.MustCompile(`\[MODIFIED `)
	appendUID = regexp.MustCompile(`\[APPENDUID (\d+) (\S+)\]`)
	copyUID   = regexp.MustCompile(`\[COPYUID (\d+) (\S+) (\S+)\]`)
)

func named(mail []Mail) (bare []Mail) {
	for _, m := range mail {
		bare = append(bare, Mail{Token: m.Token, UID: m.UID})
	}
	return bare
}

func (s *Session) store(mail []Mail, flag string, on bool, since uint64) Event {
	return s.beginStore(mail, flag, on, since)()
}

func (s *Session) beginStore(mail []Mail, flag string, on bool, since uint64) (finish func() Event) {
	sign, condition := "-", ""
	if on {
		sign = "+"
	}
	if since != 0 {
		condition = fmt.Sprintf("(UNCHANGEDSINCE %d) ", since)
	}
	await := s.begin("UID STORE %s %s%sFLAGS (%s)", setOf(mail), condition, sign, flag)
	return func() Event {
		r := await()
		e := s.event("store", r, named(mail))
		if e.Flag, e.On, e.Since = flag, on, since; r.find(modified) != nil {
			e.Outcome = refused
		}
		shown := map[uint32]bool{}
		for _, f := range r.fetched {
			shown[f.UID] = shown[f.UID] || slices.Contains(f.Flags, flag) == on
		}
		for i, m := range mail {
			e.Mail[i].Confirmed = shown[m.UID]
		}
		s.add(e)
		return e
	}
}

// expunge deletes those of the messages that the session still has after it has flagged them.
func (s *Session) expunge(mail []Mail, pause time.Duration) {
	flagged := s.store(mail, `\Deleted`, true, 0)
	mail = slices.DeleteFunc(slices.Clone(flagged.Mail), func(m Mail) bool { return !m.Confirmed || !s.has(m.UID) })
	if flagged.Outcome == done && len(mail) > 0 {
		time.Sleep(pause)
		e := s.event("expunge", s.do("UID EXPUNGE %s", setOf(mail)), named(mail))
		e.Known = flagged.Start // which has shown that the UIDs stand
		s.add(e)
	}
}

func (s *Session) transfer(op string, mail []Mail, to string) {
	r := s.do("UID %s %s %q", strings.ToUpper(op), setOf(mail), to)
	e := s.event(op, r, named(mail))
	if e.To = to; r.find(copyUID) != nil {
		code := r.find(copyUID)
		from, landed := expand(code[2]), expand(code[3])
		e.ToValidity = number[uint32](code[1])
		for i, uid := range from {
			at := slices.IndexFunc(mail, func(m Mail) bool { return m.UID == uid })
			if s.want(at >= 0 && len(from) == len(landed), "D19", "%s of %s got %s", op, setOf(mail), code[0]) {
				e.Mail[at].ToUID, e.Mail[at].Confirmed = landed[i], true
			}
		}
	}
	s.add(e)
}

// appendNew is APPEND, or with several messages MULTIAPPEND.
func (s *Session) appendNew(r *rand.Rand, folder string, n int) { s.beginAppend(r, folder, n)() }

func (s *Session) beginAppend(r *rand.Rand, folder string, n int) (finish func() Event) {
	var mail []Mail
	var literals strings.Builder
	for range n {
		token, text := s.post.write(r, max(600, pick(r, []int{600, 3000, 30000})/n), false)
		s.post.claim(s.account, token, folder)
		m := Mail{Token: token, Flags: sharedFlags[:r.IntN(2)]}
		mail = append(mail, m)
		fmt.Fprintf(&literals, " (%s) {%d+}\r\n%s", strings.Join(m.Flags, " "), len(text), text)
	}
	await := s.begin("APPEND %q%s", folder, literals.String())
	return func() Event {
		reply := await()
		e := s.event("append", reply, mail)
		e.Folder, e.Validity, e.Known = folder, 0, 0
		if code := reply.find(appendUID); code != nil && s.want(len(expand(code[2])) == n, "D19", "an APPEND of %d got %s", n, code[0]) {
			e.Validity = number[uint32](code[1])
			for i, uid := range expand(code[2]) {
				e.Mail[i].UID = uid
			}
		}
		s.add(e)
		return e
	}
}

// Mover changes hundreds of messages at once, which a server does in parts.
type Mover struct{ user }

func (m *Mover) step() {
	s, plane := m.session(30), pick(m.Rand, bulkPlanes)
	look := s.look(pick(m.Rand, plane), m.chance(50))
	if look == nil {
		return
	}
	// The answer to the look may have ended with a promotion.
	all, n := slices.DeleteFunc(slices.Clone(look.Mail), func(mail Mail) bool { return !s.has(mail.UID) }), m.IntN(100)
	switch to := pick(m.Rand, plane); {
	case len(all) < 400 && n < 25:
		s.appendNew(m.Rand, s.folder, 450)
	case len(all) == 0:
	case n < 25 || len(all) > 1200:
		s.expunge(all, 0)
	case n < 50:
		s.store(all, pick(m.Rand, sharedFlags), m.chance(60), 0)
	case n < 75 && to != s.folder:
		s.transfer("move", all, to)
	default:
		to = pick(m.Rand, pick(m.Rand, bulkPlanes))
		if all = slices.DeleteFunc(all, func(mail Mail) bool { return !m.post.claim(m.account, mail.Token, to) }); len(all) > 0 {
			s.transfer("copy", all, to)
		}
	}
}
