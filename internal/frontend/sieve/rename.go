package sieve

import (
	"regexp"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// RenameFolders returns a script with other names for its folders, and all else byte for byte. It goes by the grammar alone, so the script may
// need extensions that we lack. computed says that variables go into some name, which may therefore still come out as it did. Its error is an *Error.
func RenameFolders(source string, rename func(string) string) (renamed string, computed bool, err error) {
	renamed = source
	defer catch(&err)
	f := folderFinder{values: map[string][]literal{}, elsewhere: map[string]bool{}}
	f.visit(parse(source))
	names := f.names
	for _, name := range f.names {
		for _, variable := range f.variablesIn(name.text) {
			computed = true
			if !f.elsewhere[variable] {
				names = append(names, f.values[variable]...)
				delete(f.values, variable)
			}
		}
	}
	var changed []literal
	for _, name := range names {
		if text := f.renameAround(name.text, rename); text != name.text && text != mailbox.FolderName(name.text) {
			changed = append(changed, literal{text, name.extent})
		}
	}
	return withLiterals(source, changed), computed, nil
}

// withLiterals returns a script with other texts in the places of some of its strings.
func withLiterals(source string, changed []literal) string {
	slices.SortFunc(changed, func(x, y literal) int { return x.start - y.start })
	var out strings.Builder
	copied := 0
	for _, l := range changed {
		out.WriteString(source[copied:l.start] + `"` + quotePairs.Replace(l.text) + `"`)
		copied = l.end
	}
	return out.String() + source[copied:]
}

// literal is a string of a script, and its place there.
type literal struct {
	text string
	extent
}

// folderFinder sorts a script's strings.
type folderFinder struct {
	hasVariables bool
	names        []literal            // of folders
	values       map[string][]literal // that each variable is set to
	elsewhere    map[string]bool      // the variables that go into any other string
}

func (f *folderFinder) visit(nodes []*node) {
	for _, n := range nodes {
		for i := range n.arguments {
			f.sort(n, i)
		}
		f.visit(n.tests)
		f.visit(n.block)
	}
}

func (f *folderFinder) sort(n *node, index int) {
	a, last := n.arguments[index], index == len(n.arguments)-1
	for i, text := range a.strings {
		l := literal{text, a.extents[i]}
		switch {
		case n.name == "fileinto" && last, n.name == "mailboxexists", n.name == "specialuse_exists" && !last:
			f.names = append(f.names, l)
			continue
		case n.name == "require" && text == "variables":
			f.hasVariables = true
		case n.name == "set" && last && index > 0:
			variable := lower(strings.Join(n.arguments[index-1].strings, ""))
			f.values[variable] = append(f.values[variable], l)
		}
		for _, variable := range f.variablesIn(text) {
			f.elsewhere[variable] = true
		}
	}
}

var variableReference = regexp.MustCompile(`\$\{([\w.]+)\}`)

func (f *folderFinder) variablesIn(text string) (names []string) {
	if f.hasVariables {
		for _, found := range variableReference.FindAllStringSubmatch(text, -1) {
			names = append(names, lower(found[1]))
		}
	}
	return names
}

// renameAround hides the variables from rename, as a dot in one's name is no separator.
func (f *folderFinder) renameAround(name string, rename func(string) string) string {
	if !f.hasVariables {
		return rename(name)
	}
	hidden := variableReference.FindAllString(name, -1)
	return variableReference.ReplaceAllStringFunc(rename(variableReference.ReplaceAllLiteralString(name, "${0}")), func(reference string) string {
		if len(hidden) > 0 {
			reference, hidden = hidden[0], hidden[1:]
		}
		return reference
	})
}
