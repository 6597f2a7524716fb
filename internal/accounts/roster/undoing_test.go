package roster

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug Q30. The model is two sets for each side: the removals that it has heard of, and which of them a restore has seen.
func TestAnAccountIsLiveOnlyIfRestoresHaveSeenAllItsRemovals(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 30))
		first := entry{Key: "ann", Name: "ann", State: active}
		sides, undone := [2]entry{first, first}, [2]map[int]bool{{}, {}}
		var copies []entry
		var story []string
		hear := func(side int) {
			sides[side] = sides[side].merged(sides[1-side])
			for removal, seen := range undone[1-side] {
				undone[side][removal] = undone[side][removal] || seen
			}
		}
		for step := range 10 {
			side := random.IntN(2)
			e, did := &sides[side], []string{"remove", "restore", "rename", "passwd", "hear"}[random.IntN(5)]
			switch {
			case did == "hear":
				hear(side)
			case e.gone() != (did == "restore"):
				continue
			case did == "remove":
				*e, undone[side][step] = e.becomes(removed), false
			case did == "restore":
				*e = e.becomes(active)
				for removal := range maps.Clone(undone[side]) {
					undone[side][removal] = true
				}
			case did == "rename":
				*e = e.renamedTo(fmt.Sprint("ann", step))
			default:
				*e = e.becomes(active)
			}
			copies, story = append(copies, *e), append(story, fmt.Sprintf("%c:%s", 'a'+side, did))
		}
		hear(0)
		hear(1)
		for _, seen := range undone[0] {
			if !seen && !sides[0].gone() {
				t.Fatalf("after %v a removal is undone that no restore has seen", story)
			}
		}
		if sides[0].shared() != sides[1].shared() {
			t.Fatalf("after %v the sides have\n%+v\n%+v", story, sides[0], sides[1])
		}
		restored := sides[0].becomes(active)
		for _, old := range copies {
			if restored.merged(old).gone() {
				t.Fatalf("after %v and a restore, an old copy removes the account", story)
			}
		}
	}
}

// forgetUndoing has a side's answers lack what 1.0.0 doesn't record.
func forgetUndoing(asker *Roster) {
	ask := asker.ask
	asker.ask = func(ctx context.Context, q question) (answer, error) {
		a, err := ask(ctx, q)
		for key, e := range a.History {
			e.undoing = undoing{}
			a.History[key] = e
		}
		return a, err
	}
}

func TestARestoreOnAPeerThatRecordsNoneUndoesARemoval(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	forgetUndoing(sides[0])
	tell(t, sides, "a:remove b:hear b:restore b:regenerate b:rename a:hear a:rename")
	if !served(sides[0], "annee") {
		t.Errorf("it has removed %+v", sides[0].Removed())
	}
}

// Bug Q30, the second harm.
func TestADatabaseMakesNoSecondMailboxForAPersonWhoseRemovalHasNotCrossed(t *testing.T) {
	t.Parallel()
	row := auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first", FromDatabase: true, ID: auth.HashID("1")}
	sides := twoRosters(t, row.Line())
	meet(t, sides, 0)
	tell(t, sides, "a:remove b:rename")
	row.Name = "anne"
	if got := list(t, sides[0], row); got.Name != "" {
		t.Fatalf("the side that removed her has %q", got.Line())
	}
	meet(t, sides, 0)
	tell(t, sides, "a:restore")
	meet(t, sides, 0)
	for side, r := range sides {
		if got := list(t, r, row); got.Key() != "ann" || !served(r, "anne") {
			t.Errorf("side %d has %q", side, got.Line())
		}
	}
}

// Bug Q30, the third harm.
func TestANamesNewOwnerReachesTheSideWhoseRenameGivesWay(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"ann", "anne"} {
		for first := range 2 {
			sides := twoRosters(t, "ann:{PLAIN}first\n")
			meet(t, sides, 0)
			tell(t, sides, "a:remove b:rename")
			must.Succeed(t, sides[0].files.Add(auth.Record{Account: auth.Account{Name: name}, Password: "{PLAIN}new"}, "new"))
			meet(t, sides, first)
			for side, r := range sides {
				got, _ := r.Current(name)
				if got.Password != "{PLAIN}new" || got.Key() == "ann" || len(r.Names()) != 1 || len(r.Troubles()) != 0 {
					t.Errorf("%s: side %d has %q among %v, and the troubles %v", name, side, got.Line(), r.Names(), r.Troubles())
				}
			}
		}
	}
}

func TestASideThatIsApartUndoesNoRemovalButItsOwn(t *testing.T) {
	t.Parallel()
	for story, want := range map[string]error{
		"a:remove":                 nil,
		"b:remove a:hear":          Restoring,
		"b:remove a:remove a:hear": Restoring,
		"a:remove b:rename a:hear": Restoring,
	} {
		sides := twoRosters(t, "ann:{PLAIN}first\n")
		tell(t, sides, story)
		_, err := apart(sides[0]).Restore(sides[0].review().removed[0])
		if err != want {
			t.Errorf("after %s a restore gives %v, want %v", story, err, want)
		}
	}
}
