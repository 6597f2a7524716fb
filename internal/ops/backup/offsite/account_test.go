package offsite

import (
	"maps"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// oneFolder has a message for each letter.
func oneFolder(shown, hidden string) merge.Restorable {
	entries := func(letters string) (all []mailbox.Entry) {
		for _, letter := range []byte(letters) {
			all = append(all, mailbox.Entry{Content: mailbox.ContentID{letter}})
		}
		return all
	}
	f := merge.Packed{ID: 1, Delta: mailbox.Delta{Entries: entries(shown)}}
	return merge.Restorable{Parcel: &merge.Parcel{Folders: []merge.Packed{f}}, Hidden: map[mailbox.FolderID][]mailbox.Entry{f.ID: entries(hidden)}}
}

// Bug BK6.
func TestTwoSidesCopiesGiveEachMessageOnce(t *testing.T) {
	both := oneFolder("ab", "cde")
	addMail(both, oneFolder("acf", "bdg"))
	got := map[byte]int{}
	for _, f := range both.Parcel.Folders {
		for _, e := range slices.Concat(f.Entries, both.Hidden[f.ID]) {
			got[e.Content[0]]++
		}
	}
	if !maps.Equal(got, map[byte]int{'a': 1, 'b': 1, 'c': 1, 'd': 1, 'e': 1, 'f': 1, 'g': 1}) {
		t.Errorf("got %v", got)
	}
}

// Bug OY10.
func TestTwoSidesCopiesGiveTheLaterOfEachScript(t *testing.T) {
	script := func(name string, changed mailbox.Stamp, exists bool) mailbox.Note {
		return mailbox.Note{NoteKey: mailbox.NoteKey{Kind: mailbox.Script, Name: name}, Changed: changed, Exists: exists}
	}
	both, more := oneFolder("", ""), oneFolder("", "")
	both.Parcel.Scripts = []mailbox.Note{script("deleted", 2, false), script("again", 2, false), script("ours", 2, true)}
	more.Parcel.Scripts = []mailbox.Note{script("deleted", 1, true), script("again", 3, true), script("theirs", 1, true)}
	addMail(both, more)
	if got := slices.Sorted(maps.Keys(both.Parcel.ScriptSet().Texts)); !slices.Equal(got, []string{"again", "ours", "theirs"}) {
		t.Errorf("got %v", got)
	}
}
