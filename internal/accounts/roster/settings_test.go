package roster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug B16.
func TestASideIsUnsureOfALineThatItsPeerHasOtherwise(t *testing.T) {
	t.Parallel()
	const bob = "bob:{PLAIN}b\n"
	sides := twoRosters(t, bob+"ann:{PLAIN}a::::::userdb_quota_rule=*:storage=1K\n")
	for side, sure := range []bool{false, true} {
		must.Succeed(t, os.WriteFile(sides[side].files.Accounts, []byte(bob+"ann:{PLAIN}a::::::userdb_quota_rule=*:storage=10M\n"), 0o600))
		must.Succeed(t, sides[1].compare(t.Context()))
		if ann, bob := sides[1].SureOf("ann"), sides[1].SureOf("bob"); ann != sure || !bob {
			t.Errorf("with %d files changed, it is sure of ann: %v, and of bob: %v", side+1, ann, bob)
		}
	}
}

// Bug Q15.
func TestTheLastSettingsStandInWhateverOrderTheSidesHear(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		random, sides := rand.New(rand.NewPCG(seed, 15)), twoRosters(t, "help:{PLAIN}first\nbob:{PLAIN}b\n")
		must.Get(sides[0].files.Set([]string{"help"}, auth.Settings{Add: []string{"bob"}}, false))(t)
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
				var set []auth.Record
				if set, err = r.files.Set([]string{name}, change, false); err == nil {
					did, want = fmt.Sprint("set ", step+1), set[0]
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

// Bug Q15.
func TestARestoreLetsInNoMemberWhoWasShutOutWhileItsSideWasAway(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "help:{PLAIN}first::::::members=ann,bob\nann:{PLAIN}a\nbob:{PLAIN}b\n")
	a, b := sides[0].files, sides[1].files
	_, err := a.Set([]string{"help"}, auth.Settings{Remove: []string{"bob"}}, false)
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

// Bug Q18.
func TestASideHearsOfAnAliasThatCameAndWentWhileItWasAway(t *testing.T) {
	t.Parallel()
	ann := auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first", FromDatabase: true}
	sides := twoRosters(t, ann.Line())
	for _, aliases := range [][]auth.Alias{{{Name: "sales", Lost: 1e9}}, nil} { // and then its 7 days are over
		ann.Aliases = aliases
		must.Succeed(t, os.WriteFile(sides[0].files.Accounts, []byte(ann.Line()), 0o600))
		meet(t, sides, 0)
		if away := sides[1]; away.review().inDoubt("sales") != (aliases != nil) || len(away.Troubles()) != 0 {
			t.Errorf("its peer has %q, and it has it in doubt: %v; the troubles are %v", ann.Line(), away.review().inDoubt("sales"), away.Troubles())
		}
	}
}

// Bug Q18.
func TestASideHearsOfALineThatCameAndWentWhileItWasAway(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "")
	stayed, away := sides[0], sides[1]
	for _, lines := range []string{"bob:{PLAIN}b::::::aliases=sales\n", ""} {
		must.Succeed(t, os.WriteFile(stayed.files.Accounts, []byte(lines), 0o600))
		stayed.review()
	}
	for _, want := range []bool{true, false} {
		meet(t, sides, 0)
		for side, r := range sides {
			if v := r.review(); v.inDoubt("bob") != want || v.inDoubt("sales") != want || (len(r.Troubles()) == 1) != want || v.digests != stayed.review().digests {
				t.Errorf("side %d has the doubts %v and %v, and the troubles %v; want any: %v", side, v.doubts, v.lostAliases, r.Troubles(), want)
			}
		}
		if want {
			must.Succeed(t, away.files.Remove("bob"))
		}
	}
}

// Bug Q18.
func TestASideHearsOfAnAliasThatAMissingLineGotWhileItWasAway(t *testing.T) {
	t.Parallel()
	const line = "bob:{PLAIN}b\n"
	for _, awayHas := range []string{line, ""} {
		sides := twoRosters(t, line)
		meet(t, sides, 0)
		stayed, away := sides[0], sides[1]
		for _, lines := range []string{"bob:{PLAIN}b::::::aliases=sales\n", ""} {
			must.Succeed(t, os.WriteFile(stayed.files.Accounts, []byte(lines), 0o600))
			stayed.review()
		}
		must.Succeed(t, os.WriteFile(away.files.Accounts, []byte(awayHas), 0o600))
		if meet(t, sides, 0); !away.review().inDoubt("sales") || (len(away.Troubles()) == 0) != (awayHas == line) {
			t.Errorf("with the lines %q it has the alias in doubt: %v, and the troubles %v", awayHas, away.review().inDoubt("sales"), away.Troubles())
		}
		for _, r := range sides {
			must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(line), 0o600))
		}
		if meet(t, sides, 0); away.review().inDoubt("sales") || stayed.review().inDoubt("sales") {
			t.Error("the alias is in doubt though the line is back without it")
		}
	}
}

