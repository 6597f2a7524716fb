package roster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugQ15TheLastSettingsStandInWhateverOrderTheSidesHear(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		random, sides := rand.New(rand.NewPCG(seed, 15)), twoRosters(t, "help:{PLAIN}first\nbob:{PLAIN}b\n")
		must.Get(sides[0].files.Set("help", auth.Settings{Add: []string{"bob"}}, false))(t)
		meet(t, sides, 0)
		var story []string
		want := must.Get(sides[0].Current("help"))(t)
		restore := func(f Files) (err error) {
			for _, r := range must.Get(f.Removed())(t) {
				_, err = f.Restore(r)
			}
			return err
		}
		for step := range 7 {
			side := random.IntN(2)
			r := sides[side]
			r.review()
			var did string
			var err error
			switch name := r.NameNow("help"); random.IntN(8) {
			case 0, 1:
				change := auth.Settings{Quota: new(int64(step+1) << 20)}
				if record, _ := r.Current(name); len(record.Members) > 0 {
					change.Remove = []string{"bob"}
				}
				var set auth.Record
				if set, err = r.files.Set(name, change, false); err == nil {
					did, want = fmt.Sprint("set ", step+1), set
				}
			case 2:
				did, err = "rename", r.files.Rename(name, fmt.Sprint("help", step))
			case 3, 4:
				did, err = "remove", r.files.Remove(name)
			case 5:
				did, err = "restore", restore(r.files)
			default:
				did, err = "hear", r.compare(t.Context())
			}
			if err == nil {
				story = append(story, fmt.Sprintf("%c: %s,", 'a'+side, did))
			}
		}
		meet(t, sides, random.IntN(2))
		must.Succeed(t, restore(sides[random.IntN(2)].files))
		meet(t, sides, 0)
		for side, r := range sides {
			got, err := r.Current(r.NameNow("help"))
			if troubles := r.Troubles(); err != nil || got.Quota != want.Quota || len(got.Members) != len(want.Members) || len(troubles) > 0 {
				t.Errorf("seed %d: after %v side %c has %q (%v), want %q; %v", seed, story, 'a'+side, got.Line(), err, want.Line(), troubles)
			}
		}
	}
}

func TestBugQ15ARestoreLetsInNoMemberWhoWasShutOutWhileItsSideWasAway(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "help:{PLAIN}first::::::members=ann,bob\nann:{PLAIN}a\nbob:{PLAIN}b\n")
	a, b := sides[0].files, sides[1].files
	_, err := a.Set("help", auth.Settings{Remove: []string{"bob"}}, false)
	must.Succeed(t, errors.Join(err, a.Remove("help")))
	meet(t, sides, 0)
	must.Get(b.Restore(must.Get(b.Removed())(t)[0]))(t)
	meet(t, sides, 0)
	for side, r := range sides {
		if got, err := r.Current("help"); err != nil || fmt.Sprint(got.Members) != "[ann]" {
			t.Errorf("side %d has %q (%v)", side, got.Line(), err)
		}
	}
}
