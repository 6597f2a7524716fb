package roster

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// tell runs steps such as "a:remove b:rename b:hear" on ann's account. Each rename adds an e to her name.
func tell(t *testing.T, sides [2]*Roster, story string) {
	t.Helper()
	for step := range strings.FieldsSeq(story) {
		r := sides[step[0]-'a']
		r.review()
		var err error
		switch name := r.NameNow("ann"); step[2:] {
		case "rename":
			err = r.files.Rename(name, name+"e")
		case "remove":
			err = r.files.Remove(name)
		case "restore":
			if err = errors.New("nothing is removed"); len(r.Removed()) > 0 {
				_, err = r.files.Restore(r.Removed()[0])
			}
		case "passwd":
			err = r.files.SetPassword(name, "{PLAIN}next")
		case "regenerate": // the line loses what a restore has added
			err = os.WriteFile(r.files.Accounts, []byte(name+":{PLAIN}first::::::key=ann\n"), 0o600)
		case "hear":
			err = r.compare(t.Context())
		default:
			err = errors.New("no such step")
		}
		if err != nil {
			t.Fatalf("%s: %v", step, err)
		}
	}
}

// Bug Q30.
func TestOnlyALaterRestoreUndoesARemoval(t *testing.T) {
	t.Parallel()
	checkRemoval(t, true,
		"b:rename b:rename a:remove",
		"a:remove b:rename",
		"a:passwd a:remove b:rename b:rename",
		"a:remove b:rename b:passwd b:rename",
		"a:remove b:rename a:hear b:rename b:rename",
		"b:remove b:restore a:remove",
		"a:remove b:remove b:restore",
		"a:rename a:remove b:remove b:restore",
		"a:remove b:remove a:hear b:restore",
		"b:remove a:remove a:hear b:restore",
		"b:remove b:restore a:remove b:passwd b:rename",
	)
	checkRemoval(t, false, "b:rename b:rename a:remove a:hear b:hear b:restore")
}

// Bug Q30.
func TestALaterRestoreUndoesARemoval(t *testing.T) {
	t.Parallel()
	checkRemoval(t, false,
		"a:remove b:hear b:restore b:regenerate b:rename",
		"a:remove b:hear b:restore b:remove b:restore",
		"a:remove b:remove b:hear b:restore",
		"b:remove a:remove b:hear b:restore",
		"b:rename a:hear a:remove b:hear b:restore b:rename",
		"b:rename b:rename b:rename a:remove a:restore b:hear",
	)
}

// checkRemoval has the sides meet after each story, and demands that its removal stands, or that it does not.
func checkRemoval(t *testing.T, stands bool, stories ...string) {
	for _, story := range stories {
		for first := range 2 {
			t.Run(fmt.Sprint(story, ", first ", first), func(t *testing.T) {
				sides := twoRosters(t, "ann:{PLAIN}first\n")
				meet(t, sides, 0)
				tell(t, sides, story)
				meet(t, sides, first)
				for side, r := range sides {
					all := r.Removed()
					if served(r, r.NameNow("ann")) == stands || stands && (len(all) != 1 || all[0].Unheard != auth.SinceEver) {
						t.Fatalf("side %d has the accounts %v, and %+v removed", side, r.Names(), all)
					}
				}
				if stands {
					tell(t, sides, string(rune('a'+first))+":restore")
					meet(t, sides, first)
				}
				for side, r := range sides {
					record, err := r.Current(r.NameNow("ann"))
					if err != nil || (record.Password == "{PLAIN}next") != strings.Contains(story, "passwd") ||
						len(r.Troubles()) != 0 || r.review().digests != sides[0].review().digests {
						t.Errorf("in the end side %d has %q (%v), and the troubles %v", side, record.Line(), err, r.Troubles())
					}
				}
			})
		}
	}
}

