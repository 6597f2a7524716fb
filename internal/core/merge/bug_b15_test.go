package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

// uidlsThereAndBack returns a message's UIDL before and after it has been in another account.
func uidlsThereAndBack(t *testing.T, stored string) (before, after string) {
	ann, bob := newRace(t).a, newRace(t).a
	ann.Watch(func() { must.Succeed(t, ann.Deliver(mailbox.ID{1}, merge.Mail{UIDL: stored}, "", mailbox.Quota{})) })
	m := ann.Message(mailbox.ID{1})
	for _, way := range [][2]*merge.Account{{ann, bob}, {bob, ann}} {
		from, to := way[0], way[1]
		ref, uids := race{t, from, to}.sole(mailbox.Inbox)
		welcome := must.Get(to.Welcome("there", "here", mailbox.Inbox, nil, mailbox.Quota{}, mailbox.Usage{}))(t)
		handed := must.Get(from.HandOff(ref, uids, welcome))(t)
		to.Watch(func() { m = to.Take("there", handed[0]) })
	}
	return mailbox.ID{1}.UIDL(stored), m.ID.UIDL(m.UIDL)
}

func TestBugB15AUIDLOutlastsAStayInAnotherAccount(t *testing.T) {
	if before, after := uidlsThereAndBack(t, ""); after != before {
		t.Errorf("the UIDL was %s, and is %s", before, after)
	}
}

func TestBugB15SoDoesAnImportedOne(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	if before, after := uidlsThereAndBack(t, "000000015f3a9c01"); after != before {
		t.Errorf("the UIDL was %s, and is %s", before, after)
	}
}
