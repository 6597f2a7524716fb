package sieve

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
	"unicode/utf8"
)

// How many steps one regular expression may have, once its repeats are written out, and all of a script's.
const (
	maxRegex   = 5_000
	maxRegexes = 100_000
)

// regex is a key of :regex (draft-ietf-sieve-regex). Matching never backtracks, so it costs at most its size for each byte.
type regex struct {
	*regexp.Regexp
	size    int
	folding int // what it cost besides to compile, in the same unit
	// hasEdges is set if the pattern has \< or \>. Regexp takes each for either edge of a word, and so matches more.
	hasEdges bool
	parse    func() *syntax.Regexp // for walks
	program  func() *syntax.Prog   // likewise
}

func (a *arguments) regex(key text, anyCase bool) func(*run) *regex {
	compiled := checked(a, key, func(pattern string) (*regex, error) { return compileRegex(pattern, anyCase) })
	if key.pieces != nil {
		return func(r *run) *regex {
			re := cmp.Or(compiled(r), matchesNothing)
			r.spend(re.compileEffort())
			return re
		}
	}
	if a.regexSize += compiled(nil).size + compiled(nil).folding + 16; a.regexSize > maxRegexes {
		a.fail("the script's regular expressions are too large")
	}
	return compiled
}

var matchesNothing, _ = compileRegex(`(.^)`, false)

func (re *regex) compileEffort() int {
	return lookupEffort + 512*(max(re.size, len(re.String()))+re.folding)
}

var errLargeRegex = errors.New("the regular expression is too large")

// bracketOrEscape finds the pieces of a pattern in which a character may lose its meaning.
// One that is never closed takes the rest, or that would be read again for each.
var bracketOrEscape = regexp.MustCompile(`(?s)\[\^?\]?(?:\[:\w+:\]|[^]])*(?:\]|$)|\\Q.*?(?:\\E|$)|\\.`)

// posixPiece finds those pieces too, as POSIX reads them, and counted repeats.
var posixPiece = regexp.MustCompile(`(?s)\[\^?\]?(?:\[:\w+:\]|` + collating.String() + `|[^]])*(?:\]|$)|\\Q.*?(?:\\E|$)|\\.|\{[\d,]+\}`)

// collating finds [.x.] and [=x=], which inside brackets stand for a character of ASCII.
var collating = regexp.MustCompile(`\[\.[ -~]\.\]|\[=[ -~]=\]`)

var leadingZeros = regexp.MustCompile(`\b0+(\d)`)

// respelled replaces what Go would take for plain characters: {,n}, {0n} and what collating finds.
func respelled(pattern string) string {
	return posixPiece.ReplaceAllStringFunc(pattern, func(piece string) string {
		switch piece[0] {
		case '{':
			return leadingZeros.ReplaceAllString(strings.Replace(piece, "{,", "{0,", 1), "$1")
		case '[':
			return "[" + collating.ReplaceAllStringFunc(piece[1:], func(c string) string { return fmt.Sprintf(`\x%02x`, c[2]) })
		}
		return piece
	})
}

// withWordEdges replaces \< and \>, which Go would take for those characters.
func withWordEdges(pattern, start, end string) string {
	return bracketOrEscape.ReplaceAllStringFunc(pattern, func(piece string) string {
		switch piece {
		case `\<`:
			return start
		case `\>`:
			return end
		}
		return piece
	})
}

