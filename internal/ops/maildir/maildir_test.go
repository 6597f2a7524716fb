package maildir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestFoldersWithLongNamesStayApart(t *testing.T) {
	var p merge.Parcel
	names := []string{strings.Repeat("x", 300) + "1", strings.Repeat("x", 300) + "2", strings.Repeat("é.", 100), strings.Repeat("y", 254)}
	for _, name := range names {
		var f merge.Packed
		f.Name, f.Entries = name, []mailbox.Entry{{UID: 1}}
		p.Folders = append(p.Folders, f)
	}
	root := t.TempDir()
	w := must.Get(Create(root, &p))(t)
	for _, name := range names {
		must.Succeed(t, w.Write(strings.NewReader(name)))
	}
	if files := must.Get(filepath.Glob(root + "/.*/cur/*"))(t); len(files) != len(names) {
		t.Errorf("the export has %v", files)
	}
	must.Get(os.Stat(filepath.Join(root, "."+names[3])))(t)
}

// Bug J5.
func TestADateFarAheadDoesNotBecomeOneLongAgo(t *testing.T) {
	date := time.Date(2300, 1, 1, 0, 0, 0, 0, time.UTC)
	var f merge.Packed
	f.Name, f.Entries = mailbox.Inbox, []mailbox.Entry{{UID: 1, Date: date.Unix()}}
	root := t.TempDir()
	w := must.Get(Create(root, &merge.Parcel{Folders: []merge.Packed{f}}))(t)
	must.Succeed(t, w.Write(strings.NewReader("Hi")))
	got := must.Get(os.Stat(must.Get(filepath.Glob(root + "/cur/*"))(t)[0]))(t).ModTime()
	if got.Year() < 2038 || got.Equal(date) != (w.Redated == 0) {
		t.Errorf("its file has the date %v, and %d are said to differ", got, w.Redated)
	}
}

// Bug J11.
func TestNoFolderIsWrittenOutsideTheExport(t *testing.T) {
	var f merge.Packed
	f.Name, f.Entries = mailbox.Separator, []mailbox.Entry{{UID: 1}}
	root := filepath.Join(t.TempDir(), "ann")
	must.Succeed(t, os.Mkdir(root, 0o700))
	w := must.Get(Create(root, &merge.Parcel{Folders: []merge.Packed{f}}))(t)
	must.Succeed(t, w.Write(strings.NewReader("Hi")))
	if files := must.Get(filepath.Glob(root + "/.*/cur/*"))(t); len(files) != 1 {
		t.Errorf("the export has %v", files)
	}
}
