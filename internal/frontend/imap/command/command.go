// Package command parses IMAP commands. It knows their grammar, and nothing of their meaning.
//
// Folder names are left as the client spelled them, since their encoding depends on the session.
package command

import (
	"math"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
)

// Limits on the lists in one command.
const (
	maxFlags      = 256
	maxFetchItems = 100
	maxFieldNames = 1000 // in a section
	maxPath       = 100  // part numbers in a section
	maxPatterns   = 100
	maxSearchKeys = 5000
	maxNesting    = 500 // some clients chain an OR for each message that they look for
)

// Command is a parsed command.
type Command struct {
	Name string // in capitals, without "UID"
	UID  bool
	Args any // the type below that is named for the command, or nil if it has no arguments
}

type Login struct{ User, Password string }

type Authenticate struct {
	Mechanism string
	Initial   string // in base64; "=" if it is empty, and "" if there is none (RFC 4959)
}

type Enable struct{ Capabilities []string }

// Folder is the argument of DELETE, SUBSCRIBE, UNSUBSCRIBE, and the quota commands.
type Folder struct{ Name string }

type Create struct {
	Name string
	Uses []string // RFC 6154, section 3
}

type Rename struct{ From, To string }

// Select is SELECT or EXAMINE.
type Select struct {
	Name      string
	CondStore bool
	Resync    *Resync
}

// Resync is what a QRESYNC client remembers of a folder (RFC 7162, section 3.2.5).
type Resync struct {
	Validity uint32
	ModSeq   mailbox.ModSeq
	Known    wire.Set
}

type Status struct {
	Name  string
	Items []string
}

type Store struct {
	Set wire.Set
	mailbox.FlagChange
	Silent bool
}

// Copy is COPY or MOVE.
type Copy struct {
	Set wire.Set
	To  string
}

// Expunge is EXPUNGE. Only UID EXPUNGE has a set.
type Expunge struct{ Set wire.Set }

type parser struct {
	*wire.Reader
	keys, depth int // of a search
}

// A Syntax reads a command's arguments. syntax.go has them all.
type Syntax struct {
	read  func(*parser, Command) any
	byUID bool
}

// OrByUID allows "UID" before the command.
func (s Syntax) OrByUID() Syntax { return Syntax{s.read, true} }

// A Grammar gives the syntax of the command with that name, or the zero value if there is none.
type Grammar func(name string) Syntax

// Parse reads what follows a command's tag. The Name is set even after an error, if it was read.
func (g Grammar) Parse(r *wire.Reader) (Command, error) {
	p := &parser{Reader: r}
	p.Space()
	c := Command{Name: p.Word()}
	if c.Name == "UID" {
		p.Space()
		c.Name, c.UID = p.Word(), true
	}
	switch syntax := g(c.Name); {
	case c.UID && !syntax.byUID:
		p.Fail("Unknown UID command")
	case syntax.read == nil:
		p.Fail("Unknown command")
	default:
		c.Args = syntax.read(p, c)
	}
	if _, more := c.Args.(Append); !more {
		p.End()
	}
	return c, p.Err()
}

// argument, set and modSeq each read a space first.
func (p *parser) argument() string {
	p.Space()
	return p.AString()
}

func (p *parser) set() wire.Set {
	p.Space()
	return p.Set()
}

// modSeq accepts 0 everywhere, as iOS sends it where the RFC does not allow it.
func (p *parser) modSeq() mailbox.ModSeq {
	p.Space()
	return mailbox.ModSeq(p.Number(0, math.MaxInt64))
}

// nonEmpty reads a list that must have a member.
func (p *parser) nonEmpty(item func()) {
	if p.List(item) == 0 {
		p.Fail("The list must not be empty")
	}
}

func (p *parser) limit(n, most int, what string) {
	if n > most {
		p.Fail("[LIMIT] More than %d %s", most, what)
	}
}

// id checks the client's description of itself (RFC 2971), for which we have no use.
func (p *parser) id() {
	p.Space()
	if p.Take("NIL") {
		return
	}
	p.List(func() {
		p.Text()
		p.Space()
		if !p.Take("NIL") {
			p.Text()
		}
	})
}

