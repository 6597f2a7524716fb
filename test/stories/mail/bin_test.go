package mail_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/manage"
)

func awaitSafe(r *rig.Rig) {
	r.Settle()
	r.Await("the pair to be safe", func() bool { return r.Sides[a].Status().Safe && r.Sides[b].Status().Safe })
}

// Bug RC6.
func TestDeletedMailIsOnBothDisksOnceThePairIsSafe(t *testing.T) {
	t.Parallel()
	for name, deleteTwo := range map[string]func(*rig.Rig){
		"before the bodies have crossed": func(r *rig.Rig) {
			r.Wire.Limit(200 << 10)
			r.SendAndDelete(a, "u0", "photos", 2, 3<<20)
		},
		"apart, with a restart": func(r *rig.Rig) {
			r.Part()
			r.SendAndDelete(a, "u0", "photos", 2, 1<<20)
			r.Wire.Limit(200 << 10)
			r.Rejoin()
			r.Settle()
			r.Restart(b, r.Sides[b].FS)
		},
		"copies that were made apart": func(r *rig.Rig) {
			r.Must(r.Send(a, "u0", "draft", 100))
			r.Part()
			rig.RunCommands(r, a, "u0", "COPY 1 Drafts", "COPY 1 Drafts", "SELECT Drafts", markAll, "EXPUNGE")
			r.Rejoin()
		},
		"before a rebuild": func(r *rig.Rig) {
			r.Must(r.Send(a, "u0", "draft", 100))
			rig.RunCommands(r, a, "u0", "COPY 1 Drafts", "COPY 1 Drafts", "SELECT Drafts", markAll, "EXPUNGE")
			time.Sleep(time.Minute)
			rig.PutBack(r, b, vfs.NewCrashableMem())
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				deleteTwo(r)
				time.Sleep(3 * time.Second)
				awaitSafe(r)
				r.WantBinned("once it is safe", "u0", 2, 2)
				r.WantBinsReadable("u0")
			})
		})
	}
}

// Bug ST8.
func TestASideThatWasAwayKeepsAMessageAsItWasDeleted(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "contract", 100))
		r.Part()
		rig.RunCommands(r, a, "u0", "CREATE Work", `STORE 1 +FLAGS (\Flagged)`, "MOVE 1 Work", "SELECT Work", markAll, "EXPUNGE")
		time.Sleep(time.Minute)
		r.Rejoin()
		r.Settle()
		var kept [2]string
		for side := range kept {
			m := r.BinOf(side, "u0")[0]
			kept[side] = fmt.Sprint(m.Folder, m.Flags, m.At, m.Marked)
		}
		if kept[a] != kept[b] {
			t.Errorf("the sides keep %q", kept)
		}
	})
}

// Bugs ST13, OP9 and S35.
func TestAPurgeReachesTheBinOfASideThatWasAway(t *testing.T) {
	t.Parallel()
	for _, oldDisk := range []bool{false, true} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.Must(r.Send(a, "u0", "payroll", 100))
			rig.RunCommands(r, a, "u0", "COPY 1 Drafts", "COPY 1 Sent", markAll, "EXPUNGE")
			r.Settle()
			backup := r.Image(b, 100)
			if !oldDisk {
				r.Stop(b)
				time.Sleep(time.Minute)
				r.Must(r.Sides[a].DeclarePeerGone())
			}
			listed, problems := operate(r, a, manage.Request{Verb: manage.Expunge, Purge: true, Apart: true, Account: "u0", Query: manage.Query{Folders: []string{"Drafts"}, Every: true}})
			if len(listed) != 1 || len(problems) > 0 {
				t.Fatal(listed, problems)
			}
			rig.RunCommands(r, a, "u0", "SELECT Sent", markAll, "EXPUNGE")
			time.Sleep(time.Minute)
			if oldDisk {
				rig.PutBack(r, b, backup)
			} else {
				r.Start(b)
			}
			awaitSafe(r)
			r.WantBinned("with only the copy that was deleted later", "u0", 1, 1)
			if to := undelete(r, b, manage.Request{}); !slices.Equal(to, []string{"Sent"}) {
				t.Errorf("it returns to %q", to)
			}
		})
	}
}

