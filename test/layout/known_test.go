package layout_test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

var (
	expectedToFail = regexp.MustCompile(`isolate\.KnownBug\(t, "([A-Z]+\d+)"`)
	journalLink    = regexp.MustCompile(`\]\(\.\./journal/bugs/([A-Z]+\d+)-`)
)

func idsIn(pattern *regexp.Regexp, text string) (ids []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		ids = append(ids, match[1])
	}
	return ids
}

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	tree := os.DirFS("../..")
	var open []string
	must.Succeed(t, fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, "_test.go") {
			open = append(open, idsIn(expectedToFail, string(must.Get(fs.ReadFile(tree, name))(t)))...)
		}
		return err
	}))
	listed := idsIn(journalLink, string(must.Get(fs.ReadFile(tree, "docs/known-issues.md"))(t)))
	for _, id := range open {
		if !slices.Contains(listed, id) {
			t.Errorf("a test of %s is expected to fail, and docs/known-issues.md doesn't link to its journal file", id)
		}
	}
	for _, id := range listed {
		if !slices.Contains(open, id) {
			t.Errorf("docs/known-issues.md lists %s, and no test of it is expected to fail", id)
		}
	}
}
