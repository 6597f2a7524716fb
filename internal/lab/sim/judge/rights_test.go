package judge

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestAGrantMayBeMissingOnlyAfterAMergeThatItDidNotKnowOf(t *testing.T) {
	const kept, twin, other mailbox.FolderID = 100, 101, 102
	pour := func(side mailbox.Side, f mailbox.FolderID) func(*Account) {
		return func(j *Account) { j.Poured(side, f, 1) }
	}
	nothing := func(*Account) {}
	for name, c := range map[string]struct {
		before, after func(*Account)
		excused       bool
	}{
		"the twin is never merged":       {nothing, nothing, false},
		"the twin is merged later":       {nothing, pour(mailbox.A, twin), true},
		"the peer's merge crosses it":    {pour(mailbox.B, twin), nothing, true},
		"it follows the merge":           {pour(mailbox.A, twin), nothing, false},
		"its own folder is the one gone": {nothing, pour(mailbox.A, kept), false},
		"another name's folders merge":   {nothing, pour(mailbox.A, other), false},
	} {
		clock, failed := new(Clock), false
		j := New(clock, func(Promise, string) { failed = true })
		j.FolderChanged(kept, "Work", true)
		j.FolderChanged(twin, "Work", true)
		j.FolderChanged(other, "Play", true)
		c.before(j)
		grant := j.Change(j.Visit(mailbox.A, clock.Tick()))
		grant.SetRights(kept, "guest", mailbox.RightsChange{Grant: mailbox.MayRead})
		grant.Acked(true)
		c.after(j)
		if j.ConvergedRights(nil, nil); failed == c.excused {
			t.Errorf("%s: the judge found fault: %v", name, failed)
		}
	}
}

func TestAGrantMayBeMissingForARevocationInAnotherFolderOnlyIfThatHasGoneIntoItsOwn(t *testing.T) {
	const kept, gone mailbox.FolderID = 100, 101
	for name, c := range map[string]struct {
		who             string
		revoked         mailbox.Rights
		side            mailbox.Side
		succeeds, fault bool
	}{
		"it crosses the grant": {"guest", mailbox.MayRead, mailbox.B, true, false},
		"the grant knew of it": {"guest", mailbox.MayRead, mailbox.A, true, true},
		"that folder stays":    {"guest", mailbox.MayRead, mailbox.B, false, true},
		"of another right":     {"guest", mailbox.MayList, mailbox.B, true, true},
		"of another guest":     {"other", mailbox.MayRead, mailbox.B, true, true},
	} {
		clock, failed := new(Clock), false
		j := New(clock, func(Promise, string) { failed = true })
		if c.succeeds {
			j.Succeeded(gone, kept)
		}
		j.Change(j.Visit(c.side, clock.Tick())).SetRights(gone, c.who, mailbox.RightsChange{Revoke: c.revoked})
		grant := j.Change(j.Visit(mailbox.A, clock.Tick()))
		grant.SetRights(kept, "guest", mailbox.RightsChange{Grant: mailbox.MayRead})
		grant.Acked(true)
		if j.ConvergedRights(nil, nil); failed != c.fault {
			t.Errorf("%s: the judge found fault: %v", name, failed)
		}
	}
}
