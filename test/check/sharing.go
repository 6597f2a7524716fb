package main

import (
	"fmt"
	"slices"
	"strings"
)

const (
	paddingFolder = "Padding" // it makes the owner's backlog long, and nobody looks at it
	storyPrefix   = "Story"   // of all the folders that stories make
	sharedPrefix  = "Shared/"
)

// Who holds a folder, or looks at it.
const (
	theOwner = iota
	theGuest
)

// team is an owner and a guest, whose account is the next, with a session each on one side.
type team struct {
	desk
	account, side int
	sessions      [2]*Session
}

func (t *team) session(who int) *Session {
	if s := t.sessions[who]; s == nil || s.dead {
		t.sessions[who] = t.visit(t.servers[t.side], t.account+who)
	}
	return t.sessions[who]
}

func (t *team) hangUp() {
	t.sessions[theOwner].close()
	t.sessions[theGuest].close()
}

// sight is a message as one of them finds it.
type sight struct {
	token   string
	who     int
	folder  string
	deleted bool
}

func (s sight) String() string {
	line := fmt.Sprint(s.token, " ", []string{"owner", "guest"}[s.who], " ", s.folder)
	if s.deleted {
		line += ` \Deleted`
	}
	return line
}

func (t *team) asShared(folder string) string {
	return sharedPrefix + address(t.account) + "/" + folder
}

// survey records all that the owner and the guest can find. Its outcome says whether it got through every folder.
func (t *team) survey() {
	e := Event{Op: "survey", Account: t.account, Side: t.side, Start: t.now(), Outcome: done}
	for who := range t.sessions {
		s := t.session(who)
		list := s.do(`LIST "" *`)
		if !list.ok() || slices.ContainsFunc(list.lines, func(l line) bool { return strings.HasPrefix(l.text, "NO ") }) {
			e.Outcome = unknown
		}
		for _, folder := range slices.DeleteFunc(names(list, false), func(name string) bool { return strings.HasPrefix(name, paddingFolder) }) {
			look := s.list(folder, true)
			if look == nil {
				e.Outcome = unknown
				continue
			}
			for _, m := range look.Mail {
				e.Sights = append(e.Sights, sight{m.Token, who, folder, slices.Contains(m.Flags, `\Deleted`)}.String())
			}
		}
		s.open("INBOX", "") // a revocation would end a session that has the folder open
	}
	t.add(e)
}

// Surveyor looks at a team's mail on one side, whichever side their stories are told on.
type Surveyor struct{ team }

func (s *Surveyor) step() { s.survey() }

// Sharer tells several stories at once, all on one side. All end when any of its connections does, so no story goes on
// across a lost disk, and each step knows of those before it.
type Sharer struct {
	team
	lmtp         *Wire
	stories      []*story
	told, padded int
}

func (s *Sharer) step() {
	if s.lmtp == nil || s.lmtp.err != nil || s.sessions[theOwner].dead || s.sessions[theGuest].dead {
		s.endStories()
		s.lmtp = dialLMTP(s.servers[s.side])
		s.session(theOwner)
		s.session(theGuest)
		s.lmtp.ask("NOOP") // so all three are with one process
		return
	}
	s.advanceAny()
	if s.latest.Load().current() {
		return
	}
	// Wherever the catch-up breaks off, some stories are to be half across.
	for range 3 {
		s.advanceAny()
	}
	if s.padded < 10000 {
		s.padded += 100
		s.sessions[theOwner].do("APPEND %s%s", paddingFolder, strings.Repeat(" {12+}\r\nSubject:\r\n\r\n", 100))
	}
}

func (s *Sharer) advanceAny() {
	for len(s.stories) < 16 {
		s.told++
		s.stories = append(s.stories, s.newStory())
	}
	at := s.IntN(len(s.stories))
	if !s.stories[at].advance() {
		s.stories = slices.Delete(s.stories, at, at+1)
	}
}

func (s *Sharer) endStories() {
	s.lmtp.close()
	s.hangUp()
	s.lmtp, s.stories = nil, nil
}

// compare records how the stories have ended, and clears their mail and folders away.
func (s *Sharer) compare(map[string]*Event) {
	s.endStories()
	for side := range s.servers {
		last := team{desk: s.desk, account: s.account, side: side}
		last.survey()
		last.hangUp()
	}
	for who := range s.sessions {
		session := s.session(who)
		for _, folder := range names(session.do(`LIST "" (%s* %s*)`, storyPrefix, paddingFolder), false) {
			session.do("DELETE %q", folder)
		}
		session.remove(s.some(session, "INBOX", 1))
	}
	s.padded = 0
	s.session(theOwner).do("CREATE " + paddingFolder)
}

// A story is a few commands on messages and folders of its own. The record has what there is to find after each.
type story struct {
	*Sharer
	name   string
	plot   []func() (what, outcome string)
	mail   []sight
	shared map[string]bool // the owner's folders that the guest can read
}

