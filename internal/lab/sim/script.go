package sim

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// Script plays a story on one account whose home is a, under the same checks as a
// random run. internal/core/merge/testdata/README.md lists the steps.
type Script struct {
	*world
	acc      *account
	out      strings.Builder
	letters  map[string]letter
	subjects map[mailbox.ContentID]string
	sentOn   map[string]int // the day on which each letter's retry window began
	today    int
	sessions [2]map[string]*session // by folder
}

const day = 24 * time.Hour

// NewScript returns a pair that is linked, and has so many more accounts.
func NewScript(more int) *Script {
	w := newWorld(0, nil, slices.Repeat([]mailbox.Side{mailbox.A}, 1+more)...)
	w.retryWindow = 7 * day
	w.settle()
	return &Script{
		world: w, acc: w.accounts[0], letters: map[string]letter{}, subjects: map[mailbox.ContentID]string{},
		sentOn: map[string]int{}, sessions: [2]map[string]*session{{}, {}},
	}
}

// Play runs a step for each line, and returns what the clients were told.
func (sc *Script) Play(lines string) (string, error) {
	sc.out.Reset()
	err := sc.guard(func() {
		for line := range strings.Lines(lines) {
			line, _, _ = strings.Cut(line, "#")
			words := strings.Fields(line)
			switch {
			case len(words) == 0:
				continue
			case words[0] == "a" || words[0] == "b":
				sc.onSide(sc.servers[words[0][0]-'a'], words[1], words[2:])
			default:
				sc.onPair(words[0], words[1:])
			}
			if a, b := sc.servers[0], sc.servers[1]; a.running() && b.running() && sc.blocked == [2]bool{} {
				sc.settle()
			}
		}
	})
	return sc.out.String(), err
}

// End heals every fault, and checks where the pair ends up.
func (sc *Script) End() error {
	defer sc.close()
	return sc.guard(sc.converge)
}

func (sc *Script) onPair(verb string, args []string) {
	switch verb {
	case "cut":
		sc.blocked = [2]bool{true, true}
		sc.sleep(2 * leaseLength)
	case "heal":
		sc.blocked = [2]bool{}
	case "days":
		sc.today += number(args[0])
		for _, s := range sc.servers {
			s.ageWas += ledger.Age(time.Duration(number(args[0])) * day / time.Second)
		}
		sc.sleep(leaseLength)
	case "other":
		sc.acc, sc.sessions = sc.accounts[1-sc.acc.index], [2]map[string]*session{{}, {}}
	case "handoffs":
		sc.finishAllHandoffs()
	case "import":
		sc.importLetter(sc.acc, sc.letter(args[0], ""))
	case "import-ends":
		sc.endImport(sc.acc)
	case "calm":
		sc.clearWitnesses()
	case "move":
		sc.move(sc.acc)
	case "uids-left":
		sc.exhaust(sc.acc, mailbox.UID(number(args[0])))
	default:
		panic("no such step: " + verb)
	}
}

func (sc *Script) onSide(s *server, verb string, args []string) {
	switch verb {
	case "crash":
		s.crash()
	case "start":
		s.start()
	case "backup":
		s.backUp()
	case "restore":
		s.loseDisk(s.backups[len(s.backups)-1], witnessKept)
	case "roll-back":
		s.loseDisk(s.backups[len(s.backups)-1], witnessRolledBack)
	case "wipe":
		s.loseDisk(backup{drive: s.emptyDrive()}, witnessKept)
	case "replace":
		s.loseDisk(backup{drive: s.emptyDrive()}, witnessMissing)
	case "declare-gone":
		s.declarePeerGone()
	case "resume":
		s.resume()
	case "clock":
		s.skew = time.Duration(number(args[0])) * day
	case "forget-heard":
		s.step(sc.acc, func(a *protocol.Account) { a.Ledger.Heard = ledger.Heard{} })
		s.sync()
	case "discard":
		s.step(sc.acc, func(a *protocol.Account) {
			for _, h := range a.Rules.Quarantined() {
				fmt.Fprintf(&sc.out, "%v discards %s\n", s.side, sc.subjects[h.Content])
				a.Rules.EndHandoff(h, false)
			}
			a.Want(true)
		})
	case "records":
		s.step(sc.acc, func(a *protocol.Account) {
			tombstones := len(s.kvs[0].Keys(string(ledger.MessageKey))) - int(a.Ledger.Messages)
			fmt.Fprintf(&sc.out, "%v keeps: messages %d, tombstones %d\n", s.side, a.Ledger.Messages, tombstones)
		})
	default:
		sc.do(func(t *task) {
			if err := sc.client(t, s, verb, args); err != nil {
				fmt.Fprintf(&sc.out, "%v %s %s: %v\n", s.side, verb, strings.Join(args, " "), err)
			}
		})
	}
}

func number(word string) int {
	n, err := strconv.Atoi(word)
	if err != nil {
		panic(err)
	}
	return n
}

func (sc *Script) letter(subject, folder string) letter {
	l, known := sc.letters[subject]
	switch {
	case !known:
		l = sc.newLetter(sc.acc, 1000, folder)
	case time.Duration(sc.today-sc.sentOn[subject])*day >= sc.retryWindow:
		l = sc.again(l)
	default:
		return l
	}
	sc.letters[subject], sc.subjects[l.mail.Content], sc.sentOn[subject] = l, subject, sc.today
	return l
}

