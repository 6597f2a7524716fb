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

func (c *compiler) script(nodes []*node) command {
	offered := append(c.site.Extensions(), "comparator-i;octet", "comparator-i;ascii-casemap")
	for ; len(nodes) > 0 && nodes[0].name == "require"; nodes = nodes[1:] {
		a := c.open(nodes[0])
		for _, name := range a.constants() {
			if !slices.Contains(offered, name) {
				a.fail("this server has no extension %.64q", name)
			}
			c.required[name], c.required[extensions[name].implies] = true, true
		}
		a.end()
	}
	return c.block(nodes)
}

func (c *compiler) block(nodes []*node) command {
	var steps []command
	var lines []int
	for len(nodes) > 0 {
		next, n := nodes[0], 1
		if lines = append(lines, next.line); next.name == "if" {
			for n < len(nodes) && nodes[n-1].name != "else" && (nodes[n].name == "elsif" || nodes[n].name == "else") {
				n++
			}
			steps = append(steps, c.branches(nodes[:n]))
		} else {
			steps = append(steps, c.command(next))
		}
		nodes = nodes[n:]
	}
	return func(r *run) {
		for i := 0; i < len(steps) && r.flow == going; i++ {
			r.at(lines[i])
			steps[i](r)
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

func (c *compiler) command(n *node) command {
	a := c.open(n)
	word, known := commands[n.name]
	if !known {
		a.fail("there is no such command")
	}
	compiled := word.compile(a.needsIfAny(word.extension))
	a.end()
	return compiled
}

func (c *compiler) test(n *node) test {
	a := c.open(n)
	word, known := tests[n.name]
	if !known {
		a.fail("there is no such test")
	}
	compiled, line := word.compile(a.needsIfAny(word.extension)), n.line
	a.end()
	return func(r *run) bool {
		r.at(line)
		if word.readsMail {
			defer r.readMail()()
		}
		return compiled(r)
	}
}

func (a *arguments) needsIfAny(extension string) *arguments {
	if extension == core {
		return a
	}
	return a.needs(extension)
}

// junction is allof, or anyof if a true test decides it (RFC 5228, sections 5.2 and 5.3).
func (a *arguments) junction(decisive bool) test {
	all := a.testsInList()
	return func(r *run) bool {
		return slices.ContainsFunc(all, func(t test) bool { return t(r) == decisive }) == decisive
	}
}

func (a *arguments) not() test {
	inner := a.test()
	return func(r *run) bool { return !inner(r) }
}
