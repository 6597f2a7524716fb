package layout_test

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

var update = flag.Bool("update", false, "write the lists of bugs from their pages")

// A bug is what its page in journal/bugs says of it.
type bug struct{ id, title, file, state, text string }

var (
	bugHead        = regexp.MustCompile(`^# ([\w-]+): (.*)\n\n\*\*(Fixed|Open|Partly fixed|A limit|Gone)\b`)
	bugNumber      = regexp.MustCompile(`^(\D*)(\d*)`)
	expectedToFail = regexp.MustCompile(`isolate\.KnownBug\(t, "([A-Z]+\d+)"`)
)

func (b bug) open() bool { return b.state == "open" || b.state == "partly fixed" }

// field returns one of the page's labelled lines, with its links as they are from docs/.
func (b bug) field(label string) string {
	_, rest, _ := strings.Cut(b.text, "\n- **"+label+":** ")
	line, _, _ := strings.Cut(rest, "\n")
	return strings.ReplaceAll(line, "](../../docs/", "](")
}

func readBugs(t *testing.T) (bugs []bug) {
	tree := os.DirFS("../..")
	for _, page := range must.Get(fs.Glob(tree, "journal/bugs/*-*.md"))(t) {
		text := string(must.Get(fs.ReadFile(tree, page))(t))
		head := bugHead.FindStringSubmatch(text)
		if head == nil {
			t.Errorf("%s must begin as %s", page, bugHead)
			continue
		}
		bugs = append(bugs, bug{id: head[1], title: head[2], file: path.Base(page), state: strings.ToLower(head[3]), text: text})
	}
	slices.SortStableFunc(bugs, func(a, b bug) int {
		x, y := bugNumber.FindStringSubmatch(strings.ToLower(a.id)), bugNumber.FindStringSubmatch(strings.ToLower(b.id))
		m, _ := strconv.Atoi(x[2])
		n, _ := strconv.Atoi(y[2])
		return cmp.Or(cmp.Compare(x[1], y[1]), cmp.Compare(m, n))
	})
	return bugs
}

func TestTheBugListsFollowThePages(t *testing.T) {
	var all, open strings.Builder
	for _, b := range readBugs(t) {
		fmt.Fprintf(&all, "| [%s](%s) | %s | %s |\n", b.id, b.file, b.state, b.title)
		if !b.open() {
			continue
		}
		see, when, remedy := b.field("You see"), b.field("When"), b.field("What to do")
		if see == "" || when == "" || remedy == "" {
			t.Errorf("%s is open, so its page needs the lines **You see:**, **When:** and **What to do:**", b.id)
		}
		fmt.Fprintf(&open, "| %s | %s | %s | [%s](../journal/bugs/%s) |\n", see, when, remedy, b.id, b.file)
	}
	endWith(t, "journal/bugs/README.md", "| id | state | |\n| --- | --- | --- |\n", all.String())
	endWith(t, "docs/known-issues.md", "| you see | when | what to do | page |\n| --- | --- | --- | --- |\n", open.String())
}

// endWith requires that a document's last table, which has that head, has those rows.
func endWith(t *testing.T, document, head, rows string) {
	file := "../../" + document
	prose, present, found := strings.Cut(string(must.Get(os.ReadFile(file))(t)), head)
	switch {
	case !found:
		t.Errorf("%s has no table that begins:\n%s", document, head)
	case *update:
		must.Succeed(t, os.WriteFile(file, []byte(prose+head+rows), 0o644))
	case present != rows:
		t.Errorf("%s is behind the bugs' pages: run make bug-lists", document)
	}
}

func TestTheOpenBugsAreTheTestsThatAreExpectedToFail(t *testing.T) {
	tree := os.DirFS("../..")
	shown := map[string]bool{}
	for _, script := range must.Get(fs.Glob(tree, "test/known/scripts/*-*.py"))(t) {
		id, _, _ := strings.Cut(path.Base(script), "-")
		shown[id] = true
	}
	must.Succeed(t, fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, "_test.go") {
			for _, match := range expectedToFail.FindAllSubmatch(must.Get(fs.ReadFile(tree, name))(t), -1) {
				shown[string(match[1])] = true
			}
		}
		return err
	}))
	for _, b := range readBugs(t) {
		if b.open() && !shown[b.id] {
			t.Errorf("%s is open, and no test of it is expected to fail", b.id)
		} else if b.open() {
			delete(shown, b.id)
		}
	}
	for id := range shown {
		t.Errorf("a test of %s is expected to fail, and no page in journal/bugs says that it is open", id)
	}
}