func (sc *Script) client(t *task, s *server, verb string, args []string) error {
	var c command
	switch verb {
	case "deliver":
		return t.deliver(s, sc.acc, sc.letter(args[0], strings.Join(args[1:], " ")))
	case "file":
		l := sc.letter(args[0], "")
		l.script = func() mailbox.Filing { return filingOf(args[1:]) }
		return t.deliver(s, sc.acc, l)
	case "send":
		before := sc.stats["posts"]
		t.sendPosts(s, sc.acc)
		fmt.Fprintf(&sc.out, "%v sends %d\n", s.side, sc.stats["posts"]-before)
		return nil
	case "scripts":
		fmt.Fprintf(&sc.out, "%v has the scripts %q\n", s.side, s.scriptsOf(sc.acc))
		return nil
	case "put-script":
		c = putScript(args[0], args[1])
	case "activate":
		c = activateScript(args[0])
	case "delete-script":
		c = deleteScript(args[0])
	case "show":
		return sc.show(t, s, strings.Join(args, " "))
	case "uidls":
		return sc.uidls(t, s)
	case "changes":
		return sc.changes(t, s, args[0], mailbox.ModSeq(number(args[1])))
	case "list":
		names, subscribed, err := t.list(s, sc.acc)
		for i, name := range names {
			if slices.Contains(subscribed, name) {
				names[i] += "*"
			}
		}
		fmt.Fprintf(&sc.out, "%v lists: %s\n", s.side, strings.Join(names, ", "))
		return err
	case "append":
		c = appendTo(args[1], sc.letter(args[0], "").mail)
	case "create":
		c = create(args[0])
	case "remove":
		c = remove(args[0])
	case "rename":
		c = rename(args[0], args[1])
	case "subscribe", "unsubscribe":
		c = subscribe(args[0], verb == "subscribe")
	default:
		return sc.onMessage(t, s, verb, args[0], args[1], args[2:])
	}
	return t.change(s, sc.acc, c)
}

func filingOf(targets []string) (want mailbox.Filing) {
	for _, to := range targets {
		if name, create := strings.CutPrefix(to, "+"); strings.Contains(to, "@") {
			want.Redirects = append(want.Redirects, mailbox.Post{To: to, Forwards: true})
		} else {
			want.Copies = append(want.Copies, mailbox.Copy{Folder: name, Create: create})
		}
	}
	return want
}

// onMessage names the message by the number that the side showed last.
func (sc *Script) onMessage(t *task, s *server, verb, subject, folder string, args []string) (err error) {
	has := func(e mailbox.Entry) bool { return sc.subjects[e.Content] == subject }
	se := sc.sessions[s.side][folder]
	if se == nil || se.of != s.process || !slices.ContainsFunc(se.Entries, has) {
		if se, err = t.selectFolder(s, sc.acc, folder, nil); err != nil {
			return err
		}
	}
	uids := []mailbox.UID{se.Entries[slices.IndexFunc(se.Entries, has)].UID}
	var c command
	switch verb {
	case "flag":
		c = se.store(uids, mailbox.AddFlags, args...)
	case "unflag":
		c = se.store(uids, mailbox.RemoveFlags, args...)
	case "set-flags":
		c = se.store(uids, mailbox.SetFlags, args...)
	case "copy":
		c = se.copy(uids, args[0])
	case "move":
		c = se.move(uids, args[0])
	case "give":
		return t.moveTo(se, sc.acc, uids[0], sc.accounts[1-sc.acc.index], append(args, mailbox.Inbox)[0])
	case "delete":
		return errors.Join(t.change(s, sc.acc, se.store(uids, mailbox.AddFlags, mailbox.Deleted)), t.change(s, sc.acc, se.expunge(uids)))
	default:
		panic("no such step: " + verb)
	}
	return t.change(s, sc.acc, c)
}

func (sc *Script) show(t *task, s *server, name string) error {
	se, err := t.selectFolder(s, sc.acc, name, nil)
	if err != nil {
		return err
	}
	sc.sessions[s.side][name] = se
	fmt.Fprintf(&sc.out, "%v shows %s (validity %d, next %d, modseq %d):%s\n",
		s.side, name, se.Validity-dayOne, se.Next, se.ModSeq, sc.describe(se.Entries))
	return nil
}

func (sc *Script) uidls(t *task, s *server) error {
	se, err := t.selectFolder(s, sc.acc, mailbox.Inbox, nil)
	if err != nil {
		return err
	}
	for _, e := range se.Entries {
		fmt.Fprintf(&sc.out, "%v lists %s as %.8s\n", s.side, sc.subjects[e.Content], e.Message.UIDL(e.UIDL))
	}
	return nil
}

// changes is what QRESYNC reports.
func (sc *Script) changes(t *task, s *server, name string, since mailbox.ModSeq) error {
	var delta mailbox.Delta
	var tooOld bool
	err := t.serve(s, sc.acc, func(r *request) error {
		if !r.read(func(a *protocol.Account, _ judge.Visit) {
			f, _ := a.Rules.OpenName(name)
			delta = changed(a, f, since)
			tooOld = since < f.Horizon
		}) {
			return errUnavailable
		}
		return nil
	})
	vanished := " every absent UID"
	if !tooOld {
		vanished = ""
		for _, v := range delta.Vanished {
			vanished += fmt.Sprint(" ", v.UID)
		}
	}
	fmt.Fprintf(&sc.out, "%v since modseq %d, changed:%s; vanished:%s\n", s.side, since, sc.describe(delta.Entries), vanished)
	return err
}

func (sc *Script) describe(entries []mailbox.Entry) (text string) {
	for _, e := range entries {
		text += fmt.Sprintf(" %d=%s", e.UID, sc.subjects[e.Content])
		if len(e.Flags) > 0 {
			text += fmt.Sprint(e.Flags)
		}
	}
	return text
}
