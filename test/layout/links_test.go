package layout_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markdownLink = regexp.MustCompile(`(?m)\]\(([^)\s]+)\)|^\[[^\]]+\]: (\S+)$`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor  = regexp.MustCompile(`[^\w\- ]`)
)

// anchors returns the fragments by which GitHub lets a link name a page's headings.
func anchors(page []byte) (all []string) {
	for _, match := range heading.FindAllSubmatch(page, -1) {
		words := notInAnchor.ReplaceAllString(strings.ToLower(string(match[1])), "")
		all = append(all, strings.ReplaceAll(words, " ", "-"))
	}
	return all
}

func TestLinksInDocumentsLeadSomewhere(t *testing.T) {
	tree := os.DirFS("../..")
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case slices.Contains([]string{".git", "bin", "dist"}, name) && entry.IsDir():
			return fs.SkipDir
		case path.Ext(name) != ".md":
			return nil
		}
		page, err := fs.ReadFile(tree, name)
		for _, match := range markdownLink.FindAllStringSubmatch(string(page), -1) {
			if link := match[1] + match[2]; !strings.Contains(link, "://") && !leadsSomewhere(tree, name, link) {
				t.Errorf("%s links to %s, which is not there", name, link)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func leadsSomewhere(tree fs.FS, from, link string) bool {
	file, anchor, _ := strings.Cut(link, "#")
	target := from
	if file != "" {
		target = path.Join(path.Dir(from), file)
	}
	if anchor == "" {
		_, err := fs.Stat(tree, target)
		return err == nil
	}
	page, err := fs.ReadFile(tree, target)
	return err == nil && slices.Contains(anchors(page), anchor)
}
