package sieve

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
)

// How many steps one regular expression may have, once its repeats are written out, and all of a script's.
const (
	maxRegex   = 5_000
	maxRegexes = 100_000
)

// regex is a key of :regex (draft-ietf-sieve-regex). Matching never backtracks, so it costs at most its size for each byte.
type regex struct {
	*regexp.Regexp
	size int
}

func (a *arguments) regex(key text, anyCase bool) func(*run) *regex {
	compiled := checked(a, key, func(pattern string) (*regex, error) { return compileRegex(pattern, anyCase) })
	if key.pieces != nil {
		return func(r *run) *regex {
			re := compiled(r)
			r.spend(lookupEffort + 64*re.size)
			return re
		}
	}
	if a.regexSize += compiled(nil).size + 16; a.regexSize > maxRegexes {
		a.fail("the script's regular expressions are too large")
	}
	return compiled
}

var errLargeRegex = errors.New("the regular expression is too large")

// compileRegex takes POSIX's extended syntax, and the likes of \w and \b, which C libraries add.
func compileRegex(pattern string, anyCase bool) (*regex, error) {
	if len(pattern) > maxRegex {
		return nil, errLargeRegex
	}
	flags := "(?s)"
	if anyCase {
		flags = "(?si)"
	}
	tree, err := syntax.Parse(flags+pattern, syntax.Perl&^syntax.UnicodeGroups)
	if bad, ok := errors.AsType[*syntax.Error](err); ok {
		return nil, fmt.Errorf("the regular expression %.64q is wrong: %s", pattern, bad.Code)
	}
	size := sizeOf(tree)
	if size > maxRegex {
		return nil, errLargeRegex
	}
	re, err := regexp.Compile(flags + pattern)
	if err == nil {
		re.Longest()
	}
	return &regex{re, size}, err
}

func sizeOf(tree *syntax.Regexp) int {
	size := max(1, len(tree.Rune))
	for _, sub := range tree.Sub {
		size += sizeOf(sub)
	}
	return min(size*max(1, tree.Min, tree.Max), maxRegex+1)
}

// match returns nil, or what matched and then each group.
func (re *regex) match(r *run, value string, captures bool) []string {
	if r.spend(stepEffort + re.size*len(value)); !re.MatchString(value) {
		return nil
	}
	if !captures {
		return []string{}
	}
	r.spend(re.size * len(value) * (1 + re.NumSubexp()/8))
	return re.FindStringSubmatch(value)
}