// Bug Q30.
func TestARestoreUndoesARemovalThatAFastClockHasDated(t *testing.T) {
	t.Parallel()
	for _, earlierRelease := range []bool{false, true} {
		sides := twoRosters(t, "ann:{PLAIN}first\n")
		tell(t, sides, "a:remove")
		rewrite(t, sides[0].files, "ann", func(e *entry) { e.At = e.At.AddDate(9, 0, 0) })
		if tell(t, sides, "b:hear b:restore"); earlierRelease {
			rewrite(t, sides[1].files, "ann", func(e *entry) {
				*e = entry{Key: e.Key, Name: e.Name, State: e.State, Turn: e.Turn, At: e.At, Began: e.Began}
			})
		}
		tell(t, sides, "b:rename")
		if meet(t, sides, 0); !served(sides[0], "anne") || !served(sides[1], "anne") {
			t.Errorf("restored by an earlier release: %v, and it is removed again", earlierRelease)
		}
	}
}

// Bug Q30.
func TestAnOldCopyOfTheHistoryRemovesNoRestoredAccount(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	meet(t, sides, 0)
	tell(t, sides, "a:remove")
	saved := must.Get(os.ReadFile(sides[0].files.historyPath()))(t)
	tell(t, sides, "a:restore b:rename b:rename")
	meet(t, sides, 0)

	replaced := twoRosters(t, "")
	must.Succeed(t, os.WriteFile(replaced[0].files.historyPath(), saved, 0o600))
	for _, path := range []func(Files) string{func(f Files) string { return f.Accounts }, Files.historyPath, Files.namesPath} {
		must.Succeed(t, os.WriteFile(path(replaced[1].files), must.Get(os.ReadFile(path(sides[1].files)))(t), 0o600))
	}
	meet(t, replaced, 0)
	for side, r := range replaced {
		if !served(r, "annee") {
			t.Errorf("side %d has the accounts %v, and %+v removed", side, r.Names(), r.Removed())
		}
	}
}

// Bug Q6. Each side pulls for itself, so the erasing side may have merged the other's entry before that one reads the erasure.
func TestAnOverruledCommandIsMarkedThoughTheErasingSideHeardFirst(t *testing.T) {
	at := time.Unix(1e9, 0)
	renamed := entry{Key: "first@x", Name: "second@x", Formerly: "first@x", State: active, Turn: 3, At: at, Began: at}
	for name, began := range map[string]time.Time{"never named by a command": {}, "restored later": at.Add(time.Second)} {
		erasure := entry{Key: "first@x", Name: "first@x", State: erased, Turn: 3, At: at.Add(time.Minute), Began: began}
		theirs := history{erasure.Key: erasure.merged(renamed)}
		markOverruled(history{renamed.Key: renamed}, theirs, false)
		if theirs[erasure.Key].Unheard != auth.SinceEver {
			t.Errorf("%s: the renamed account's mail would be erased with no warning", name)
		}
	}
}

// Bug Q6.
func TestARestoreIsMarkedThoughBothSidesHaveRemovedTheAccountSince(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		for restores, want := range [][2]int64{{}, auth.SinceEver} {
			sides := twoRosters(t, "ann:{PLAIN}first\n")
			meet(t, sides, 0)
			erases, other := sides[0].files, sides[1].files
			ann := func(f Files) auth.Removed { return must.Get(f.Removed())(t)[0] }
			must.Succeed(t, errors.Join(other.Remove("ann"), erases.Remove("ann")))
			for _, f := range []Files{other, erases}[1-restores:] {
				must.Get(f.Restore(ann(f)))(t)
				must.Succeed(t, f.Remove("ann"))
			}
			must.Succeed(t, erases.Erase(ann(erases)))
			meet(t, sides, first)
			for side, r := range sides {
				if all := r.Removed(); len(all) != 1 || !all[0].Erased || all[0].Unheard != want {
					t.Errorf("with side %d first and %d restores that were overruled, side %d has %+v", first, restores, side, all)
				}
			}
			if a, b := sides[0].review().digests, sides[1].review().digests; a != b {
				t.Error("the sides differ")
			}
		}
	}
}

// Bug Q6.
func TestTheSameRenameAndRemovalOnBothSidesNeedNoErase(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		sides := twoRosters(t, "ann:{PLAIN}first\n")
		meet(t, sides, 0)
		tell(t, sides, "a:rename b:rename a:remove b:remove")
		meet(t, sides, first)
		for side, r := range sides {
			if all := r.Removed(); len(all) != 1 || all[0].Unheard != [2]int64{} {
				t.Errorf("with side %d first, side %d has %+v", first, side, all)
			}
		}
	}
}
