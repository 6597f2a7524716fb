package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// eachUIDL gives a story a pair with one message, which was delivered or imported.
func eachUIDL(t *testing.T, story func(ann race, uidl string, restore func(*merge.Account))) {
	for _, stored := range []string{"", "1.7"} {
		ann, id := newRace(t), mailbox.ID{'x'}
		ann.a.Watch(func() { ann.must(ann.a.Deliver(id, merge.Mail{UIDL: stored}, "", mailbox.Quota{})) })
		tell(ann.a, ann.b)
		story(ann, id.UIDL(stored), func(on *merge.Account) {
			_, _, err := on.Add("Junk", merge.Mail{Restores: id, UIDL: stored}, mailbox.Quota{})
			ann.must(err)
		})
	}
}

// Bug B15.
func TestMailThatComesBackTakesNoUIDLThatItsRestoredCopyHas(t *testing.T) {
	eachUIDL(t, func(ann race, uidl string, restore func(*merge.Account)) {
		bob := newRace(t).a
		handOn(t, "ann", "bob", ann.a, bob)
		if got := handOn(t, "bob", "ann", bob, ann.a); got != uidl {
			t.Errorf("the UIDL was %s, and is %s", uidl, got)
		}
		handOn(t, "ann", "bob", ann.a, bob)
		restore(ann.a)
		if handOn(t, "bob", "ann", bob, ann.a) == uidl {
			t.Errorf("both are %s", uidl)
		}
		ann.endsWithCopies(2)
	})
}

// Bug B15.
func TestMailThatComesBackIsNoRestoredCopysOriginal(t *testing.T) {
	eachUIDL(t, func(ann race, _ string, restore func(*merge.Account)) {
		bob := newRace(t).a
		handOn(t, "ann", "bob", ann.a, bob)
		tell(ann.a, ann.b)
		restore(ann.b)
		handOn(t, "bob", "ann", bob, ann.a)
		ann.endsWithCopies(2)
	})
}

// Bug B15. The other account's log has crossed first.
func TestMailRegainsItsUIDLOnASideThatHasYetToHearThatItLeft(t *testing.T) {
	eachUIDL(t, func(ann race, uidl string, _ func(*merge.Account)) {
		bob := newRace(t).a
		handOn(t, "ann", "bob", ann.a, bob)
		if got := handOn(t, "bob", "ann", bob, ann.b); got != uidl {
			t.Errorf("the UIDL was %s, and is %s", uidl, got)
		}
	})
}
