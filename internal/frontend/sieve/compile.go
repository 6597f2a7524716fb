package sieve

import (
	"slices"
)

// A command or a test is compiled to a function of the run.
type (
	command func(*run)
	test    func(*run) bool
)

type compiler struct {
	site      Site
	required  map[string]bool
	includes  []Include
	regexSize int // of all the script's regular expressions
}

// implied lists the extensions that come with another.
var implied = map[string]string{"vacation-seconds": "vacation", "spamtestplus": "spamtest"}

func (c *compiler) script(nodes []*node) command {
	offered := append(c.site.Extensions(), "comparator-i;octet", "comparator-i;ascii-casemap")
	for ; len(nodes) > 0 && nodes[0].name == "require"; nodes = nodes[1:] {
		a := c.open(nodes[0])
		for _, name := range a.constants() {
			if !slices.Contains(offered, name) {
				a.fail("this server has no extension %.64q", name)
			}
			c.required[name], c.required[implied[name]] = true, true
		}
		a.end()
	}
	return c.block(nodes)
}

func (c *compiler) block(nodes []*node) command {
	var commands []command
	var lines []int
	for len(nodes) > 0 {
		next, n := nodes[0], 1
		if lines = append(lines, next.line); next.name == "if" {
			for n < len(nodes) && nodes[n-1].name != "else" && (nodes[n].name == "elsif" || nodes[n].name == "else") {
				n++
			}
			commands = append(commands, c.branches(nodes[:n]))
		} else {
			commands = append(commands, c.command(next))
		}
		nodes = nodes[n:]
	}
	return func(r *run) {
		for i := 0; i < len(commands) && r.flow == going; i++ {
			r.at(lines[i])
			commands[i](r)
		}
	}
}

// branches is if, elsif and else (RFC 5228, section 3.1).
func (c *compiler) branches(nodes []*node) command {
	conditions, blocks := make([]test, len(nodes)), make([]command, len(nodes))
	for i, n := range nodes {
		a := c.open(n)
		if conditions[i] = func(*run) bool { return true }; n.name != "else" {
			conditions[i] = a.test()
		}
		blocks[i] = a.block()
		a.end()
	}
	return func(r *run) {
		for i, holds := range conditions {
			if holds(r) {
				blocks[i](r)
				return
			}
		}
	}
}

func (c *compiler) command(n *node) (compiled command) {
	a := c.open(n)
	switch n.name {
	case "stop":
		compiled = func(r *run) { r.flow = stopped }
	case "keep":
		compiled = a.keep()
	case "discard":
		compiled = func(r *run) { r.implicitKeep = false }
	case "redirect":
		compiled = a.redirect()
	case "fileinto":
		compiled = a.needs("fileinto").fileInto()
	case "reject", "ereject":
		compiled = a.needs(n.name).reject()
	case "vacation":
		compiled = a.needs("vacation").vacation()
	case "setflag", "addflag", "removeflag":
		compiled = a.needs("imap4flags").changeFlags()
	case "set":
		compiled = a.needs("variables").set()
	case "include":
		compiled = a.needs("include").include()
	case "global":
		compiled = a.needs("include").needs("variables").global()
	case "return":
		a.needs("include")
		compiled = func(r *run) { r.flow = returned }
	case "require":
		a.fail("must come before all other commands")
	case "elsif", "else":
		a.fail("must follow if or elsif")
	default:
		a.fail("there is no such command")
	}
	a.end()
	return compiled
}

func (c *compiler) test(n *node) test {
	a := c.open(n)
	compiled, line := a.bareTest(), n.line
	a.end()
	readsMail := slices.Contains([]string{"exists", "header", "address", "body", "date", "spamtest"}, a.name)
	return func(r *run) bool {
		r.at(line)
		if readsMail {
			defer r.readMail()()
		}
		return compiled(r)
	}
}

func (a *arguments) bareTest() test {
	switch a.name {
	case "true", "false":
		value := a.name == "true"
		return func(*run) bool { return value }
	case "not":
		inner := a.test()
		return func(r *run) bool { return !inner(r) }
	case "allof", "anyof":
		all, decisive := a.testsInList(), a.name == "anyof"
		return func(r *run) bool {
			return slices.ContainsFunc(all, func(t test) bool { return t(r) == decisive }) == decisive
		}
	case "size":
		return a.size()
	case "exists":
		return a.exists()
	case "header":
		return a.header()
	case "address":
		return a.address()
	case "envelope":
		return a.needs("envelope").envelope()
	case "body":
		return a.needs("body").body()
	case "date", "currentdate":
		return a.needs("date").date()
	case "string":
		return a.needs("variables").stringTest()
	case "hasflag":
		return a.needs("imap4flags").hasFlag()
	case "mailboxexists":
		return a.needs("mailbox").mailboxExists()
	case "specialuse_exists":
		return a.needs("special-use").specialUseExists()
	case "duplicate":
		return a.needs("duplicate").duplicate()
	case "spamtest":
		return a.needs("spamtest").spamTest()
	}
	a.fail("there is no such test")
	return nil
}
