package sieve

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// FromPigeonhole returns a script whose regular expressions mean here what they meant there, and all else byte for byte.
// What it writes means the same in both, so the script can go back, unless its groups must keep their numbers. unsure says that one of them can't be made to:
// it is computed, or tells a letter beyond ASCII from its bytes or its other case. Its error is an *Error.
func FromPigeonhole(source string) (rewritten string, unsure bool, err error) {
	rewritten = source
	defer catch(&err)
	nothing := `(.^)`
	if groupReference.MatchString(source) {
		nothing = `(?:.^)`
	}
	var changed []literal
	var visit func([]*node)
	visit = func(nodes []*node) {
		for _, n := range nodes {
			keys, anyCase := regexKeys(n)
			for _, key := range keys {
				unsure = unsure || mayDiffer(key.text)
				if same := asInPigeonhole(key.text, anyCase, nothing); same != key.text {
					changed = append(changed, literal{same, key.extent})
				}
			}
			visit(n.tests)
			visit(n.block)
		}
	}
	visit(parse(source))
	return withLiterals(source, changed), unsure, nil
}

// regexKeys returns the keys of a test that has :regex.
func regexKeys(n *node) (keys []literal, anyCase bool) {
	tagged := func(tag string) int {
		return slices.IndexFunc(n.arguments, func(a argument) bool { return a.kind == aTag && a.tag == tag })
	}
	if tagged("regex") < 0 {
		return nil, false
	}
	last := n.arguments[len(n.arguments)-1]
	for i, text := range last.strings {
		keys = append(keys, literal{text, last.extents[i]})
	}
	i := tagged("comparator") + 1
	return keys, i == 0 || i == len(n.arguments) || lower(strings.Join(n.arguments[i].strings, "")) != "i;octet"
}

// libcPiece finds brackets, escapes and repeats of a repeat as the C library reads them, and what stands for one byte there.
var libcPiece = regexp.MustCompile(`(?s)(?:\[\^?\]?(?:\[:\w+:\]|` + collating.String() + `|[^]])*(?:\]|$)|\\.|\.|[*+?}]\?)`)

var groupReference = regexp.MustCompile(`\$\{0*[1-9]\}`)

// asInPigeonhole is told what stands for an atom that matches nothing.
func asInPigeonhole(pattern string, anyCase bool, nothing string) string {
	return libcPiece.ReplaceAllStringFunc(pattern, func(piece string) string {
		if same, found := map[string]string{"\\`": "^", `\'`: "$", "+?": "*", "*?": "*", "??": "?"}[piece]; found {
			return same
		}
		switch escaped := piece[1:]; {
		case piece[0] == '[':
			return strings.ReplaceAll(piece, `\`, `\\`)
		case piece[0] != '\\' || !plainWhenEscaped.MatchString(escaped):
			return piece
		case anyCase && escaped[0] >= 'a' && escaped[0] <= 'z': // the library compares it with text in capitals
			return nothing
		default:
			return escaped
		}
	})
}

// plainWhenEscaped has the letters and digits to which the C library gives no meaning after a backslash.
var plainWhenEscaped = regexp.MustCompile(`^(?:[0ac-rt-vx-zAC-RT-VX-Z]|[^[:ascii:]])$`)

// halfSmallRange finds a range with a small letter at one end only. To ignore case, the C library puts its ends in capitals.
var halfSmallRange = regexp.MustCompile(`^\[.*([^a-z]-[a-z]|[a-z]-[^a-z\]])`)

func mayDiffer(pattern string) bool {
	if utf8.RuneCountInString(pattern) != len(pattern) || variableReference.MatchString(pattern) {
		return true
	}
	return slices.ContainsFunc(libcPiece.FindAllStringIndex(pattern, -1), func(at []int) bool {
		piece, rest := pattern[at[0]:at[1]], pattern[at[1]:]
		oneByte := piece == "." || strings.HasPrefix(piece, "[^") || piece == `\W` || piece == `\S`
		return piece == "}?" || halfSmallRange.MatchString(piece) || oneByte && !strings.HasPrefix(rest, "*") && !strings.HasPrefix(rest, "+")
	})
}
