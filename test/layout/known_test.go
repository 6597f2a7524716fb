package layout_test

import (
	"io/fs"
	"os"
	"path"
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

func TestTheREADMENamesEveryOpenBugAndNoOther(t *testing.T) {
	tree := os.DirFS("../..")
	open := idsIn(journalLink, string(must.Get(fs.ReadFile(tree, "docs/known-issues.md"))(t)))
	for _, script := range must.Get(fs.Glob(tree, "test/known/scripts/*-*.py"))(t) {
		id, _, _ := strings.Cut(path.Base(script), "-")
		open = append(open, id)
	}
	_, section, _ := strings.Cut(string(must.Get(fs.ReadFile(tree, "README.md"))(t)), "## Known issues")
	section, _, _ = strings.Cut(section, "\n## ")
	var named []string
	for _, ids := range idsIn(regexp.MustCompile(`(?m)^- \*\*.*\*\* (.*)\.$`), section) {
		named = append(named, strings.Split(ids, ", ")...)
	}
	slices.Sort(open)
	if slices.Sort(named); !slices.Equal(slices.Compact(open), named) {
		t.Errorf("the tests of %v are expected to fail, and the README names %v", open, named)
	}
}
