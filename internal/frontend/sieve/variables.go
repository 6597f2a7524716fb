package sieve

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Variables (RFC 5229), and those that scripts share (RFC 6609, section 3.4).

// text is a string of the script's. It has pieces only if it refers to variables.
type text struct {
	source string
	pieces []piece
}

// piece is some text, and then a variable unless that is "".
type piece struct{ literal, variable string }

type texts []text

const globalPrefix = "global."

var reference = regexp.MustCompile(`\$\{((?:[A-Za-z_]\w*\.(?:\w+\.)*)?(?:[A-Za-z_]\w*|\d+))\}`)

// template follows section 3: what isn't a well-formed reference stays as it is.
func (a *arguments) template(source string) text {
	t, done := text{source: source}, 0
	if !a.required["variables"] {
		return t
	}
	for _, at := range reference.FindAllStringSubmatchIndex(source, -1) {
		name := source[at[2]:at[3]]
		if !isDigit(name[0]) {
			name = a.variable(name)
		}
		t.pieces, done = append(t.pieces, piece{source[done:at[0]], name}), at[1]
	}
	if t.pieces != nil {
		t.pieces = append(t.pieces, piece{literal: source[done:]})
	}
	return t
}

// variable checks a name that can be set, and returns it in lower case.
func (a *arguments) variable(name string) string {
	name = strings.ToLower(name)
	own, global := strings.CutPrefix(name, globalPrefix)
	if a.needs("variables"); global {
		a.needs("include")
	}
	if own == "" || identifierAt(own) != len(own) || len(own) > 64 {
		a.fail("%.64q can't be a variable's name", name)
	}
	return name
}

func (t text) in(r *run) string {
	if t.pieces == nil {
		return t.source
	}
	var s strings.Builder
	for _, p := range t.pieces {
		value := r.get(p.variable)
		r.spendOwn(stepEffort + memoryEffort*(len(p.literal)+len(value)))
		s.WriteString(p.literal)
		s.WriteString(value)
	}
	return s.String()
}

func (ts texts) in(r *run) []string {
	r.spend(len(ts))
	all := make([]string, len(ts))
	for i, t := range ts {
		all[i] = t.in(r)
	}
	return all
}

// scope returns where a variable is kept, and under which name.
func (r *run) scope(name string) (*map[string]string, string) {
	if own, global := strings.CutPrefix(name, globalPrefix); global || slices.Contains(r.shared, name) {
		return &r.globals, own
	}
	return &r.locals, name
}

func (r *run) get(name string) string {
	if name != "" && isDigit(name[0]) {
		if n, err := strconv.Atoi(name); err == nil && n < len(r.matches) {
			return cut(r.matches[n], maxVariable)
		}
		return ""
	}
	scope, name := r.scope(name)
	return (*scope)[name]
}

func (r *run) put(name, value string) {
	scope, name := r.scope(name)
	if *scope == nil {
		*scope = map[string]string{}
	}
	if (*scope)[name] = cut(value, maxVariable); len(*scope) > maxVariables {
		r.fail("there are more than %d variables", maxVariables)
	}
}

// cut shortens s to at most n bytes, between two characters.
func cut(s string, n int) string {
	if len(s) <= n {
		return s
	}
	for n > 0 && !utf8.RuneStart(s[n]) {
		n--
	}
	return s[:n]
}

var quoteWildcards = strings.NewReplacer(`*`, `\*`, `?`, `\?`, `\`, `\\`)

// modifiers are set's, by their tags (section 4.1).
var modifiers = map[string]func(string) string{
	"lower":         lower,
	"upper":         upper,
	"lowerfirst":    func(s string) string { return lower(s[:min(len(s), 1)]) + s[min(len(s), 1):] },
	"upperfirst":    func(s string) string { return upper(s[:min(len(s), 1)]) + s[min(len(s), 1):] },
	"quotewildcard": quoteWildcards.Replace,
	"quoteregex":    regexp.QuoteMeta,
	"length":        func(s string) string { return strconv.Itoa(utf8.RuneCountInString(s)) },
}

func (a *arguments) set() command {
	var chosen [4]string // in the order in which they apply
	a.tags(a.oneOf("case", &chosen[0], "lower", "upper"), a.oneOf("first letter's case", &chosen[1], "lowerfirst", "upperfirst"),
		a.oneOf("quoting", &chosen[2], "quotewildcard", "quoteregex"), a.oneOf("length", &chosen[3], "length"))
	if chosen[2] == "quoteregex" {
		a.needs("regex")
	}
	name, value := a.variable(a.constant()), a.text()
	return func(r *run) {
		s := value.in(r)
		for _, tag := range chosen {
			if tag != "" {
				r.spend(len(s))
				s = modifiers[tag](s)
			}
		}
		r.put(name, s)
	}
}

// stringTest follows section 5.
func (a *arguments) stringTest() test {
	m := a.matcher()
	a.tags(m.tag)
	sources := a.texts()
	m.takeKeys()
	return func(r *run) bool {
		values := sources.in(r)
		if m.kind == "count" {
			values = slices.DeleteFunc(values, func(s string) bool { return s == "" })
		}
		return m.any(r, values...)
	}
}

func (a *arguments) global() command {
	var names []string
	for _, name := range a.constants() {
		if names = append(names, a.variable(name)); strings.Contains(name, ".") {
			a.fail("%q has a namespace", name)
		}
	}
	return func(r *run) {
		for _, name := range names {
			if _, local := r.locals[name]; local {
				r.fail("global: %q is already in use as this script's own", name)
			}
			if r.spend(len(r.shared)); !slices.Contains(r.shared, name) {
				r.shared = append(r.shared, name)
			}
			if len(r.shared) > maxVariables {
				r.fail("there are more than %d variables", maxVariables)
			}
		}
	}
}
