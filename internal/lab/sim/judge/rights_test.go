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
			j.Recorded(mailbox.A, mailbox.Folder{ID: gone, Changed: 2, Merged: 2, Heir: kept}, 1)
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

func TestARevocationInAFolderThatIsKnownToStandExcusesNoMissingGrant(t *testing.T) {
	const kept, gone mailbox.FolderID = 100, 101
	a, b := mailbox.A.Only(), mailbox.B.Only()
	merged := mailbox.Folder{ID: gone, Made: b, Changed: 2, Merged: 2, Heir: kept}
	remade := mailbox.Folder{ID: gone, Made: a, Changed: 2, Heir: kept}
	for name, c := range map[string]struct {
		onA, onB mailbox.Folder
		fault    bool
	}{
		"a twin":                    {merged, mailbox.Folder{Made: b, Changed: 1}, false},
		"renamed, and so no twin":   {merged, mailbox.Folder{Made: b, Changed: 1, Renamed: 3}, true},
		"back after the merge":      {merged, mailbox.Folder{Made: b, Changed: 3}, true},
		"the one that is made anew": {remade, mailbox.Folder{Made: a, Changed: 1}, false},
		"its namesake":              {remade, mailbox.Folder{Made: b, Changed: 1}, true},
		"back after the RENAME":     {remade, mailbox.Folder{Made: a, Changed: 3}, true},
	} {
		for _, known := range []bool{true, false} {
			clock, failed := new(Clock), false
			j := New(clock, func(Promise, string) { failed = true })
			revoke := func() {
				j.Change(j.Visit(mailbox.B, clock.Tick())).SetRights(gone, "guest", mailbox.RightsChange{Revoke: mailbox.MayRead})
			}
			if j.Recorded(mailbox.A, c.onA, 1); !known {
				revoke()
			}
			c.onB.ID, c.onB.Exists = gone, true
			if j.Recorded(mailbox.B, c.onB, 1); known {
				revoke()
			}
			grant := j.Change(j.Visit(mailbox.A, clock.Tick()))
			grant.SetRights(kept, "guest", mailbox.RightsChange{Grant: mailbox.MayRead})
			grant.Acked(true)
			if j.ConvergedRights(nil, nil); failed != (c.fault && known) {
				t.Errorf("%s, known at the revocation: %v: the judge found fault: %v", name, known, failed)
			}
		}
	}
}
