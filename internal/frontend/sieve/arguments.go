package sieve

import (
	"fmt"
	"slices"
)

// arguments is what is left to compile of one node.
type arguments struct {
	*compiler
	node
	chosen []string // what its tags have settled so far
}

func (c *compiler) open(n *node) *arguments { return &arguments{compiler: c, node: *n} }

func (a *arguments) fail(format string, args ...any) { fail(a.line, a.name+": "+format, args...) }

func (a *arguments) needs(extension string) *arguments {
	if !a.required[extension] {
		a.fail("the script must require %q", extension)
	}
	return a
}

// end refuses whatever has not been taken.
func (a *arguments) end() {
	switch {
	case len(a.arguments) > 0 && a.arguments[0].kind == aTag:
		a.fail("did not expect :%s there", a.arguments[0].tag)
	case len(a.arguments) > 0:
		a.fail("too many arguments")
	case len(a.tests) > 0:
		a.fail("did not expect %q; is a semicolon missing?", a.tests[0].name)
	case a.hasBlock:
		a.fail("did not expect a block")
	}
}

// tags offers each leading tag to the takers, which report whether they know it.
func (a *arguments) tags(takers ...func(tag string) bool) {
	for len(a.arguments) > 0 && a.arguments[0].kind == aTag {
		tag := a.take("a tag", aTag).tag
		if !slices.ContainsFunc(takers, func(take func(string) bool) bool { return take(tag) }) {
			a.fail("there is no tag :%s", tag)
		}
	}
}

// choose notes that a tag settles something, which no other may then.
func (a *arguments) choose(what string) {
	if slices.Contains(a.chosen, what) {
		a.fail("the %s is given twice", what)
	}
	a.chosen = append(a.chosen, what)
}

// option returns a taker for one tag. It needs an extension, unless that is "".
func (a *arguments) option(name, extension string, take func()) func(string) bool {
	return func(tag string) bool {
		if tag != name {
			return false
		}
		if a.choose("tag :" + name); extension != "" {
			a.needs(extension)
		}
		take()
		return true
	}
}

// oneOf returns a taker for tags that exclude each other.
func (a *arguments) oneOf(what string, chosen *string, tags ...string) func(string) bool {
	return func(tag string) bool {
		known := slices.Contains(tags, tag)
		if known {
			a.choose(what)
			*chosen = tag
		}
		return known
	}
}

func (a *arguments) take(what string, kinds ...argumentKind) argument {
	if len(a.arguments) == 0 || !slices.Contains(kinds, a.arguments[0].kind) {
		a.fail("expected %s", what)
	}
	next := a.arguments[0]
	a.arguments = a.arguments[1:]
	return next
}

func (a *arguments) number() int64       { return a.take("a number", aNumber).number }
func (a *arguments) constant() string    { return a.take("a string", aString).strings[0] }
func (a *arguments) constants() []string { return a.take("a string or a list", aString, aList).strings }
func (a *arguments) text() text          { return a.template(a.constant()) }

func (a *arguments) texts() (all texts) {
	for _, s := range a.constants() {
		all = append(all, a.template(s))
	}
	return all
}

// checked takes a string that must pass a check: now if it has no variables, and otherwise in each run.
func checked[T any](a *arguments, t text, check func(string) (T, error)) func(*run) T {
	if t.pieces == nil {
		value, err := check(t.source)
		if err != nil {
			a.fail("%v", err)
		}
		return func(*run) T { return value }
	}
	return checkedInRun(a, t, check)
}

// checkedInRun fails only the runs that come to use the string. But a sender may have chosen a variable's value, and must
// not void the operator's script by that. There it returns the zero value, and the caller does without.
func checkedInRun[T any](a *arguments, t text, check func(string) (T, error)) func(*run) T {
	name := a.name
	return func(r *run) T {
		value, err := check(t.in(r))
		if err == nil {
			return value
		}
		problem := fmt.Sprintf("%s: %.64q has a value that won't do there", name, t.source) // err would put words from the mail in the log
		if t.pieces == nil || !r.inOperatorsScript() {
			r.fail("%s", problem)
		}
		r.out.Unfit = &Error{Line: r.line, Problem: problem}
		var none T
		return none
	}
}

func (a *arguments) test() test {
	if len(a.tests) != 1 || a.testList {
		a.fail("expected one test")
	}
	return a.takeTests()[0]
}

func (a *arguments) testsInList() []test {
	if !a.testList {
		a.fail("expected tests in parentheses")
	}
	return a.takeTests()
}

func (a *arguments) takeTests() (all []test) {
	for _, n := range a.tests {
		all = append(all, a.compiler.test(n))
	}
	a.tests = nil
	return all
}

func (a *arguments) block() command {
	if !a.hasBlock {
		a.fail("expected a block")
	}
	a.hasBlock = false
	return a.compiler.block(a.node.block)
}