// newStory returns one that goes wrong if a later command crosses ahead of an earlier one.
func (s *Sharer) newStory() *story {
	t := &story{Sharer: s, name: fmt.Sprint(storyPrefix, s.told), shared: map[string]bool{}}
	folder, other := t.name, t.name+"old"
	var m, n string // tokens, once their steps have made them
	switch s.IntN(5) {
	case 0: // the guest must never read m
		t.create(folder)
		t.share(folder, "lr")
		t.put(theOwner, "INBOX", &m)
		t.flag(&m, `\Seen`)
		t.share(folder, "")
		t.move(theOwner, &m, theOwner, folder)
	case 1: // m must not follow the old folder
		t.create(folder)
		t.put(theOwner, folder, &n)
		t.put(theOwner, "INBOX", &m)
		t.flag(&m, `\Seen`)
		t.rename(folder, other)
		t.create(folder)
		t.move(theOwner, &m, theOwner, folder)
	case 2: // to a folder that another account has just made, and the other way
		t.put(theGuest, "INBOX", &m)
		t.put(theOwner, "INBOX", &n)
		t.create(folder)
		t.share(folder, "lrswite")
		t.move(theGuest, &m, theOwner, folder)
		t.move(theOwner, &n, theOwner, folder)
		t.move(theGuest, &n, theGuest, "INBOX")
	case 3: // as a client without MOVE files mail
		t.create(folder)
		t.put(theOwner, "INBOX", &m)
		t.flag(&m, `\Seen`)
		t.copy(&m, folder)
		t.flag(&m, `\Deleted`)
	default: // mail for a name must not reach the shared folder that had it first
		t.create(folder)
		t.deliver(folder, &n)
		t.rename(folder, other)
		t.share(other, "lr")
		t.create(folder)
		t.deliver(folder, &m)
	}
	return t
}

// advance takes the next step, and reports whether another may follow.
func (t *story) advance() bool {
	e := Event{Op: "step", Account: t.account, Side: t.side, Start: t.now(), Folder: t.name}
	e.Flag, e.Outcome = t.plot[0]()
	for _, m := range t.mail {
		e.Sights = append(e.Sights, m.String())
		if m.who == theOwner && t.shared[m.folder] {
			e.Sights = append(e.Sights, sight{m.token, theGuest, t.asShared(m.folder), m.deleted}.String())
		}
	}
	t.add(e)
	t.plot = t.plot[1:]
	return e.Outcome == done && len(t.plot) > 0
}

func (t *story) then(what string, do func() (outcome string)) {
	t.plot = append(t.plot, func() (string, string) { return what, do() })
}

func (t *story) create(folder string) {
	t.then("create", func() string { return t.sessions[theOwner].do("CREATE %s", folder).outcome })
}

func (t *story) share(folder, rights string) {
	t.then("rights="+rights, func() string {
		t.shared[folder] = rights != ""
		return t.sessions[theOwner].do("SETACL %s %s %q", folder, address(t.account+theGuest), rights).outcome
	})
}

func (t *story) rename(folder, to string) {
	t.then("rename", func() string {
		for i, m := range t.mail {
			if m.folder == folder {
				t.mail[i].folder = to
			}
		}
		return t.sessions[theOwner].do("RENAME %s %s", folder, to).outcome
	})
}

func (t *story) put(who int, folder string, token *string) {
	t.then("append", func() string {
		var text string
		*token, text = t.post.write(t.Rand, 600, false)
		t.mail = append(t.mail, sight{token: *token, who: who, folder: folder})
		return t.sessions[who].do("APPEND %s {%d+}\r\n%s", folder, len(text), text).outcome
	})
}

// deliver names the folder in the address, or has the operator's script name it.
func (t *story) deliver(folder string, token *string) {
	t.then("deliver", func() string {
		to, rule := strings.Replace(address(t.account), "@", "+"+folder+"@", 1), "none"
		if t.scripts && t.IntN(2) == 0 {
			to, rule = address(t.account), "create "+folder
		}
		var text string
		*token, text = t.post.write(t.Rand, 600, true, "X-Rule: "+rule)
		t.mail = append(t.mail, sight{token: *token, who: theOwner, folder: folder})
		t.lmtp.ask("RSET")
		reply, outcome := t.lmtp.submit(to, text)
		t.want(outcome != refused, "D3", t.account, t.side, "a delivery got %s", reply)
		return outcome
	})
}

// act has somebody open the folder of a message's first copy, and give a command for its UID. If the answer doesn't show that it
// has reached the message, whose UID may just have been promoted, the outcome is unknown.
func (t *story) act(who int, token, verb, arguments string) (first *sight, outcome string) {
	first = &t.mail[slices.IndexFunc(t.mail, func(m sight) bool { return m.token == token })]
	s := t.sessions[who]
	look := s.list(t.path(who, first.who, first.folder), true)
	if look == nil {
		return first, refused
	}
	found := slices.DeleteFunc(look.Mail, func(m Mail) bool { return m.Token != token })
	if len(found) == 0 {
		return first, refused
	}
	reply := s.do("UID %s %s %s", verb, setOf(found), arguments)
	stored := verb == "STORE" && slices.ContainsFunc(reply.fetched, func(f fetched) bool { return f.UID == found[0].UID })
	if reply.ok() && !stored && reply.find(copyUID) == nil {
		return first, unknown
	}
	return first, reply.outcome
}

// path is the name by which somebody knows a folder.
func (t *story) path(who, holder int, folder string) string {
	if who != holder {
		return t.asShared(folder)
	}
	return folder
}

func (t *story) flag(token *string, flag string) {
	t.then(flag, func() string {
		m, outcome := t.act(theOwner, *token, "STORE", "+FLAGS ("+flag+")")
		m.deleted = flag == `\Deleted`
		return outcome
	})
}

func (t *story) copy(token *string, to string) {
	t.then("copy", func() string {
		_, outcome := t.act(theOwner, *token, "COPY", to)
		t.mail = append(t.mail, sight{token: *token, who: theOwner, folder: to})
		return outcome
	})
}

func (t *story) move(who int, token *string, holder int, to string) {
	t.then([]string{"move", "move between accounts"}[who], func() string {
		m, outcome := t.act(who, *token, "MOVE", t.path(who, holder, to))
		m.who, m.folder = holder, to
		return outcome
	})
}
