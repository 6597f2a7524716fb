package roster

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/replica"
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

// Bug Q16.
func TestALineForANameThatARenamedAccountHadWaitsForACommand(t *testing.T) {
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
			if _, err := f.Set([]string{"anne"}, auth.Settings{}, false); err == nil || f.SetPassword("anne", "{PLAIN}next") == nil {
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

// Bug Q16.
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

// Bug Q16.
func TestANewMachineServesALineThatItsPeerDoes(t *testing.T) {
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

// Bug Q16.
func TestADatabaseTakesOverNoLineThatWaits(t *testing.T) {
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

// Bug Q17.
func TestANewMachineLearnsWhoseAnAccountIsBeforeItAsksTheDatabase(t *testing.T) {
	t.Parallel()
	ann := auth.Account{Name: "ann"}
	for name, old := range map[string]auth.Record{
		"from before the database": {Account: ann, Password: "{PLAIN}first"},
		"from before its ids":      {Account: ann, Password: "{PLAIN}first", FromDatabase: true},
	} {
		sides := twoRosters(t, old.Line())
		held := auth.Record{Account: ann, FromDatabase: true, ID: auth.HashID("1"), Held: auth.OtherID}
		must.Succeed(t, os.WriteFile(sides[0].files.Accounts, []byte(held.Line()), 0o600))
		fresh := sides[1]
		must.Succeed(t, fresh.compare(t.Context()))
		if got, _ := fresh.review().contents.Find("ann"); got.Line() != held.Line() {
			t.Errorf("with a line %s it has %q, want %q", name, got.Line(), held.Line())
		}
	}
}

// Bug Q17.
func TestANewMachineLearnsWhoseARenamedAccountIs(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	old, fresh := sides[0], sides[1]
	must.Succeed(t, old.files.Rename("ann", "anne"))
	held := auth.Record{Account: auth.Account{Name: "anne", AssignedKey: "ann"}, FromDatabase: true, ID: auth.HashID("1"), Held: auth.OtherID}
	must.Succeed(t, os.WriteFile(old.files.Accounts, []byte(held.Line()), 0o600))
	must.Succeed(t, fresh.compare(t.Context()))
	if got, _ := fresh.review().contents.Find("anne"); got.Line() != held.Line() {
		t.Errorf("it has %q, want %q", got.Line(), held.Line())
	}
}

// list gives a side a database's answer, and returns the line that its first account then has.
func list(t *testing.T, r *Roster, answer ...auth.Record) auth.Record {
	t.Helper()
	r.started, r.status = make(chan struct{}), func() replica.Status { return replica.Status{Linked: true} }
	close(r.started)
	must.Get(r.copyDatabase(t.Context(), answer))(t)
	got, _ := r.review().contents.Find(answer[0].Name)
	return got
}

// Bug Q17.
func TestASideWhoseFileIsOverwrittenStillKnowsWhoseAnAccountIs(t *testing.T) {
	t.Parallel()
	ann := auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first", FromDatabase: true}
	for _, old := range []string{"ann:{PLAIN}first\n", ann.Line(), ""} {
		sides := twoRosters(t, "ann:{PLAIN}first\n")
		meet(t, sides, 0)
		owner, next := ann, ann
		owner.ID, next.ID, next.Password = auth.HashID("1"), auth.HashID("2"), "{PLAIN}new"
		for side, r := range sides {
			for _, answer := range []auth.Record{owner, owner, next} {
				must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(old), 0o600))
				got := list(t, r, answer)
				if held := answer.ID == next.ID; got.ID != owner.ID || (got.Held == auth.OtherID) != held || (got.Password == "") != held {
					t.Errorf("side %d was given the file %q and the answer %q, and has %q", side, old, answer.Line(), got.Line())
				}
			}
		}
		must.Succeed(t, sides[0].files.ForgetID("ann"))
		meet(t, sides, 0)
		for side, r := range sides {
			if got := list(t, r, next); got.Line() != next.Line() {
				t.Errorf("the new id has been accepted, and side %d has %q", side, got.Line())
			}
		}
	}
}

// Bug Q17. The side has had no listing since the upgrade.
func TestAFileThatIsOverwrittenBeforeTheFirstListingTakesNoNewID(t *testing.T) {
	t.Parallel()
	ann := auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first", FromDatabase: true, ID: auth.HashID("1")}
	sides := twoRosters(t, ann.Line())
	meet(t, sides, 0)
	must.Succeed(t, os.WriteFile(sides[1].files.Accounts, []byte("ann:{PLAIN}first\n"), 0o600))
	meet(t, sides, 0)
	ann.Password, ann.ID = "{PLAIN}new", auth.HashID("2")
	if got := list(t, sides[1], ann); got.Password == ann.Password {
		t.Errorf("the new owner's password opens the old mailbox: %q", got.Line())
	}
}

// Bug Q17.
func TestAnOldFileLiftsNoHoldBeforeTheNextListing(t *testing.T) {
	t.Parallel()
	const old = "ann:{PLAIN}first\n"
	sides := twoRosters(t, old)
	meet(t, sides, 0)
	r := sides[0]
	for _, id := range []string{"1", "2"} {
		list(t, r, auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first", FromDatabase: true, ID: auth.HashID(id)})
	}
	must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(old), 0o600))
	if served(r, "ann") {
		t.Error("the old owner's mailbox takes the new owner's mail")
	}
}

// Bug Q17. The steps are those of docs/databases.md.
func TestATableThatIsNumberedAnewTakesOverOnceTheIDsAreDeleted(t *testing.T) {
	t.Parallel()
	const old = "ann:{PLAIN}first\nbob:{PLAIN}first\n"
	sides := twoRosters(t, old)
	meet(t, sides, 0)
	r := sides[0]
	row := func(name, id string) auth.Record {
		return auth.Record{Account: auth.Account{Name: name}, Password: "{PLAIN}first", FromDatabase: true, ID: auth.HashID(id)}
	}
	list(t, r, row("ann", "1"), row("bob", "2"))
	must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(old), 0o600))
	if got := list(t, r, row("ann", "2"), row("bob", "1")); got.Held == "" {
		t.Errorf("with another account's id it has %q", got.Line())
	}
	must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(old), 0o600))
	must.Succeed(t, os.Remove(r.files.idsPath()))
	if got, want := list(t, r, row("ann", "2"), row("bob", "1")), row("ann", "2"); got.Line() != want.Line() {
		t.Errorf("it has %q, want %q", got.Line(), want.Line())
	}
}

