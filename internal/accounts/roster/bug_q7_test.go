package roster

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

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

func TestBugQ7ANamesakesCommandsLeaveTheEarlierOwnerAlone(t *testing.T) {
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

func TestBugQ7ANamesakesErasureTakesNoMailOfTheEarlierOwnerUnwarned(t *testing.T) {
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

// Nothing says which `add` an earlier release's rename was about.
func TestBugQ7ANamesakesRemovalLeavesAnOwnerAloneWhomAnEarlierReleaseRenamed(t *testing.T) {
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

func TestBugQ7ARenameUndoesNoChangeOfAnAccountThatBothSidesAddedApart(t *testing.T) {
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
