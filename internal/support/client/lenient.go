package client

import (
	"regexp"
	"strings"
)

// Real servers pass on whatever a user or a file system has given them as a keyword or a name, and are careless with spaces.
// A lenient client needs only that a line ends, and that a literal has the size which it announces.

var (
	literalAtEnd = regexp.MustCompile(`^~?\{\d+\}$`)
	sectionName  = regexp.MustCompile(`(?i)^(BODY|BINARY)\[`)
	// A keyword may hold a parenthesis, so a FETCH's flags end with the one that the next item, or the end of the items, follows.
	flagsEnd = regexp.MustCompile(`(?i)\) *(\) *$|(UID|RFC822\.SIZE) +\d|INTERNALDATE +["N]|MODSEQ +\(|BODY\[\] |(?-i:[A-Z][A-Z\d.-]+(\[\S*)?) +([\d("{]|NIL))`)
	// listStart is a LIST's attributes and separator. Some servers don't escape a separator that is a backslash.
	listStart = regexp.MustCompile(`(?i)^(\([^)]*\)) *(?:"\\?(.)"|NIL|"") +`)
	// listName is a name in quotes or not, and any extended data (RFC 5258). It may hold quotes that aren't escaped.
	listName = regexp.MustCompile(`(?i)^(?:"((?:[^"\\]|\\.)*)"(?: +\(.*\))?|"(.*)"|(.*?)(?: +\("?(?:CHILDINFO|OLDNAME).*)?) *$`)
	escapes  = strings.NewReplacer(`\\`, `\`, `\"`, `"`)
)

// partOfResponse matches a response, one that something has been written ahead of, and the end of one, as after a literal that was announced too short.
var partOfResponse = regexp.MustCompile(`^[*+]|\* |(?i:t\d+ +(OK|NO|BAD))|^t\d+\b|[)}"] *$`)

// isNoise reports whether a line can be passed over: a blank one, say, or the warning of a script that the server runs.
func isNoise(line string) bool { return !partOfResponse.MatchString(line) }

// fieldsOf reads those of a response. One that can't be made out has none, unless a literal may follow, as its bytes must not pass for responses.
func (p *parser) fieldsOf(r Response) (List, error) {
	if r.Kind == "LIST" {
		return p.listed()
	}
	mayGoOn := strings.HasSuffix(p.rest, "}")
	fields, err := p.list(false)
	if err != nil && !mayGoOn {
		return nil, nil
	}
	return fields, err
}

// listed reads a LIST's attributes, separator and name. It fails rather than leave out a folder.
func (p *parser) listed() (List, error) {
	start := listStart.FindStringSubmatch(p.rest)
	if start == nil || literalAtEnd.MatchString(p.rest[len(start[0]):]) {
		return p.list(false)
	}
	name := listName.FindStringSubmatch(p.rest[len(start[0]):])
	p.rest = start[1]
	fields, err := p.list(false)
	return append(fields, Value{Bytes: []byte(start[2])}, Value{Bytes: []byte(escapes.Replace(name[1]) + name[2] + name[3])}), err
}

// atLiteral reports whether one comes next. To a lenient parser a name may begin as one does.
func (p *parser) atLiteral() bool {
	return strings.ContainsAny(p.rest[:1], "{~") && (!p.lenient || literalAtEnd.MatchString(p.rest))
}

// bracketsGroup reports whether a "[" in the next atom begins a section.
func (p *parser) bracketsGroup() bool { return !p.lenient || sectionName.MatchString(p.rest) }

// atFlags reports whether the list that begins is the value of a FETCH's FLAGS, and must be read leniently.
func (p *parser) atFlags(before List) bool {
	return p.lenient && strings.EqualFold(before.At(len(before)-1).String(), "FLAGS") && flagsEnd.MatchString(p.rest)
}

func (p *parser) flags() List {
	end, flags := flagsEnd.FindStringIndex(p.rest)[0], List{}
	for flag := range strings.SplitSeq(p.rest[:end], " ") {
		if flag != "" {
			flags = append(flags, Value{Bytes: []byte(flag)})
		}
	}
	p.rest = p.rest[end+1:]
	return flags
}
