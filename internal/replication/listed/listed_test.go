package listed

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// wantTurns does all that is due, as if each folder's next UID were 100.
func wantTurns(t *testing.T, b *Book, want string) {
	t.Helper()
	var got string
	for b.Turn(func(l Listing, from mailbox.UID) (mailbox.UID, bool) {
		got += fmt.Sprintf("%s/%d from %d;", l.Account, l.ID, from)
		return 100, false
	}) {
	}
	if got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOnlyWhatIsListedIsSummarizedAndOnlyOnce(t *testing.T) {
	b, inbox := NewBook(), Folder{"ann", 1}
	b.Note(inbox, 3, 50)
	b.Note(inbox, 5, 60)
	wantTurns(t, b, "ann/1 from 50;")
	b.Note(inbox, 3, 70)
	b.Changed("bob")
	wantTurns(t, b, "")
	b.Changed("ann")
	wantTurns(t, b, "ann/1 from 100;")

	b.Changed("ann")
	b.Turn(func(Listing, mailbox.UID) (mailbox.UID, bool) {
		b.Note(inbox, 5, 10)
		return 100, false
	})
	wantTurns(t, b, "ann/1 from 10;")
}

func TestNewsComesToAnEndAndOutlastsEitherRestart(t *testing.T) {
	a, b := NewBook(), NewBook()
	var ofA, ofB Cursor
	tell := func(from, to *Book, read *Cursor) int {
		news, _ := from.newsAfter(*read)
		to.Learn(news)
		*read = news.Next
		return len(news.Listings)
	}
	a.Note(Folder{"ann", 1}, 3, 50)
	if told := fmt.Sprint(tell(a, b, &ofA), tell(b, a, &ofB), tell(a, b, &ofA)); told != "1 1 0" {
		t.Errorf("they told each other of %s folders", told)
	}
	wantTurns(t, b, "ann/1 from 50;")
	a, ofB = NewBook(), Cursor{}
	a.Note(Folder{"bob", 1}, 3, 1)
	tell(b, a, &ofB)
	tell(a, b, &ofA)
	wantTurns(t, a, "bob/1 from 1;ann/1 from 50;")
	wantTurns(t, b, "bob/1 from 1;")
}

func TestABookIsBounded(t *testing.T) {
	b := NewBook()
	b.Note(Folder{"ann", 1}, 3, 1)
	for id := range mailbox.FolderID(mostNews) {
		b.Note(Folder{"bob", id + 1}, 3, 1)
	}
	if len(b.records) != mostNews || b.followedBy("ann") != nil || len(b.followedBy("bob")) != mostFollowed+1 {
		t.Errorf("it has %d folders, and follows %d and %d", len(b.records), len(b.followedBy("ann")), len(b.followedBy("bob")))
	}
}
