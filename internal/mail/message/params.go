package message

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// Param is a parameter of Content-Type or Content-Disposition.
type Param struct{ Name, Value string }

func lookup(params []Param, name string) (string, bool) {
	for _, p := range params {
		if strings.EqualFold(p.Name, name) {
			return p.Value, true
		}
	}
	return "", false
}

// params takes "; name=value" for as long as there are any, passing over broken ones.
// Unlike mime.ParseMediaType it keeps their order, case and encoding, which a structure shows.
func (l *lexer) params() []Param {
	var params []Param
	for l.accept(';') {
		if name := l.run(tokenEnds); name != "" && l.accept('=') {
			if value, ok := l.paramValue(); ok {
				params = append(params, Param{name, value})
			}
		}
		if l.at('(') { // a comment that never ends; looking for its end again and again would take minutes
			break
		}
		if next := strings.IndexByte(l.rest, ';'); next > 0 {
			l.pass(next)
		}
	}
	return joinContinuations(params)
}

func (l *lexer) paramValue() (string, bool) {
	switch {
	case l.at('"'):
		return l.word(tokenEnds)
	case l.at('='): // an encoded word that lacks its quotes
		return l.run(";"), true
	}
	return l.run(tokenEnds), true
}

// fragment is one of the parameters name*0, name*1*, ... (RFC 2231, section 3).
type fragment struct {
	Param
	base    string
	index   uint64
	encoded bool
}

// joinContinuations puts split parameters together, after the others, as RFC 9051,
// section 7.5.2 asks. A set with gaps stays in pieces.
func joinContinuations(params []Param) []Param {
	var whole []Param
	var fragments []fragment
	for _, p := range params {
		base, number, _ := strings.Cut(p.Name, "*")
		number, encoded := strings.CutSuffix(number, "*")
		if index, err := strconv.ParseUint(number, 10, 32); err == nil {
			fragments = append(fragments, fragment{p, base, index, encoded})
		} else {
			whole = append(whole, p)
		}
	}
	slices.SortStableFunc(fragments, func(a, b fragment) int {
		return cmp.Or(cmp.Compare(a.base, b.base), cmp.Compare(a.index, b.index))
	})
	for len(fragments) > 0 {
		n := 1
		for n < len(fragments) && fragments[n].base == fragments[0].base {
			n++
		}
		whole = append(whole, join(fragments[:n])...)
		fragments = fragments[n:]
	}
	return whole
}

func join(set []fragment) []Param {
	var pieces []Param
	complete, encoded := true, false
	for i, f := range set {
		pieces = append(pieces, f.Param)
		complete = complete && f.index == uint64(i)
		encoded = encoded || f.encoded
	}
	if !complete {
		return pieces
	}
	name := set[0].base
	var value strings.Builder
	if encoded {
		name += "*"
		if !set[0].encoded {
			value.WriteString("''") // no charset, no language
		}
	}
	for _, f := range set {
		if encoded && !f.encoded {
			f.Value = strings.ReplaceAll(f.Value, "%", "%25")
		}
		value.WriteString(f.Value)
	}
	return []Param{{name, value.String()}}
}
