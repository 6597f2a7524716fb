package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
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

// withOneMessage returns an account whose INBOX has a message with identity 1.
func withOneMessage(t *testing.T) *merge.Account {
	a := newRace(t).a
	a.Watch(func() { must.Succeed(t, a.Deliver(mailbox.ID{1}, merge.Mail{}, "", mailbox.Quota{})) })
	return a
}

// handOn moves an inbox's message to another account's, and returns its UIDL there.
func handOn(t *testing.T, source, target string, from, to *merge.Account) (uidl string) {
	ref, uids := race{t, from, to}.sole(mailbox.Inbox)
	welcome := must.Get(to.Welcome(source, target, mailbox.Inbox, nil, mailbox.Quota{}, mailbox.Usage{}))(t)
	handed := must.Get(from.HandOff(ref, uids, welcome))(t)
	to.Watch(func() {
		m := to.Take(source, handed[0])
		uidl = m.ID.UIDL(m.UIDL)
	})
	from.EndHandoff(handed[0], false)
	return uidl
}

// Bug B15.
func TestAUIDLOutlastsAStayInAnotherAccount(t *testing.T) {
	ann, bob := withOneMessage(t), newRace(t).a
	handOn(t, "ann", "bob", ann, bob)
	if before, after := (mailbox.ID{1}).UIDL(""), handOn(t, "bob", "ann", bob, ann); after != before {
		t.Errorf("the UIDL was %s, and is %s", before, after)
	}
}

// Bug B15. An identity is unique only within its account.
func TestMailFromTwoAccountsHasTwoUIDLs(t *testing.T) {
	team := newRace(t).a
	if uidl := handOn(t, "ann", "team", withOneMessage(t), team); uidl == handOn(t, "bob", "team", withOneMessage(t), team) {
		t.Errorf("both are %s", uidl)
	}
}