// meet has each side hear the other twice.
func meet(t *testing.T, sides [2]*Roster, first int) {
	t.Helper()
	for round := range 4 {
		must.Succeed(t, sides[(first+round)%2].compare(t.Context()))
	}
}

// rewrite changes what the commands have recorded for a key, before any server has read it.
func rewrite(t *testing.T, f Files, key string, change func(*entry)) {
	h := must.Get(readHistory(f.historyPath()))(t)
	e := h[key]
	change(&e)
	h[key] = e
	must.Succeed(t, os.WriteFile(f.historyPath(), []byte(h.String()), 0o600))
}

// addANamesake renames ann on side 0, and gives that name out on side 1, which has lost its lines and whose clock is years behind.
func addANamesake(t *testing.T, hadMet bool) [2]*Roster {
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	must.Succeed(t, sides[0].compare(t.Context()))
	if hadMet {
		must.Succeed(t, sides[1].compare(t.Context()))
	}
	must.Succeed(t, errors.Join(sides[0].files.Rename("ann", "anne"), os.WriteFile(sides[1].files.Accounts, nil, 0o600)))
	must.Succeed(t, sides[1].files.Add(auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}new"}, "new"))
	rewrite(t, sides[1].files, "ann", func(e *entry) {
		e.At, e.Began, e.PasswordAt = e.At.AddDate(-9, 0, 0), e.Began.AddDate(-9, 0, 0), e.PasswordAt.AddDate(-9, 0, 0)
	})
	return sides
}

// Bug Q7.
func TestANamesakesCommandsLeaveTheEarlierOwnerAlone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hadMet bool
		then   func(sides [2]*Roster) error
	}{
		"a side that has kept its witness": {true, func([2]*Roster) error { return nil }},
		"an earlier release's rename": {false, func(s [2]*Roster) error {
			rewrite(t, s[0].files, "ann", func(e *entry) {
				*e = entry{Key: e.Key, Name: e.Name, Formerly: e.Formerly, State: e.State, Turn: e.Turn, At: e.At, Began: e.Began}
			})
			return nil
		}},
		"renamed": {false, func(s [2]*Roster) error { return s[1].files.Rename("ann", "annie") }},
		"renamed twice": {false, func(s [2]*Roster) error {
			return errors.Join(s[1].files.Rename("ann", "annie"), s[1].files.Rename("annie", "anna"))
		}},
		"removed": {false, func(s [2]*Roster) error { return s[1].files.Remove("ann") }},
	} {
		for first := range 2 {
			t.Run(fmt.Sprint(name, ", first ", first), func(t *testing.T) {
				sides := addANamesake(t, c.hadMet)
				must.Succeed(t, c.then(sides))
				meet(t, sides, first)
				for side, r := range sides {
					record, err := r.Current("anne")
					if err != nil || record.Password != "{PLAIN}first" || len(r.Names()) != 1 || len(r.Removed())+len(r.Troubles()) != 0 {
						t.Errorf("side %d has %q (%v), the names %v, %v removed, and the troubles %v", side, record.Line(), err, r.Names(), r.Removed(), r.Troubles())
					}
				}
			})
		}
	}
}