// Bug S35.
func TestALaterHoldKeepsAnOldDisksPurgedMailButNoUndeleteReturnsIt(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "payroll", 100))
		rig.RunCommands(r, a, "u0", "COPY 1 Drafts", "COPY 1 Sent", markAll, "EXPUNGE")
		r.Settle()
		backup := r.Image(b, 100)
		listed, problems := operate(r, a, manage.Request{Verb: manage.Expunge, Purge: true, Account: "u0", Query: manage.Query{Folders: []string{"Drafts"}, Every: true}})
		if len(listed) != 1 || len(problems) > 0 {
			t.Fatal(listed, problems)
		}
		r.SetHold("u0", true)
		rig.RunCommands(r, a, "u0", "SELECT Sent", markAll, "EXPUNGE")
		time.Sleep(time.Minute)
		rig.PutBack(r, b, backup)
		awaitSafe(r)
		if kept := len(r.BinOf(b, "u0")); kept != 3 {
			t.Errorf("the hold keeps %d of the old disk's 3 copies", kept)
		}
		if to := undelete(r, b, manage.Request{}); !slices.Equal(to, []string{"Sent"}) {
			t.Errorf("it returns to %q", to)
		}
	})
}

// Bugs ST7 and RC8.
func TestMailThatCameAndWentApartOutlastsALostLog(t *testing.T) {
	t.Parallel()
	for _, held := range []bool{true, false} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.SetHold("u0", held)
			r.Part()
			r.SendAndDelete(b, "u0", "evidence", 3, 100)
			crashed := r.Image(b, 100)
			for _, log := range r.Files(crashed, "/data/meta/*.log") {
				r.Must(crashed.Remove(log))
			}
			r.Restart(b, crashed)
			r.Rejoin()
			awaitSafe(r)
			r.WantBinned("after the recovery", "u0", 3, 3)
			r.WantBinsReadable("u0")
		})
	}
}

// Bug OP14.
func TestASoundCopyOfMailThatThePeerHasGivenUpIsKept(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.SetHold("u0", true)
		r.Must(r.Send(a, "u0", "evidence", 100))
		r.Settle()
		r.Part()
		r.DamageBody(a, "u0", "evidence")
		must.Get(r.Sides[a].Verify(r.T.Context()))(t)
		must.Get(r.Sides[a].Acknowledge(r.T.Context(), "", true))(t)
		r.Rejoin()
		awaitSafe(r)
		r.WantBinned("once they have met", "u0", 1, 1)
		r.WantBinsReadable("u0")
	})
}

// Bug KN18.
func TestAHoldOutlastsBothDataFoldersUnlessItWasReleased(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "evidence", 100))
		r.Settle()
		backups := []*vfs.MemFS{r.Image(a, 100), r.Image(b, 100)}
		r.SetHold("u0", true)
		r.SetHold("u1", true)
		r.SetHold("u1", false)
		time.Sleep(10 * time.Second)
		r.Part()
		for side, backup := range backups {
			r.Restore(side, backup)
			r.Start(side)
		}
		r.Rejoin()
		r.Settle()
		for _, s := range r.Sides {
			for account, want := range map[string]bool{"u0": true, "u1": false} {
				if held := must.Get(s.Bins().Held(account))(t); held != want {
					t.Errorf("%s is held: %v", account, held)
				}
			}
		}
	})
}

// Bug BH7.
func TestANewDiskIsNotFilledUntilItHasTheHeldMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.SetHold("u0", true)
		r.SendAndDelete(a, "u0", "evidence", 20, 100<<10)
		awaitSafe(r)
		r.Wire.Limit(50 << 10)
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		time.Sleep(15 * time.Second)
		meanwhile := r.Sides[b].Filling(r.T.Context())
		awaitSafe(r)
		if after := r.Sides[b].Filling(r.T.Context()); meanwhile == node.Filled || after != node.Filled {
			t.Errorf("a backup would call it %v, and then %v", meanwhile, after)
		}
	})
}

// Bug TB7.
func TestACatchUpSendsOnlyTheDeletedMailThatWasMissed(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const doublings = 12
		r.Pair()
		r.Must(r.Send(a, "u0", "old", 100))
		rig.RunCommands(r, a, "u0", append(slices.Repeat([]string{"COPY 1:* INBOX", "NOOP"}, doublings), markAll, "CLOSE")...)
		awaitSafe(r)
		r.Part()
		r.SendAndDelete(a, "u0", "new", 2, 100)
		r.Wire.Limit(20 << 10)
		r.Rejoin()
		r.Settle()
		began := time.Now()
		awaitSafe(r)
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("two deleted messages took %v to cross", took)
		}
		r.WantBinned("once it is safe", "u0", 1<<doublings+2, 1<<doublings+2)
	})
}

func TestMailThatBothSidesDeletedApartIsKeptOnceByEach(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "shared", 100))
		r.Part()
		rig.RunCommands(r, b, "u0", markAll, "EXPUNGE")
		time.Sleep(time.Minute)
		rig.RunCommands(r, a, "u0", "COPY 1 Drafts", "SELECT Drafts", markAll, "EXPUNGE", "SELECT INBOX", markAll, "EXPUNGE")
		r.Rejoin()
		awaitSafe(r)
		r.WantBinned("once it is safe", "u0", 2, 2)
	})
}
