package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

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

func TestBugB15AUIDLOutlastsAStayInAnotherAccount(t *testing.T) {
	ann, bob := withOneMessage(t), newRace(t).a
	handOn(t, "ann", "bob", ann, bob)
	if before, after := (mailbox.ID{1}).UIDL(""), handOn(t, "bob", "ann", bob, ann); after != before {
		t.Errorf("the UIDL was %s, and is %s", before, after)
	}
}

// An identity is unique only within its account.
func TestBugB15MailFromTwoAccountsHasTwoUIDLs(t *testing.T) {
	team := newRace(t).a
	if uidl := handOn(t, "ann", "team", withOneMessage(t), team); uidl == handOn(t, "bob", "team", withOneMessage(t), team) {
		t.Errorf("both are %s", uidl)
	}
}
