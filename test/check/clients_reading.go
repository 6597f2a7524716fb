package main

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Reader asks about a folder in several ways. While its HIGHESTMODSEQ stands, all must agree.
type Reader struct{ user }

func (r *Reader) step() {
	s := r.session(50)
	if r.chance(30) {
		s.statuses(s.do(`LIST "" * RETURN (STATUS ` + statusItems + `)`))
		return
	}
	if r.account == 0 && r.chance(30) {
		s.statuses(s.do("STATUS %s "+statusItems, floodFolder))
		return
	}
	folder, flag := r.anyFolder(), pick(r.Rand, []string{"Red", "Blue"})
	before := s.statuses(s.do("STATUS %q "+statusItems, folder))
	look := s.look(folder, r.chance(50))
	if look == nil || len(before) != 1 {
		return
	}
	var unseen, keyworded, subject, sequence []uint32
	var size int64
	token := "m0x"
	if len(look.Mail) > 0 {
		token = pick(r.Rand, look.Mail).Token
	}
	for i, m := range look.Mail {
		if size += m.Size; !slices.Contains(m.Flags, `\Seen`) {
			unseen, sequence = append(unseen, m.UID), append(sequence, uint32(i+1))
		}
		if slices.Contains(m.Flags, flag) {
			keyworded = append(keyworded, m.UID)
		}
		if m.Token == token {
			subject = append(subject, m.UID)
		}
	}
	searches := map[string][]uint32{"UID SEARCH UNSEEN": unseen, "SEARCH UNSEEN": sequence, "UID SEARCH KEYWORD " + flag: keyworded}
	if r.chance(25) {
		searches["UID SEARCH SUBJECT "+token] = subject
	}
	found := map[string][]uint32{}
	for search := range searches {
		answer := s.do("%s", search).find(searchLine)
		if answer == nil {
			return
		}
		for uid := range strings.FieldsSeq(answer[1]) {
			found[search] = append(found[search], number[uint32](uid))
		}
	}
	exists := len(s.slots) // the answer to STATUS may tell of later changes
	after := s.statuses(s.do("STATUS %q "+statusItems, folder))
	if b := before[0]; len(after) == 1 && after[0].ModSeq == b.ModSeq && after[0].Validity == b.Validity {
		s.want(b.Count == len(look.Mail) && b.Unseen == len(unseen) && b.Size == size && b.Count == exists, "D19",
			"at modseq %d STATUS has %d messages, %d unseen, %d bytes; FETCH has %d, %d, %d; EXISTS is %d",
			b.ModSeq, b.Count, b.Unseen, b.Size, len(look.Mail), len(unseen), size, exists)
		for search, uids := range searches {
			s.want(slices.Equal(found[search], uids), "D19", "at modseq %d %s finds %v, and FETCH %v", b.ModSeq, search, found[search], uids)
		}
	}
}

var searchLine = regexp.MustCompile(`^SEARCH([ \d]*)`)

// differ says how what a client keeps differs from the folder, or returns "".
func differ(kept []Mail, folder *Event) string {
	have := map[uint32]Mail{}
	for _, m := range kept {
		have[m.UID] = m
	}
	for _, m := range folder.Mail {
		if k, found := have[m.UID]; !found {
			return fmt.Sprintf("it lacks UID %d, %s", m.UID, m.Token)
		} else if k.Token != m.Token || !slices.Equal(k.Flags, m.Flags) {
			return fmt.Sprintf("it has UID %d as %s %v, for %s %v at modseq %d", m.UID, k.Token, k.Flags, m.Token, m.Flags, m.ModSeq)
		}
		delete(have, m.UID)
	}
	for uid, m := range have {
		return fmt.Sprintf("it still has UID %d, %s", uid, m.Token)
	}
	return ""
}

// Idler sits in IDLE on one side, and asks only about mail that is new to it.
type Idler struct {
	user
	folder string
	idling bool
}

func (i *Idler) step() { i.listen(100 * time.Millisecond) }

