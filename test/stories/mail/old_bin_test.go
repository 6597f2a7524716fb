package mail_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/manage"
)

// Bug RJ1.
func TestARestoredSideKeepsAMessageAsItWasDeleted(t *testing.T) {
	t.Parallel()
	for _, held := range []bool{false, true} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.SetHold("u0", held)
			r.Must(r.Send(a, "u0", "salary", 100))
			rig.RunCommands(r, a, "u0", "COPY 1 Drafts")
			r.Settle()
			backup := r.Image(b, 100)
			rig.RunCommands(r, a, "u0", "SELECT Drafts", `STORE 1 +FLAGS (\Flagged Private)`, "MOVE 1 Sent", "SELECT Sent", markAll, "EXPUNGE")
			time.Sleep(time.Minute)
			rig.PutBack(r, b, backup)
			awaitSafe(r)
			r.WantBinned("after the restore", "u0", 1, 1)
			var kept [2]string
			for side := range kept {
				m := r.BinOf(side, "u0")[0]
				kept[side] = fmt.Sprint(m.Folder, m.Flags, m.At, m.Marked, r.Sides[side].Status().Deleted.Tally)
			}
			if kept[a] != kept[b] {
				t.Errorf("the sides keep %q", kept)
			}
		})
	}
}

func TestAnOldDisksViewOfAMessageGivesWayToItsSecondDeletion(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "salary", 100))
		rig.RunCommands(r, a, "u0", markAll)
		time.Sleep(time.Minute)
		rig.RunCommands(r, a, "u0", "COPY 1 Drafts", "EXPUNGE") // a copy's tombstone doesn't last
		r.Settle()
		backup := r.Image(b, 100)
		rig.RunCommands(r, a, "u0", "SELECT Drafts", markAll, "EXPUNGE")
		undelete(r, a, manage.Request{Query: manage.Query{Folders: []string{"Drafts"}}})
		time.Sleep(time.Minute)
		rig.RunCommands(r, a, "u0", "SELECT Drafts", "MOVE 1 Sent", "SELECT Sent", markAll, "EXPUNGE")
		time.Sleep(time.Minute)
		rig.PutBack(r, b, backup)
		awaitSafe(r)
		if to := undelete(r, a, manage.Request{Query: manage.Query{Folders: []string{"Drafts", "Sent"}}}); !slices.Equal(to, []string{"Sent"}) {
			t.Errorf("it returns to %q", to)
		}
	})
}

// Bug RJ3.
func TestAReplacedMachineBringsNoDeletedMailThatThePairIsDoneWith(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		erased := rig.AccountAt(a)
		r.Pair()
		for _, account := range []string{"purged", "undeleted", erased, "known"} {
			r.SendAndDelete(a, account, account, 1, 100)
		}
		awaitSafe(r)
		r.Part()
		r.SendAndDelete(b, "known", "only on b", 1, 100)
		old := r.Image(b, 100)
		r.Restart(b, vfs.NewCrashableMem())
		r.Wire.Repair()
		awaitSafe(r)
		undelete(r, a, manage.Request{Account: "undeleted"})
		undelete(r, a, manage.Request{Account: "purged"})
		operate(r, a, manage.Request{Verb: manage.Expunge, Purge: true, Account: "purged", Query: manage.Query{Folders: []string{"*"}, Every: true}})
		r.Must(r.Sides[a].Install(r.T.Context(), erased, rig.VacateAccount))

		successor := r.Sides[b].FS
		r.Restart(b, old)
		time.Sleep(time.Minute)
		r.Restart(b, successor)
		awaitSafe(r)
		for account, want := range map[string]int{"purged": 0, "undeleted": 0, erased: 0, "known": 2} {
			r.WantBinned("after the old machine's visit", account, want, want)
		}
		r.WantBinsReadable("known")
	})
}

// Bug DA5.
func TestAReplacedMachineBringsNoPurgedMailBack(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "payroll", 100))
		r.Settle()
		old := r.Image(b, 100)
		r.Restart(b, vfs.NewCrashableMem())
		r.Settle()
		operate(r, a, manage.Request{Verb: manage.Expunge, Purge: true, Account: "u0", Query: manage.Query{Folders: []string{"*"}, Every: true}})
		r.Settle()

		successor := r.Sides[b].FS
		r.Part()
		r.Restart(b, old)
		time.Sleep(time.Minute)
		r.DeleteUnread(b, "u0", "payroll")
		r.WantBinned("on the old machine", "u0", 0, 1)
		r.Wire.Repair()
		time.Sleep(time.Minute)
		r.Restart(b, successor)
		r.Settle()
		r.WantBinned("after the old machine's visit", "u0", 0, 0)
	})
}

// Bug OY4.
func TestARebuildsTimeIsNotTakenForADeletions(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) { o.KeepDeleted, o.RetryWindow = time.Minute, time.Minute }
		r.Pair()
		r.Must(r.Send(a, "u0", "salary", 100))
		rig.RunCommands(r, a, "u0", "COPY 1 Drafts", markAll, "EXPUNGE") // a copy's tombstone doesn't last
		r.Settle()
		backup := r.Image(b, 100)
		rig.RunCommands(r, a, "u0", "SELECT Drafts", markAll, "EXPUNGE")
		time.Sleep(3 * time.Minute)
		r.WantBinned("after its time", "u0", 0, 0)
		since := time.Now()
		rig.PutBack(r, b, backup)
		awaitSafe(r)
		request := manage.Request{Verb: manage.Undelete, Account: "u0", DeletedSince: since}
		if listed, problems := operate(r, a, request); len(listed) != 0 || len(problems) != 1 {
			t.Errorf("%d messages came back, with the problems %q; want none, and to be told", len(listed), problems)
		}
		if to := undelete(r, a, manage.Request{Query: manage.Query{Folders: []string{"Drafts"}}}); !slices.Equal(to, []string{"Drafts"}) {
			t.Errorf("asked for by its folder, it returns to %q", to)
		}
	})
}