func (p *parser) authenticate() (a Authenticate) {
	p.Space()
	a.Mechanism = p.Word()
	if p.More() {
		a.Initial = p.Atom()
	}
	return a
}

func (p *parser) enable() (e Enable) {
	p.Space()
	for more := true; more; more = p.More() {
		e.Capabilities = append(e.Capabilities, strings.ToUpper(p.Atom()))
	}
	return e
}

func (p *parser) setQuota() Folder {
	root := Folder{p.argument()}
	p.Space()
	p.List(func() {
		p.Atom()
		p.Space()
		p.Number(0, math.MaxInt64)
	})
	return root
}

func (p *parser) create() Create {
	c := Create{Name: p.argument()}
	if p.More() {
		p.nonEmpty(func() {
			p.Expect("USE ")
			p.List(func() {
				p.Expect(`\`)
				c.Uses = append(c.Uses, `\`+p.Atom())
			})
		})
	}
	return c
}

func (p *parser) selectFolder() Select {
	s := Select{Name: p.argument()}
	if p.More() {
		p.List(func() {
			switch p.Word() {
			case "CONDSTORE":
				s.CondStore = true
			case "QRESYNC":
				s.Resync = p.resync()
			default:
				p.Fail("Unknown SELECT parameter")
			}
		})
	}
	return s
}

func (p *parser) resync() *Resync {
	p.Expect(" (")
	r := &Resync{Validity: uint32(p.Number(1, math.MaxUint32)), ModSeq: p.modSeq()}
	r.Known.Ranges = []wire.Range{{From: 1, To: wire.Star}}
	more := p.More()
	if more && p.Peek() != '(' {
		r.Known = p.Set()
		more = p.More()
	}
	if more {
		// The sample of sequence numbers is an optional aid. It is not used, as a client that
		// has crossed between the sides may have the right count but the wrong messages.
		p.Expect("(")
		p.Set()
		p.set()
		p.Expect(")")
	}
	p.Expect(")")
	return r
}

func (p *parser) statusItems() (items []string) {
	p.Space()
	p.nonEmpty(func() {
		switch item := p.Word(); item {
		case "MESSAGES", "RECENT", "UIDNEXT", "UIDVALIDITY", "UNSEEN", "DELETED", "SIZE",
			"HIGHESTMODSEQ", "MAILBOXID", "APPENDLIMIT", "DELETED-STORAGE":
			if !slices.Contains(items, item) {
				items = append(items, item)
			}
		default:
			p.Fail("Unknown STATUS item")
		}
	})
	return items
}

func (p *parser) store() Store {
	s := Store{Set: p.set()}
	p.Space()
	if p.Take("(UNCHANGEDSINCE") {
		s.Conditional, s.UnchangedSince = true, p.modSeq()
		p.Expect(") ")
	}
	if p.Take("+") {
		s.Op = mailbox.AddFlags
	} else if p.Take("-") {
		s.Op = mailbox.RemoveFlags
	}
	p.Expect("FLAGS")
	s.Silent = p.Take(".SILENT")
	p.Space()
	s.Flags = p.flags()
	return s
}

// flags reads flags, in parentheses or not, and drops repeats.
func (p *parser) flags() (flags []string) {
	add := func() {
		flag := p.flag()
		if !slices.ContainsFunc(flags, func(f string) bool { return strings.EqualFold(f, flag) }) {
			flags = append(flags, flag)
		}
		p.limit(len(flags), maxFlags, "flags")
	}
	if p.Peek() == '(' {
		p.List(add)
		return flags
	}
	for more := true; more; more = p.More() {
		add()
	}
	return flags
}

func (p *parser) flag() string {
	if !p.Take(`\`) {
		return p.Atom()
	}
	flag, ok := systemFlag(p.Atom())
	if !ok {
		p.Fail("That is no system flag that can be set")
	}
	return flag
}

// systemFlag returns the flag with this name, which lacks the backslash.
func systemFlag(name string) (string, bool) {
	for _, flag := range []string{mailbox.Seen, mailbox.Answered, mailbox.Flagged, mailbox.Deleted, mailbox.Draft} {
		if strings.EqualFold(flag[1:], name) {
			return flag, true
		}
	}
	return "", false
}