// Bug Q7.
func TestANamesakesErasureTakesNoMailOfTheEarlierOwnerUnwarned(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		sides := addANamesake(t, false)
		rewrite(t, sides[0].files, "ann", func(e *entry) { e.Heard = true }) // it was renamed on the machine that is gone
		fresh := sides[1].files
		must.Succeed(t, fresh.Remove("ann"))
		rewrite(t, fresh, "ann", func(e *entry) { e.Began = e.At })
		must.Succeed(t, fresh.Erase(must.Get(fresh.Removed())(t)[0]))
		meet(t, sides, first)
		for side, r := range sides {
			if all := r.Removed(); len(all) != 1 || all[0].Unheard != auth.SinceEver {
				t.Errorf("side %d has %+v", side, all)
			}
		}
	}
}

// Bug Q7.
func TestAPasswordOutlastsARenameThoughItsSideHasLostItsWitness(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		sides := twoRosters(t, "")
		a, b := sides[0], sides[1]
		must.Succeed(t, a.files.Add(auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first"}, "first"))
		meet(t, sides, 0)
		must.Succeed(t, os.Remove(b.files.namesPath()))
		b.memory.names = ""
		must.Succeed(t, errors.Join(a.files.Rename("ann", "anne"), b.files.SetPassword("ann", "{PLAIN}next")))
		meet(t, sides, first)
		for side, r := range sides {
			if record, err := r.Current("anne"); record.Password != "{PLAIN}next" {
				t.Errorf("side %d has %q (%v)", side, record.Line(), err)
			}
		}
	}
}

// Bug Q7. Nothing says which `add` an earlier release's rename was about.
func TestANamesakesRemovalLeavesAnOwnerAloneWhomAnEarlierReleaseRenamed(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	old, fresh := sides[0], sides[1]
	must.Succeed(t, errors.Join(old.compare(t.Context()), old.files.Rename("ann", "anne"), os.WriteFile(fresh.files.Accounts, nil, 0o600)))
	rewrite(t, old.files, "ann", func(e *entry) {
		*e = entry{Key: e.Key, Name: e.Name, Formerly: e.Formerly, State: e.State, Turn: e.Turn, At: e.At, Began: e.Began}
	})
	must.Succeed(t, fresh.files.Add(auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}new"}, "new"))
	if err := apart(fresh).Remove("ann"); err != RemovingUnmet {
		t.Errorf("the removal gives %v", err)
	}
	if meet(t, sides, 0); !served(old, "anne") {
		t.Errorf("anne is gone: %+v", old.Removed())
	}
}

// Bug Q7.
func TestARenameUndoesNoChangeOfAnAccountThatBothSidesAddedApart(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		sides := twoRosters(t, "")
		meet(t, sides, 0)
		for _, r := range sides {
			must.Succeed(t, r.files.Add(auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}leaked"}, "leaked"))
		}
		tell(t, sides, "b:passwd a:rename")
		meet(t, sides, first)
		for side, r := range sides {
			if record, err := r.Current("anne"); record.Password != "{PLAIN}next" || len(r.Names()) != 1 || len(r.Troubles()) != 0 {
				t.Errorf("side %d has %q (%v), the names %v, and the troubles %v", side, record.Line(), err, r.Names(), r.Troubles())
			}
		}
	}
}