func (i *Idler) listen(long time.Duration) *Session {
	s := i.sessions[i.side]
	if s == nil || s.dead || s.folder == "" {
		if s, i.idling = i.session(0), false; s.look(i.folder, true) == nil {
			s.close()
			return s
		}
	}
	if first := slices.IndexFunc(s.slots, func(m slot) bool { return m.Token == "" }); first >= 0 {
		if i.idling {
			i.idling = false
			_, _ = s.conn.Write([]byte("DONE\r\n"))
			s.await("IDLE", s.tag, s.now())
		}
		if first = slices.IndexFunc(s.slots, func(m slot) bool { return m.Token == "" }); first >= 0 {
			s.do("FETCH %d:%d (UID FLAGS EMAILID)", first+1, len(s.slots))
		}
	}
	if !i.idling {
		i.idling, s.fixed = true, false
		s.send("IDLE")
	}
	for limit := time.After(long); !s.dead; {
		select {
		case l, open := <-s.lines:
			if !open || strings.HasPrefix(l.text, "t") {
				s.close()
			} else {
				s.untagged(l, new(Reply))
			}
		case <-limit:
			return s
		}
	}
	return s
}

func (i *Idler) compare(folders map[string]*Event) {
	var difference string
	for began := time.Now(); time.Since(began) < 10*time.Second; {
		var kept []Mail
		for _, m := range i.listen(10 * time.Millisecond).slots {
			kept = append(kept, m.Mail)
		}
		if difference = differ(kept, folders[i.folder]); difference == "" {
			break
		}
	}
	if !i.want(difference == "", "D10", i.account, i.side, "a session that idles in %s: %s", i.folder, difference) {
		i.sessions[i.side].close()
	}
}

// Cache roams between the sides, and asks only for what has changed: with QRESYNC, or else by UIDNEXT.
type Cache struct {
	user
	folder   string
	validity uint32
	next     uint32
	modSeq   uint64
	mail     map[uint32]Mail
	trail    []string

	sleeps  time.Duration // between visits, so that what it has missed may have been pruned
	wakes   time.Time
	excused bool
}

func (c *Cache) step() {
	if time.Now().After(c.wakes) && c.synchronise(c.session(40)) {
		c.wakes = time.Now().Add(c.sleeps)
	}
}

func (c *Cache) synchronise(s *Session) bool {
	mail, parameters := maps.Clone(c.mail), ""
	if c.qresync && c.validity != 0 {
		parameters = fmt.Sprintf(" (QRESYNC (%d %d))", c.validity, c.modSeq)
	}
	opened := s.open(c.folder, parameters)
	if !opened.ok() {
		return false
	}
	validity, next, modSeq, from := s.validity, s.next, s.modSeq, c.next
	if validity != c.validity {
		mail, from = map[uint32]Mail{}, 1
	}
	wanted := fmt.Sprintf("%d:4294967295", from)
	if c.qresync && validity == c.validity {
		for _, set := range opened.earlier {
			eachRange(set, func(from, to uint32) {
				maps.DeleteFunc(mail, func(uid uint32, _ Mail) bool { return from <= uid && uid <= to })
			})
		}
		var fresh []Mail
		for _, f := range opened.fetched {
			if m, had := mail[f.UID]; had {
				m.Flags = f.Flags
				mail[f.UID] = m
			} else {
				fresh = append(fresh, f.Mail)
			}
		}
		wanted = setOf(fresh)
	} else if len(mail) > 0 {
		flags := s.do("UID FETCH 1:* (UID FLAGS)")
		if !flags.ok() {
			return false
		}
		old := mail
		mail = map[uint32]Mail{}
		for _, f := range flags.fetched {
			if m, had := old[f.UID]; had {
				m.Flags = f.Flags
				mail[f.UID] = m
			}
		}
	}
	if wanted != "" {
		r := s.do("UID FETCH %s (UID FLAGS EMAILID)", wanted)
		if !r.ok() {
			return false
		}
		for _, f := range r.fetched {
			if f.id != "" && f.UID < next {
				mail[f.UID] = f.Mail
			}
		}
	}
	c.validity, c.next, c.modSeq, c.mail = validity, next, modSeq, mail
	c.trail = append(c.trail[max(0, len(c.trail)-3):], fmt.Sprintf("%s@%v next=%d modseq=%d", sideName(s.side), opened.start, next, modSeq))
	return true
}