// compileRegex takes POSIX's extended syntax, and the likes of \w and \b, which C libraries add.
func compileRegex(pattern string, anyCase bool) (*regex, error) {
	if len(pattern) > maxRegex {
		return nil, errLargeRegex
	}
	meant := respelled(pattern)
	folding := foldingCost(meant)
	if len(meant) > maxRegex || folding > maxRegex {
		return nil, errLargeRegex
	}
	loose := withWordEdges(meant, `\b`, `\b`)
	const dialect = syntax.Perl &^ syntax.UnicodeGroups
	flags := "(?s)"
	if anyCase {
		flags = "(?si)"
	}
	tree, err := syntax.Parse(flags+loose, dialect)
	if bad, ok := errors.AsType[*syntax.Error](err); ok {
		return nil, fmt.Errorf("the regular expression %.64q is wrong: %s", pattern, bad.Code)
	}
	size := sizeOf(tree)
	if size > maxRegex {
		return nil, errLargeRegex
	}
	re := &regex{size: size, folding: folding, hasEdges: loose != meant}
	if re.Regexp, err = regexp.Compile(flags + loose); err != nil {
		return nil, err
	}
	re.Longest()
	re.parse = func() *syntax.Regexp {
		// POSIX's syntax can't ask for the edges of a line, so their instructions are free to stand for those of a word.
		tree, _ := syntax.Parse(flags+withWordEdges(meant, `(?m:^)`, `(?m:$)`), dialect) // it has passed with \b in their places
		return tree
	}
	re.program = sync.OnceValue(func() *syntax.Prog { return programOf(re.parse()) })
	return re, nil
}

func programOf(tree *syntax.Regexp) *syntax.Prog {
	program, _ := syntax.Compile(tree.Simplify()) // it never fails
	return program
}

// uncounted returns the pattern with * or + for each counted repeat, or nil if it has none. That is only for a walk.
// It matches all that the pattern does, and has few sets of paths, as it is counting that makes them many.
func (re *regex) uncounted() *regex {
	tree, rough := re.parse(), *re
	if !uncount(tree) {
		return nil
	}
	rough.parse = func() *syntax.Regexp { return tree }
	rough.program = func() *syntax.Prog { return programOf(tree) }
	return &rough
}

func uncount(tree *syntax.Regexp) (changed bool) {
	if changed = tree.Op == syntax.OpRepeat && max(tree.Min, tree.Max) > 1; changed {
		tree.Min, tree.Max = min(tree.Min, 1), -1
	}
	for _, sub := range tree.Sub {
		changed = uncount(sub) || changed
	}
	return changed
}

// foldingCost weighs the ranges that a pattern may have. To ignore case, the parser goes through each letter by letter.
func foldingCost(pattern string) (cost int) {
	const lastCased, lastEscaped, lettersPerStep = 0x1e943, 0o777, 64
	for i, c := range pattern {
		if c != '-' || i == 0 {
			continue
		}
		low, _ := utf8.DecodeLastRuneInString(pattern[:i]) // the end of an escape is low enough
		high, _ := utf8.DecodeRuneInString(pattern[i+1:])
		if strings.HasPrefix(pattern[i+1:], `\x{`) {
			high = lastCased
		} else if high == '\\' {
			high = lastEscaped
		} else if i+1 == len(pattern) {
			break
		}
		cost += int(max(0, min(high, lastCased)-low)) / lettersPerStep
	}
	return cost
}

func sizeOf(tree *syntax.Regexp) int {
	size := max(1, len(tree.Rune))
	for _, sub := range tree.Sub {
		size += sizeOf(sub)
	}
	return min(size*max(1, tree.Min, tree.Max), maxRegex+1)
}

// worthCounting is the effort above which a match isn't charged for the worst case, which an ordinary pattern is far from.
const worthCounting = 100_000

// walkOf goes on with the last walk if it can, so that a body of many parts costs no more than one of the same length.
func (r *run) walkOf(re *regex) *walk {
	if r.walk == nil || r.walk.re != re {
		r.walk = re.newWalk(r.spend)
	}
	return r.walk
}

// match returns nil, or what matched and then each group.
func (re *regex) match(r *run, value string, captures bool) []string {
	steps, matched := re.size*len(value), false
	if r.spend(stepEffort); steps <= worthCounting && !re.hasEdges {
		r.spend(steps)
		matched = re.MatchString(value)
	} else {
		r.spend(re.size)
		matched, steps = r.walkOf(re).through(value, captures)
	}
	switch {
	case !matched:
		return nil
	case !captures:
		return []string{}
	case re.hasEdges: // the library may take more paths
		steps = re.size * len(value)
	}
	r.spend(steps * (1 + re.NumSubexp()/8))
	return re.FindStringSubmatch(value)
}
