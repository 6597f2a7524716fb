package merge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug K285. Side b's disk is mislaid with some changes. The account moves to another pair, and back, before that disk turns up.
func TestALateDisksChangesCountAfterAMoveAwayAndBack(t *testing.T) {
	reader := mailbox.MayList | mailbox.MayRead
	late := func(r race) {
		r.must(r.b.Rename("Old", "New"))
		r.must(r.b.Rename("New", "Newer"))
		r.must(r.b.Delete("Gone"))
		r.must(r.b.Subscribe("Team", false))
		r.must(r.b.PutScript("main", "late"))
		r.must(r.b.SetRights("Team", "bob", mailbox.Exactly(0)))
	}
	for name, c := range map[string]struct {
		late, away func(race)
		want       string
	}{
		"nothing has changed since": {late, func(race) {}, `[Newer Team] subscribed=false script="late" guests=0`},
		"the disk has nothing new":  {func(race) {}, func(race) {}, `[Gone Old Team] subscribed=true script="first" guests=1`},
		"a DELETE takes no later mail or rights": {late, func(r race) { // Bug AV9.
			r.deliver(r.a, 'x', "Gone")
			r.must(r.a.SetRights("Gone", "cy", mailbox.Exactly(reader)))
		}, `[Gone Newer Team] subscribed=false script="late" guests=1`},
		"later changes on the other pair win": {late, func(r race) {
			r.must(r.a.Rename("Old", "Later"))
			r.must(r.a.Rename("Gone", "Kept"))
			r.must(r.a.Subscribe("Team", false))
			r.must(r.a.Subscribe("Team", true))
			r.must(r.a.PutScript("main", "later"))
		}, `[Kept Later Team] subscribed=true script="later" guests=0`},
	} {
		t.Run(name, func(t *testing.T) {
			r, other := newRace(t), newRace(t)
			for _, folder := range []string{"Old", "Gone", "Team"} {
				r.must(r.a.Create(folder, ""))
			}
			r.must(r.a.Subscribe("Team", true))
			r.must(r.a.PutScript("main", "first"))
			r.must(r.a.SetRights("Team", "bob", mailbox.Exactly(reader)))
			r.a.Tree()
			tell(r.a, r.b)
			c.late(r)

			moveAccount(r, r.a, other.a)
			c.away(other)
			moveAccount(r, other.a, r.a)
			for _, line := range wholeLog(r.b) {
				r.a.MergeLate([]merge.Change{line})
			}

			var folders []string
			for _, f := range r.a.Tree() {
				if f.ID() > mailbox.LastDefaultID && f.Name != "" {
					folders = append(folders, f.Name)
				}
			}
			slices.Sort(folders)
			script, _ := r.a.Script("main")
			got := fmt.Sprintf("%v subscribed=%v script=%q guests=%d", folders, r.a.Ledger.Name("Team").Fact.Subscribed, script, len(r.a.Ledger.AllAccess()))
			if got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}

func moveAccount(r race, from, to *merge.Account) {
	r.Helper()
	to.Self.Now = from.Self.Now.Add(time.Minute)
	to.Vacate()
	parcel, _ := from.Pack(to.Outline())
	r.must(to.Mirror(parcel))
	from.Vacate()
}

// Bug AV5. Release 1.3.0 doesn't say when a folder was renamed.
func TestALateRenameLosesToAMoveThatHasBroughtNoStamps(t *testing.T) {
	r, other := newRace(t), newRace(t)
	r.must(r.a.Create("Old", ""))
	r.a.Tree()
	tell(r.a, r.b)
	r.must(r.b.Rename("Old", "Early"))
	moveAccount(r, r.a, other.a)
	other.must(other.a.Rename("Old", "Later"))
	r.a.Self.Now = other.a.Self.Now.Add(time.Minute)
	parcel, _ := other.a.Pack(r.a.Outline())
	for i := range parcel.Folders {
		parcel.Folders[i].AsOf = 0
	}
	r.must(r.a.Mirror(parcel))
	if r.a.MergeLate(wholeLog(r.b)); r.a.FolderNamed("Later") == 0 {
		t.Error("the later RENAME is undone")
	}
}
