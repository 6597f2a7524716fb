package merge_test

import (
	"fmt"
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// eachDouble has both sides take one delivery, so that a has the copy that is kept, and b the double.
func eachDouble(t *testing.T, story func(r race, folder string)) {
	file := func(r race, on *merge.Account, folder, detail string) {
		_, err := on.File(mailbox.ID{'x'}, merge.Mail{}, mailbox.Filing{For: mailbox.Recipient{Detail: detail}, Copies: []mailbox.Copy{{Folder: folder, Create: true}}}, mailbox.Quota{})
		r.must(err)
	}
	t.Run("plus mail", func(t *testing.T) {
		r := newRace(t)
		r.deliver(r.a, 'x', "Junk")
		file(r, r.b, "Junk", "Junk")
		story(r, "Junk")
	})
	t.Run("twins", func(t *testing.T) {
		r := newRace(t)
		r.must(r.b.Create("Work", ""))
		r.must(r.b.Delete("Work"))
		file(r, r.a, "Work", "")
		file(r, r.b, "Work", "")
		story(r, "Work")
	})
}

func (r race) endsWithCopies(want int64) {
	r.Helper()
	for range 3 {
		tell(r.a, r.b)
		r.b.Tree()
		tell(r.b, r.a)
		r.a.Tree()
	}
	if r.a.Messages != want || r.b.Messages != want {
		r.Errorf("the sides end with %d and %d copies, want %d", r.a.Messages, r.b.Messages, want)
	}
}

// The link ends when each side has heard of the other's copy, and no more. A user who is shown both deletes either.
func TestBugK5DeletingOneOfTwoCopiesLeavesTheOther(t *testing.T) {
	for which := range 2 {
		t.Run(fmt.Sprint("copy ", which), func(t *testing.T) {
			eachDouble(t, func(r race, folder string) {
				doubles, _ := r.b.Outbox(0, math.MaxInt)
				tell(r.a, r.b)
				r.b.Tree()
				r.a.Merge(doubles)
				f, err := r.a.OpenName(folder)
				r.must(err)
				if shown := r.a.Entries(f, 0, mailbox.MaxUID); len(shown) > 1 {
					r.must(r.a.Remove(f.Ref(), []mailbox.UID{shown[which].UID}))
				}
				r.endsWithCopies(1)
			})
		})
	}
}

func TestBugK5ADoubleThatWasMovedWhileThePeerDroppedItStays(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		tell(r.b, r.a)
		r.a.Tree()
		r.moveAll(r.b, folder, "Sent")
		r.endsWithCopies(2)
	})
}

// The copy that was kept is copied and expunged before it has crossed, and then a's disk is lost at any line.
func TestBugK5ADropDoesNotOvertakeTheCopyThatWasKept(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		tell(r.b, r.a)
		ref, uids := r.sole(folder)
		_, _, err := r.a.Copy(ref, uids, "Sent", mailbox.Quota{})
		r.must(err)
		r.must(r.a.Remove(ref, uids))
		for through := uint64(0); through < r.a.Own; {
			var changes []merge.Change
			changes, through = r.a.Outbox(through, 1)
			if r.b.Merge(changes); r.b.Messages == 0 {
				r.Fatalf("the log through line %d leaves the peer no copy", through)
			}
		}
		r.endsWithCopies(1)
	})
}

// A client has put the double beside the copy that would be kept, so both are its own. Then the account goes to another pair.
func TestBugE1CopiesThatAClientPutTogetherSurviveAMove(t *testing.T) {
	eachDouble(t, func(r race, folder string) {
		r.moveAll(r.b, folder, "Sent")
		r.moveAll(r.a, folder, "Drafts")
		r.endsWithCopies(2)
		r.moveAll(r.a, "Sent", folder)
		_, err := r.a.OpenName(folder) // the double gets the lower UID, and so crosses first
		r.must(err)
		r.moveAll(r.a, "Drafts", folder)
		r.endsWithCopies(2)
		_, err = r.a.OpenName(folder)
		r.must(err)
		next := newRace(r.T)
		next.a.Vacate()
		p, _ := r.a.Pack(next.a.Outline())
		r.must(next.a.Mirror(p))
		next.endsWithCopies(2)
	})
}
