package mail_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/manage"
	"twinbox.dev/twinbox/internal/replication/replica"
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

// startForgetful starts a pair whose purges have lapsed after a few minutes.
func startForgetful(r *rig.Rig) {
	r.KeepDeleted, r.Tweak = time.Minute, func(o *node.Options) { o.RetryWindow = 10 * time.Second }
	r.Pair()
}

func purgeAndForget(r *rig.Rig) {
	operate(r, a, manage.Request{Verb: manage.Expunge, Purge: true, Apart: true, Account: "u0", Query: manage.Query{Folders: []string{"INBOX"}, Every: true}})
	time.Sleep(3 * time.Minute)
}

// Bug TB4.
func TestPurgesLapseAndAnOlderDiskStillBringsNoneBack(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		rig.Story(t, func(r *rig.Rig) {
			startForgetful(r)
			for i := range 5 {
				r.Must(r.Send(a, "u0", fmt.Sprint("payroll ", i), 100))
			}
			rig.RunCommands(r, a, "u0", "COPY 1 Drafts", "SELECT Drafts", markAll, "EXPUNGE")
			time.Sleep(time.Second)
			old := r.Image(b, 100)
			purgeAndForget(r)
			for _, s := range r.Sides {
				r.Must(s.Peek("u0", func(l *ledger.Ledger) {
					if n := len(l.AllNotes()); n > 1 {
						t.Errorf("%d notes are left", n)
					}
				}))
			}
			if replaced {
				r.Restart(b, vfs.NewCrashableMem())
				awaitSafe(r)
				successor := r.Sides[b].FS
				r.Restart(b, old)
				time.Sleep(20 * time.Second)
				r.Restart(b, successor)
			} else {
				rig.PutBack(r, b, old)
			}
			awaitSafe(r)
			r.WantBinned("after the old disk's return", "u0", 0, 0)
		})
	}
}

func TestALapsedPurgeTakesNoDeletedMailThatOnlyAnOldDiskCanHave(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*rig.Rig) *vfs.MemFS{
		"the disk knew of the purge": func(r *rig.Rig) *vfs.MemFS {
			purgeAndForget(r)
			old := r.Image(b, 100)
			rig.RunCommands(r, a, "u0", "SELECT Drafts", markAll, "EXPUNGE")
			time.Sleep(3 * time.Minute)
			return old
		},
		"the deletion never crossed": func(r *rig.Rig) *vfs.MemFS {
			r.Part()
			r.SendAndDelete(b, "u0", "only on b", 1, 100)
			old := r.Image(b, 100)
			r.Restore(b, vfs.NewCrashableMem())
			r.Start(b)
			r.Wire.Repair()
			awaitSafe(r)
			purgeAndForget(r)
			return old
		},
	} {
		rig.Story(t, func(r *rig.Rig) {
			startForgetful(r)
			r.Must(r.Send(a, "u0", "contract", 100))
			rig.RunCommands(r, a, "u0", "MOVE 1 Drafts")
			r.Must(r.Send(a, "u0", "payroll", 100))
			rig.PutBack(r, b, lose(r))
			awaitSafe(r)
			if to := undelete(r, a, manage.Request{}); len(to) != 1 {
				t.Errorf("though %s, mail returns to %q", name, to)
			}
		})
	}
}

func TestAPurgeDoesNotLapseBeforeThePeerHasIt(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		startForgetful(r)
		r.Must(r.Send(a, "u0", "payroll", 100))
		rig.RunCommands(r, a, "u0", "COPY 1 Drafts", "SELECT Drafts", markAll, "EXPUNGE")
		time.Sleep(time.Second)
		r.Stop(b)
		time.Sleep(time.Minute)
		r.Must(r.Sides[a].Change(r.T.Context(), "u0", func(e replica.Editor) error {
			return e.Purge(mailbox.Ref{Folder: mailbox.InboxID, Validity: e.InboxValidity()}, []mailbox.UID{1})
		}))
		time.Sleep(3 * time.Minute)
		r.Must(r.Sides[a].Peek("u0", func(l *ledger.Ledger) {
			if l.PurgesLapsedThrough() != 0 {
				t.Error("it has lapsed in the outage")
			}
		}))
		r.Start(b)
		awaitSafe(r)
		r.WantBinned("after the peer's return", "u0", 0, 0)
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