// Bug AC6. Bug KN1.
func TestEachLimitAndEachMemberMergesByItself(t *testing.T) {
	t.Parallel()
	people := []string{"ann", "b=ob", "cy"}
	for seed := range uint64(60) {
		random, sides := rand.New(rand.NewPCG(seed, 6)), twoRosters(t, "help:*::::::members=ann,cy\nann:*\nb=ob:*\ncy:*\n")
		meet(t, sides, 0)
		in, want := map[string]bool{"ann": true, "cy": true}, auth.Account{Name: "help"}
		for step := range int64(8) {
			r, who := sides[random.IntN(2)], people[random.IntN(len(people))]
			help, _ := r.review().contents.Find("help")
			var change auth.Settings
			switch kind := random.IntN(5); {
			case kind == 0:
				must.Succeed(t, r.compare(t.Context()))
				continue
			case kind == 1:
				want.Quota, change.Quota = step+1, new(step+1)
			case kind == 2:
				want.MessageQuota, change.MessageQuota = step+1, new(step+1)
			case slices.Contains(help.Members, who):
				in[who], change.Remove = false, []string{who}
			default:
				in[who], change.Add = true, []string{who}
			}
			must.Get(r.files.Set([]string{"help"}, change, false))(t)
		}
		meet(t, sides, random.IntN(2))
		for side, r := range sides {
			got := must.Get(r.Current("help"))(t)
			wrong := slices.ContainsFunc(people, func(who string) bool { return slices.Contains(got.Members, who) != in[who] })
			if wrong || got.Account != want || len(r.Troubles()) > 0 {
				t.Errorf("seed %d: side %c has %q, want %+v and %v; %v", seed, 'a'+side, got.Line(), want, in, r.Troubles())
			}
		}
	}
}

// Bug G42.
func TestUnlockingADomainLiftsOnlyTheDomainsLock(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{true, false} {
		sides := twoRosters(t, "stolen:*\nwritten:*::::::lock\nother:*\n")
		all := []string{"stolen", "written", "other"}
		then := func(side int, names []string, changes auth.RuleChanges, locked ...string) {
			t.Helper()
			must.Get(sides[side].files.Set(names, auth.Settings{Rules: changes}, false))(t)
			meet(t, sides, side)
			for _, r := range sides {
				for _, name := range all {
					if got := must.Get(r.Current(name))(t); got.Rules.Lock != slices.Contains(locked, name) {
						t.Errorf("heard %v: got %q, want only %v locked", heard, got.Line(), locked)
					}
				}
			}
		}
		must.Get(sides[0].files.Set(all[:1], auth.Settings{Rules: auth.ChangeLock(true)}, false))(t)
		if heard {
			meet(t, sides, 0)
		}
		then(1, all, auth.ChangeDomainLock(true), all...)
		then(1, all, auth.ChangeDomainLock(false), "stolen", "written")
		then(1, all[:1], auth.ChangeLock(false), "written")
	}
}

// Bug CN15.
func TestADomainsCommandRevivesNoLockThatWasLifted(t *testing.T) {
	lifted := rulings("").after(auth.ChangeLock(true)).after(auth.RuleChanges{auth.LockPart: ""})
	if _, news := lifted.merged(lifted.after(auth.ChangeDomainLock(false))); news[auth.LockPart] != "" {
		t.Errorf("the peer hears %v", news)
	}
}
