package sieve

import (
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// imap4flags (RFC 5232).

var systemFlags = []string{mailbox.Seen, mailbox.Answered, mailbox.Flagged, mailbox.Deleted, mailbox.Draft}

// flagsIn returns the flags in some lists, each once, and without those that no message can have (section 2).
func (r *run) flagsIn(lists ...string) (flags []string) {
	const longest = 255
	room := maxVariable
	for _, list := range lists {
		r.spend(stepEffort + len(list))
		for flag := range strings.FieldsSeq(list) {
			r.spend(stepEffort + len(flags))
			same := func(other string) bool { return strings.EqualFold(flag, other) }
			if i := slices.IndexFunc(systemFlags, same); i >= 0 {
				flag = systemFlags[i]
			} else if !mailbox.IsKeyword(flag) || len(flag) > longest {
				continue
			}
			if len(flag) < room && !slices.ContainsFunc(flags, same) {
				flags, room = append(flags, flag), room-len(flag)-1
			}
		}
	}
	return flags
}

// flagsOf returns the flags in a variable, or with "" in the internal one.
func (r *run) flagsOf(variable string) []string {
	if variable == "" {
		return r.flags
	}
	return r.flagsIn(r.get(variable))
}

// changeFlags follows section 3.
func (a *arguments) changeFlags() command {
	var variable string
	if len(a.arguments) > 1 {
		variable = a.variable(a.constant())
	}
	verb, lists := a.name, a.texts()
	return func(r *run) {
		flags := r.flagsIn(lists.in(r)...)
		switch had := r.flagsOf(variable); verb {
		case "addflag":
			flags = r.flagsIn(slices.Concat(had, flags)...)
		case "removeflag":
			r.spend(stepEffort * (len(had) + len(flags)))
			flags = slices.DeleteFunc(slices.Clone(had), mailbox.FindNames(flags).Has)
		}
		if variable == "" {
			r.flags = flags
		} else {
			r.put(variable, strings.Join(flags, " "))
		}
	}
}

// hasFlag follows section 4.
func (a *arguments) hasFlag() test {
	m, variables := a.matcher(), []string{""}
	if a.tags(m.tag); len(a.arguments) > 1 {
		variables = nil
		for _, name := range a.constants() {
			variables = append(variables, a.variable(name))
		}
	}
	var keys texts
	for _, list := range a.constants() {
		if m.kind == "regex" {
			keys = append(keys, a.template(list))
			continue
		}
		for key := range strings.FieldsSeq(list) {
			keys = append(keys, a.template(key))
		}
	}
	m.setKeys(keys)
	m.splits = true
	return func(r *run) bool {
		var flags []string
		for _, variable := range variables {
			flags = append(flags, r.flagsOf(variable)...)
		}
		return m.any(r, flags...)
	}
}

// flagsTag returns a taker for :flags (section 5), and the flags that an action then gives.
func (a *arguments) flagsTag() (func(string) bool, func(*run) []string) {
	var given texts
	return a.option("flags", "imap4flags", func() { given = a.texts() }), func(r *run) []string {
		if given == nil {
			return r.flags
		}
		return r.flagsIn(given.in(r)...)
	}
}
