package sieve

import (
	"errors"
	"slices"
	"strings"
	"unicode"
)

// flow says whether the next command runs.
type flow uint8

const (
	going    flow = iota
	returned      // not in this script, but in the one that included it
	stopped
)

// run is the state of one script, and those that it includes, for one message.
type run struct {
	*Delivery
	frame
	flow  flow
	line  int
	costs costs
	walk  *walk // the last

	out          Outcome
	implicitKeep bool
	accepted     bool // an action has been taken that can't go with a rejection
	vacationed   bool
	unsent       bool // a redirect was left out, so the message must stay somewhere

	flags    []string // imap4flags' internal variable
	globals  map[string]string
	included []inclusion
	stack    []inclusion
}

// frame is what each included script has to itself.
type frame struct {
	locals  map[string]string
	shared  []string // the variables that it has declared global
	matches []string
}

type inclusion struct {
	name   string
	global bool
}

func newRun(d *Delivery, before Outcome) *run {
	r := &run{Delivery: d, out: before, implicitKeep: true, flags: before.Flags}
	r.out.Keep, r.out.Flags = false, nil
	return r
}

func (r *run) finish() Outcome {
	if (r.implicitKeep || r.unsent && len(r.out.Copies) == 0) && !r.out.Keep { // RFC 5228, section 2.10.2
		r.out.Keep, r.out.Flags = true, r.flags
	}
	return r.out
}

// inOperatorsScript is false in a script of the account's, even if the operator's includes it.
func (r *run) inOperatorsScript() bool {
	return r.ByOperator && !slices.ContainsFunc(r.stack, func(i inclusion) bool { return !i.global })
}

func (r *run) fail(format string, args ...any) { fail(r.line, format, args...) }

// check ends the run if the message can't be read. That is not the script's fault.
func (r *run) check(err error) {
	if err != nil {
		panic(abort{err})
	}
}

// include follows RFC 6609, section 3.2.
func (a *arguments) include() command {
	var location string
	var once, optional bool
	a.tags(a.oneOf("location", &location, "personal", "global"),
		a.option("once", "", func() { once = true }), a.option("optional", "", func() { optional = true }))
	name := a.text()
	if name.pieces != nil || !ValidName(name.source) {
		a.fail("%.64q can't be a script's name", name.source)
	}
	which := inclusion{name.source, location == "global"}
	a.includes = append(a.includes, Include{which.name, which.global, optional})
	return func(r *run) {
		switch {
		case once && slices.Contains(r.included, which):
			return
		case slices.Contains(r.stack, which):
			r.fail("include: %q includes itself", which.name)
		case len(r.included) == MaxIncludes || len(r.stack) == maxIncludeDepth:
			r.fail("include: too many scripts are included")
		}
		r.included = append(r.included, which)
		if !r.enter(which) && !optional {
			r.fail("include: there is no script %q", which.name)
		}
	}
}

// enter runs an included script, and reports whether there is one.
func (r *run) enter(which inclusion) bool {
	s, err := r.Account.Include(which.name, which.global)
	if s != nil {
		r.spend(s.Memory())
		outer := r.frame
		r.frame, r.stack = frame{}, append(r.stack, which)
		func() {
			defer catch(&err)
			s.block(r)
		}()
		if r.frame, r.stack = outer, r.stack[:len(r.stack)-1]; r.flow == returned {
			r.flow = going
		}
	}
	if fault, ok := errors.AsType[*Error](err); ok && fault.Script == "" {
		err = &Error{which.name, fault.Line, fault.Problem}
	}
	r.check(err)
	return s != nil
}

// ValidName reports whether a script may have a name (RFC 5804, section 1.6). It has no slash, as exports make a file of it.
func ValidName(name string) bool {
	const longest = 240
	return name != "" && len(name) <= longest && !strings.ContainsFunc(name, isControl) && !strings.Contains(name, "/")
}

// isControl includes the rune that stands for bytes which aren't UTF-8.
func isControl(c rune) bool {
	return unicode.IsControl(c) || unicode.In(c, unicode.Zl, unicode.Zp) || c == unicode.ReplacementChar
}
