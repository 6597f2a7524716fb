package roster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// twoRosters have no server. A side hears its peer only when the test has it compare.
func twoRosters(t *testing.T, lines string) (sides [2]*Roster) {
	for i := range sides {
		path := filepath.Join(t.TempDir(), "passwd")
		must.Succeed(t, os.WriteFile(path, []byte(lines), 0o600))
		r := must.Get(Open(Files{Accounts: path, Memory: path + ".witness"}, slog.New(slog.DiscardHandler)))(t)
		r.link = Link{Changed: func() {}, PeerGone: func() bool { return false }}
		r.ask = func(ctx context.Context, q question) (a answer, _ error) {
			theirs, err := sides[1-i].answer(ctx, q)
			return a, errors.Join(err, json.Unmarshal(must.Get(json.Marshal(theirs))(t), &a))
		}
		sides[i] = r
	}
	return sides
}

// apart returns a side's files as a command has them when the peer doesn't answer.
func apart(r *Roster) Files {
	f := r.files
	f.Apart = true
	return f
}

// Bug K13.
func TestTheLastPasswordStandsInWhateverOrderTheSidesHear(t *testing.T) {
	t.Parallel()
	for seed := range uint64(250) {
		random, sides := rand.New(rand.NewPCG(seed, 0)), twoRosters(t, "ann:{PLAIN}first\n")
		var story []string
		want, renames := "{PLAIN}first", 0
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
			switch name := r.NameNow("ann"); random.IntN(7) {
			case 0, 1:
				did = fmt.Sprint("{PLAIN}p", step)
				if err = r.files.SetPassword(name, did); err == nil {
					want = did
				}
			case 2:
				renames++
				did, err = "rename", r.files.Rename(name, fmt.Sprint("ann", renames))
			case 3:
				did, err = "remove", r.files.Remove(name)
			case 4:
				did, err = "restore", restore(r.files)
			default:
				did, err = "hear", r.compare(t.Context())
			}
			if err == nil {
				story = append(story, fmt.Sprintf("%c: %s,", 'a'+side, did))
			}
		}
		meet := func() {
			for i := range 4 {
				must.Succeed(t, sides[i%2].compare(t.Context()))
			}
		}
		meet()
		must.Succeed(t, restore(sides[random.IntN(2)].files))
		meet()
		for side, r := range sides {
			lines := 0
			for range r.review().contents.All() {
				lines++
			}
			got, err := r.Current(r.NameNow("ann"))
			if troubles := r.Troubles(); err != nil || got.Password != want || lines != 1 || len(troubles) > 0 {
				t.Errorf("seed %d: after %v side %c has %d lines, and %q (%v), want %s; %v", seed, story, 'a'+side, lines, got.Line(), err, want, troubles)
			}
		}
	}
}

// Bug K13.
func TestASideThatIsHalfWayThroughARenameStillPassesItsPasswordOn(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	a, b := sides[0], sides[1]
	must.Succeed(t, errors.Join(a.files.Rename("ann", "anne"), b.files.SetPassword("ann", "{PLAIN}new")))
	must.Succeed(t, os.WriteFile(b.files.Accounts, []byte("anne:{PLAIN}new::::::key=ann\n"), 0o600)) // the lines are saved before the history
	must.Succeed(t, errors.Join(a.compare(t.Context()), b.compare(t.Context()), a.compare(t.Context())))
	a.review()
	if got, err := a.Current("anne"); got.Password != "{PLAIN}new" {
		t.Errorf("side a has %q (%v)", got.Line(), err)
	}
}

// Bug K13.
func TestALoginAtTheStartWaitsForASlowFirstRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		sides := twoRosters(t, "ann:{PLAIN}old\n")
		must.Succeed(t, sides[1].files.SetPassword("ann", "{PLAIN}new"))
		r, ask := sides[0], sides[0].ask
		r.started, r.status = make(chan struct{}), func() replica.Status { return replica.Status{Linked: true, Links: 1} }
		r.contact = func() replica.Contact { return replica.Contact{Linked: true, Leased: true, Links: 1} }
		r.ask = func(ctx context.Context, q question) (answer, error) {
			time.Sleep(patience * 6 / 10) // a round that finds news asks twice
			return ask(ctx, q)
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { r.Run(ctx) })
		defer running.Wait()
		defer stop()
		if got := must.Get(r.ForLogins().Find("ann"))(t).Password; got != "{PLAIN}new" {
			t.Errorf("the login goes by %s", got)
		}
	})
}

// Bug Q11.
func TestAMachineThatIsReinstatedHasItsAccountBack(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		sides := twoRosters(t, "ann:{PLAIN}first\n")
		pair, reinstated := sides[0], sides[1]
		must.Succeed(t, errors.Join(reinstated.files.Remove("ann"), reinstated.files.Add(auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}next"}, "next")))
		pair.reviewWith(&news{history: history{"ann*1": displacedOwner("ann*1")}})
		for round := range 4 {
			must.Succeed(t, sides[(first+round)%2].compare(t.Context()))
		}
		for side, r := range sides {
			if record, err := r.Current("ann"); err != nil || record.Key() != "ann*1" || len(r.Removed()) != 1 || len(r.Troubles()) != 0 {
				t.Errorf("side %d has %v (%v), with %v removed and the troubles %v", side, record, err, r.Removed(), r.Troubles())
			}
		}
	}
}

// Bug Q12.
func TestANewMachineFollowsTheSecondRenameOfAnAccount(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	old, fresh := sides[0], sides[1]
	must.Succeed(t, old.files.Rename("ann", "anne"))
	must.Succeed(t, os.WriteFile(fresh.files.Accounts, must.Get(os.ReadFile(old.files.Accounts))(t), 0o600))
	must.Succeed(t, errors.Join(old.files.SetPassword("anne", "{PLAIN}next"), old.files.Rename("anne", "anna"), fresh.compare(t.Context())))
	if record, err := fresh.Current("anna"); err != nil || record.Password != "{PLAIN}next" || len(fresh.Troubles()) != 0 {
		t.Errorf("it has %v (%v), and the troubles %v", record, err, fresh.Troubles())
	}
}

// Bug Q13.
func TestANewMachineTakesARenamedAccountsNewPassword(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	old, fresh := sides[0], sides[1]
	must.Succeed(t, old.files.Rename("ann", "anne"))
	must.Succeed(t, os.WriteFile(fresh.files.Accounts, must.Get(os.ReadFile(old.files.Accounts))(t), 0o600))
	must.Succeed(t, errors.Join(old.files.SetPassword("anne", "{PLAIN}next"), fresh.compare(t.Context())))
	if record, err := fresh.Current("anne"); err != nil || record.Password != "{PLAIN}next" || len(fresh.Troubles()) != 0 {
		t.Errorf("it has %v (%v), and the troubles %v", record, err, fresh.Troubles())
	}
}

// Bug RW2.
func TestANewSideMeetsNobodyWhileACommandEmptiesIt(t *testing.T) {
	t.Parallel()
	r := twoRosters(t, "ann:{PLAIN}first\n")[0]
	r.WhileEmptying(func() {
		if err := r.MayMeet(t.Context(), nil); err != errEmptying {
			t.Errorf("meanwhile it says %v", err)
		}
	})
	must.Succeed(t, r.MayMeet(t.Context(), nil))
}
