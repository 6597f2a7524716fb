package roster

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

const writtenIn = "anne:{PLAIN}written\n"

func appendLine(t *testing.T, r *Roster, line string) {
	must.Succeed(t, os.WriteFile(r.files.Accounts, append(must.Get(os.ReadFile(r.files.Accounts))(t), line...), 0o600))
}

// served reports whether a lookup of the name would be answered by its line.
func served(r *Roster, name string) bool {
	r.review()
	record, v, err := r.lookUp(name)
	return err == nil && v.objection(record) == ""
}

func TestBugQ16ALineForANameThatARenamedAccountHadWaitsForACommand(t *testing.T) {
	t.Parallel()
	remove := func(f Files) error { return f.Remove("anne") }
	rename := func(f Files) error {
		return errors.Join(f.Rename("anne", "annie"), f.edit(func(b book) error {
			e := b.history["ann"]
			e.Next = 1 // the keeper has confirmed it
			b.history["ann"] = e
			return nil
		}))
	}
	add := func(f Files) error {
		return f.Add(auth.Record{Account: auth.Account{Name: "anne"}, Password: "{PLAIN}new"}, "new")
	}
	restore := func(f Files) error {
		_, err := f.Restore(must.Get(f.Removed())(t)[0])
		return err
	}
	for i, c := range []struct {
		leave, settle func(Files) error
		key           string
	}{{remove, add, "anne*1"}, {rename, add, "anne*1"}, {remove, restore, "ann"}} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			sides := twoRosters(t, "ann:{PLAIN}first\n")
			f := sides[0].files
			must.Succeed(t, errors.Join(f.Rename("ann", "anne"), c.leave(f)))
			meet(t, sides, 0)
			for side, r := range sides {
				if appendLine(t, r, writtenIn); served(r, "anne") || len(r.Troubles()) != 1 {
					t.Fatalf("side %d serves the line, or has not one trouble but %v", side, r.Troubles())
				}
				meet(t, sides, 0)
			}
			if _, err := f.Set("anne", auth.Settings{}, false); err == nil || f.SetPassword("anne", "{PLAIN}next") == nil {
				t.Error("a command has taken the line for an account")
			}
			must.Succeed(t, c.settle(f))
			meet(t, sides, 0)
			for side, r := range sides {
				if record, _ := r.Current("anne"); !served(r, "anne") || record.Key() != c.key || len(r.Troubles()) != 0 {
					t.Errorf("side %d has %q, and the troubles %v", side, record.Line(), r.Troubles())
				}
				if all := r.Removed(); len(all) == 2 && all[1].Key != "ann" {
					t.Errorf("side %d takes %s for the name's last owner", side, all[1].Key)
				}
			}
		})
	}
}

func TestALineThatAnEarlierReleaseHasServedStaysAnAccount(t *testing.T) {
	t.Parallel()
	r := twoRosters(t, "ann:{PLAIN}first\n")[0]
	must.Succeed(t, errors.Join(r.files.Rename("ann", "anne"), r.files.Remove("anne")))
	appendLine(t, r, writtenIn)
	must.Succeed(t, os.WriteFile(r.files.namesPath(), []byte(compared+"anne\n"), 0o600))
	r.memory.names = must.Get(r.files.readNames())(t)
	if !served(r, "anne") {
		t.Errorf("it has the troubles %v", r.Troubles())
	}
	must.Succeed(t, r.files.SetPassword("anne", "{PLAIN}next"))
}

func TestBugQ16ANewMachineServesALineThatItsPeerDoes(t *testing.T) {
	t.Parallel()
	for known, want := range map[names]bool{compared + "anne\n": true, compared: false} {
		sides := twoRosters(t, "ann:{PLAIN}first\n")
		old, fresh := sides[0], sides[1]
		must.Succeed(t, errors.Join(old.files.Rename("ann", "anne"), old.files.Remove("anne")))
		appendLine(t, old, writtenIn)
		must.Succeed(t, os.WriteFile(old.files.namesPath(), []byte(known), 0o600))
		old.memory.names = known
		for _, path := range []func(Files) string{func(f Files) string { return f.Accounts }, Files.historyPath} {
			must.Succeed(t, os.WriteFile(path(fresh.files), must.Get(os.ReadFile(path(old.files)))(t), 0o600))
		}
		meet(t, sides, 0)
		for side, r := range sides {
			if served(r, "anne") != want || (len(r.Troubles()) == 0) != want {
				t.Errorf("the line is an account: %v, and side %d has the troubles %v", want, side, r.Troubles())
			}
		}
	}
}

// Bug Q16. A rename needs the peer, so no side reads such a line without knowing of the name's last owner.
func TestALineWrittenInWhileApartGetsNoRenamedAccountsUIDValidities(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	meet(t, sides, 0)
	if err := apart(sides[0]).Rename("ann", "anne"); err != Renaming {
		t.Fatalf("a rename without the peer gives %v", err)
	}
	tell(t, sides, "a:rename b:hear")
	must.Succeed(t, apart(sides[0]).Remove("anne"))
	must.Succeed(t, os.WriteFile(sides[1].files.Accounts, []byte(writtenIn), 0o600))
	before := served(sides[1], "anne")
	meet(t, sides, 0)
	if before || served(sides[1], "anne") {
		t.Error("the new owner is served with the old one's UIDVALIDITYs")
	}
}

func TestBugQ16ADatabaseTakesOverNoLineThatWaits(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	tell(t, sides, "a:rename a:remove")
	meet(t, sides, 0)
	r := sides[0]
	appendLine(t, r, writtenIn)
	if got := list(t, r, auth.Record{Account: auth.Account{Name: "anne"}, Password: "{PLAIN}new", FromDatabase: true}); served(r, "anne") {
		t.Errorf("it serves %q", got.Line())
	}
}