func (c *Cache) compare(folders map[string]*Event) {
	// A deletion that is undone brings a message back under its old UID.
	if c.excused = c.excused || c.lostChanges.Load(); time.Until(c.wakes) > c.sleeps/3 {
		return
	}
	if done := c.synchronise(c.on(c.side)); !done && !c.synchronise(c.on(c.side)) { // the first may find its connection dead
		return
	}
	difference := differ(slices.Collect(maps.Values(c.mail)), folders[c.folder])
	if difference != "" {
		c.validity = 0
	}
	if !c.excused {
		c.want(difference == "", "D10", c.account, c.side, "a cache of %s (QRESYNC: %t): %s; last at %v", c.folder, c.qresync, difference, c.trail)
	}
	c.excused, c.wakes = false, time.Now().Add(c.sleeps)
}

// Popper polls INBOX over POP3, and deletes some mail. Now and then it hangs up without QUIT.
type Popper struct {
	user
	tokens map[string]string // by UIDL
}

func (p *Popper) step() {
	side := p.IntN(2)
	if only := p.onlySide.Load(); only >= 0 {
		side = int(only)
	}
	e := Event{Op: "poll", Account: p.account, Side: side, Start: p.now(), Folder: "INBOX", Outcome: done}
	w := dialWire(p.servers[side].address(portPOP3))
	defer w.close()
	ask := func(verb, text string, long bool) (lines []string, outcome string) {
		start := p.now()
		reply := w.ask(text)
		for more := long && strings.HasPrefix(reply, "+OK"); more && w.err == nil; {
			l := w.line()
			if more = l != "."; more {
				lines = append(lines, l)
			}
		}
		if outcome = refused; w.err != nil {
			outcome = unknown
		} else if strings.HasPrefix(reply, "+OK") {
			outcome = done
		}
		p.answered("POP3 "+verb, p.account, side, "INBOX", e.Start, start, outcome, reply)
		return lines, outcome
	}
	w.line()
	w.ask("USER " + address(p.account))
	if _, outcome := ask("PASS", "PASS "+password, false); outcome != done {
		return
	}
	listed, outcome := ask("UIDL", "UIDL", true)
	if e.End = p.now(); outcome != done {
		return
	}
	for i, l := range listed {
		_, uidl, _ := strings.Cut(l, " ")
		if p.tokens[uidl] == "" || p.chance(3) {
			header, _ := ask("TOP (of bodies)", fmt.Sprintf("TOP %d 0", i+1), true)
			for _, field := range header {
				if token, found := strings.CutPrefix(field, "Subject: "); found {
					p.want(cmp.Or(p.tokens[uidl], token) == token, "D23", p.account, side, "UIDL %s was %s, and is %s", uidl, p.tokens[uidl], token)
					p.tokens[uidl] = token
				}
			}
		}
		e.Mail = append(e.Mail, Mail{Token: p.tokens[uidl], UIDL: uidl})
	}
	if p.add(e); len(e.Mail) == 0 || p.chance(40) {
		return
	}
	at := pick(p.Rand, []int{len(e.Mail) - 1, p.IntN(len(e.Mail))})
	if e.Mail[at].Token == "" {
		return
	}
	quit := Event{Op: "expunge", Account: p.account, Side: side, Folder: "INBOX", Known: e.Start, Outcome: refused, Text: "POP3", Mail: e.Mail[at : at+1]}
	_, outcome = ask("DELE", fmt.Sprint("DELE ", at+1), false)
	if quit.Start = p.now(); outcome == done && p.chance(80) {
		if _, quit.Outcome = ask("QUIT", "QUIT", false); quit.Outcome == refused {
			quit.Outcome = unknown // "some messages not removed"
		}
	}
	p.add(quit)
}
