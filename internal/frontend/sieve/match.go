package sieve

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/support/substring"
)

// The comparators (RFC 4790, section 9).
const (
	octet   = "i;octet"
	caseMap = "i;ascii-casemap"
	numeric = "i;ascii-numeric"
)

// relations are RFC 5231's, as the results of a comparison that satisfy each.
var relations = map[string][]int{"gt": {1}, "ge": {0, 1}, "lt": {-1}, "le": {-1, 0}, "eq": {0}, "ne": {-1, 1}}

// matcher is a test's comparator, match type and keys (RFC 5228, section 2.7).
type matcher struct {
	a          *arguments // until it has its keys
	kind       string     // the match type's tag
	comparator string
	relation   []int
	keys       texts
	regexes    []func(*run) *regex
	captures   bool
	splits     bool // each key is a list of words, which its variables may lengthen
}

func (a *arguments) matcher() *matcher {
	return &matcher{a: a, kind: "is", comparator: caseMap, relation: relations["eq"], captures: a.required["variables"]}
}

// tag is a taker for arguments.tags.
func (m *matcher) tag(tag string) bool {
	switch a := m.a; tag {
	case "comparator":
		a.choose("comparator")
		if m.comparator = lower(a.constant()); m.comparator == numeric {
			a.needs("comparator-" + numeric)
		} else if m.comparator != octet && m.comparator != caseMap {
			a.fail("there is no comparator %.64q", m.comparator)
		}
		return true
	case "is", "contains", "matches":
	case "regex":
		a.needs("regex")
	case "value", "count":
		if m.relation = relations[lower(a.needs("relational").constant())]; m.relation == nil {
			a.fail(`:%s takes "gt", "ge", "lt", "le", "eq" or "ne"`, tag)
		}
	default:
		return false
	}
	m.a.choose("match type")
	m.kind = tag
	return true
}

func (m *matcher) takeKeys() { m.setKeys(m.a.texts()) }

func (m *matcher) setKeys(keys texts) {
	if m.comparator == numeric && (m.kind == "contains" || m.kind == "matches" || m.kind == "regex") {
		m.a.fail("%s can't be used with :%s", numeric, m.kind)
	}
	if m.kind == "regex" {
		for _, key := range keys {
			m.regexes = append(m.regexes, m.a.regex(key, m.comparator == caseMap))
		}
	}
	m.a, m.keys = nil, keys
}

// any reports whether a value matches a key or, for :count, whether their number does.
func (m *matcher) any(r *run, values ...string) bool {
	if m.kind == "count" {
		return m.counts(r, len(values))
	}
	if m.kind == "regex" {
		return m.anyRegex(r, values)
	}
	keys := m.keys.in(r) // only once, as that is the script's effort, and a sender chooses how many values there are
	if m.splits {
		keys = strings.Fields(strings.Join(keys, " "))
		r.spend(stepEffort * len(keys))
	}
	return slices.ContainsFunc(values, func(value string) bool { return m.matches(r, value, keys) })
}

// anyRegex compiles each key only once.
func (m *matcher) anyRegex(r *run, values []string) bool {
	if !m.captures && len(values) > 0 { // any match will do, so each key's walk can go through all the values
		return slices.ContainsFunc(m.regexes, func(compile func(*run) *regex) bool {
			re := compile(r)
			return slices.ContainsFunc(values, func(value string) bool { return re.match(r, value, false) != nil })
		})
	}
	compiled := make([]*regex, len(m.regexes))
	for _, value := range values {
		for i, compile := range m.regexes {
			if compiled[i] == nil {
				compiled[i] = compile(r)
			}
			if m.keep(r, compiled[i].match(r, value, m.captures)) {
				return true
			}
		}
	}
	return false
}

func (m *matcher) counts(r *run, n int) bool { return m.matches(r, strconv.Itoa(n), m.keys.in(r)) }

func (m *matcher) matches(r *run, value string, keys []string) bool {
	folded := m.fold(r, value)
	for _, key := range keys {
		if m.matchesKey(r, value, folded, m.fold(r, key)) {
			return true
		}
	}
	return false
}

func (m *matcher) fold(r *run, s string) string {
	if r.spend(stepEffort + len(s)/4); m.comparator == caseMap {
		return upper(s)
	}
	return s
}

func (m *matcher) matchesKey(r *run, value, folded, key string) bool {
	switch {
	case m.kind == "contains":
		r.spend(len(folded) / 4)
		return substring.InString(folded, key)
	case m.kind == "matches":
		return m.keep(r, glob(r, key, folded, value))
	case m.comparator == numeric:
		r.spend(len(folded) / 4)
		return slices.Contains(m.relation, compareNumbers(folded, key))
	}
	return slices.Contains(m.relation, strings.Compare(folded, key))
}

// keep sets the match variables, if there was a match (RFC 5229, section 3.2).
func (m *matcher) keep(r *run, matches []string) bool {
	if matches != nil && m.captures {
		r.matches = matches
	}
	return matches != nil
}

// compareNumbers goes by the leading digits. A string without any is above every number.
func compareNumbers(x, y string) int {
	x, y = x[:prefix(x, isDigit)], y[:prefix(y, isDigit)]
	if x == "" || y == "" {
		return cmp.Compare(min(len(y), 1), min(len(x), 1))
	}
	x, y = strings.TrimLeft(x, "0"), strings.TrimLeft(y, "0")
	return cmp.Or(cmp.Compare(len(x), len(y)), strings.Compare(x, y))
}

// glob is :matches. It returns nil, or the value and then what each wildcard took of it; an earlier star takes
// as little as it can. folded is the value as it is compared. Only the last star ever has to give way.
func glob(r *run, pattern, folded, value string) []string {
	var room [8][2]int
	taken := room[:0]
	star, afterStar := -1, 0
	for p, v := 0, 0; p < len(pattern) || v < len(folded); r.spend(1) {
		literal := p
		if p+1 < len(pattern) && pattern[p] == '\\' {
			literal++
		}
		switch more := p < len(pattern); {
		case more && pattern[p] == '*':
			star, afterStar, taken = len(taken), p+1, append(taken, [2]int{v, v})
			if p++; p == len(pattern) {
				v, taken[star][1] = len(folded), len(folded)
			}
		case more && v < len(folded) && pattern[p] == '?':
			taken = append(taken, [2]int{v, v + 1})
			p, v = p+1, v+1
		case more && v < len(folded) && pattern[literal] == folded[v]:
			p, v = literal+1, v+1
		case star >= 0 && taken[star][1] < len(folded):
			taken = taken[:star+1]
			taken[star][1]++
			p, v = afterStar, taken[star][1]
		default:
			return nil
		}
	}
	matches := append(make([]string, 0, 1+len(taken)), value)
	for _, span := range taken {
		matches = append(matches, value[span[0]:span[1]])
	}
	return matches
}

// upper and lower change only ASCII letters, so every byte keeps its place.
func upper(s string) string { return shiftCase(s, 'a') }
func lower(s string) string { return shiftCase(s, 'A') }

func shiftCase(s string, from byte) string {
	same := prefix(s, func(c byte) bool { return c-from >= 26 })
	if same == len(s) {
		return s
	}
	b := []byte(s)
	for i := same; i < len(b); i++ {
		if b[i]-from < 26 {
			b[i] ^= 0x20
		}
	}
	return string(b)
}
