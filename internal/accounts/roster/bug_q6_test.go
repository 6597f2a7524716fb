package roster

import (
	"errors"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Each side pulls for itself, so the erasing side may have merged the other's entry before that one reads the erasure.
func TestBugQ6AnOverruledCommandIsMarkedThoughTheErasingSideHeardFirst(t *testing.T) {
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

func TestBugQ6ARestoreIsMarkedThoughBothSidesHaveRemovedTheAccountSince(t *testing.T) {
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

func TestBugQ6TheSameRenameAndRemovalOnBothSidesNeedNoErase(t *testing.T) {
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
