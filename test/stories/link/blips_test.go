package link_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

var blipSeeds = flag.Uint64("blip-seeds", 2, "how many seeds TestUsersWhoChangeSidesInBlipsSeeOneServer plays")

// Stalls and resets that leave nobody alone, under users who mostly keep to one side, and so are served solo.
func TestUsersWhoChangeSidesInBlipsSeeOneServer(t *testing.T) {
	rig.Long(t)
	for seed := range *blipSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				r.Wire.SetRoundTrip(roundTrip)
				end := time.Now().Add(30 * time.Second)
				var users sync.WaitGroup
				for i := range uint64(6) {
					u := &roamer{r: r, dice: rand.New(rand.NewPCG(seed, i)), account: fmt.Sprint("roamer", i), excused: map[string]excuse{}}
					users.Go(func() { u.roam(end) })
				}
				for dice := rand.New(rand.NewPCG(seed, 100)); time.Now().Before(end); {
					time.Sleep(time.Second + upTo(dice, 3*time.Second))
					blip(r, dice)
				}
				users.Wait()
				r.ConvergeWithin(0)
			})
		})
	}
}

func upTo(dice *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(most)))
}

func blip(r *rig.Rig, dice *rand.Rand) {
	length, held := upTo(dice, 1200*time.Millisecond), dice.IntN(4)
	for side := range r.Sides {
		if held&(1<<side) != 0 {
			r.Wire.HoldUp(side, length)
		}
	}
	if held == 0 || dice.IntN(3) == 0 { // what was held up is lost
		time.Sleep(length / 2)
		r.Wire.Cut()
		length /= 4
	}
	time.Sleep(length)
	r.Wire.Repair()
}

// excuse is where new mail may be missing, and until when.
type excuse struct {
	side  int
	until time.Time
}

// roamer is an account's only user, who does one thing at a time.
type roamer struct {
	r       *rig.Rig
	dice    *rand.Rand
	account string
	side    int
	seen    []rig.Shown // as the last look or change has left it
	excused map[string]excuse
}

func (u *roamer) roam(end time.Time) {
	for i := 0; time.Now().Before(end); i++ {
		time.Sleep(upTo(u.dice, 300*time.Millisecond))
		switch n := u.dice.IntN(30); {
		case n == 0:
			u.side = 1 - u.side
		case n < 10:
			side, name := u.dice.IntN(2), fmt.Sprint("m", i, ".")
			u.r.Promptly("a delivery", func() error { return u.r.Send(side, u.account, name, 10) })
			u.excused[name] = excuse{1 - side, time.Now().Add(2 * time.Second)}
		case n < 20 && len(u.seen) > 0:
			u.change(u.dice.IntN(len(u.seen)), n < 14)
		default:
			u.r.Promptly("a look", u.look)
		}
	}
}

func (u *roamer) change(i int, deletes bool) {
	name, flag := rig.NameOf(u.seen[i].Text), mailbox.Flagged
	if u.seen[i].Flags = []string{flag}; deletes {
		flag, u.seen = mailbox.Deleted, slices.Delete(u.seen, i, i+1)
	}
	u.r.Promptly("a change", func() error { return u.r.Mark(u.side, u.account, name, flag) })
}

func (u *roamer) look() error {
	began := time.Now()
	v, err := u.r.Look(u.side, u.account)
	if err != nil {
		return err
	}
	for _, was := range u.seen {
		same := func(m rig.Shown) bool {
			return m.UID == was.UID && m.Text == was.Text && slices.Equal(m.Flags, was.Flags)
		}
		if !slices.ContainsFunc(v.Listed, same) {
			return fmt.Errorf("side %d doesn't show UID %d of %s as it was", u.side, was.UID, u.account)
		}
	}
	for _, m := range v.Listed {
		name := rig.NameOf(m.Text)
		if _, isNew := u.excused[name]; !isNew && !slices.ContainsFunc(u.seen, func(was rig.Shown) bool { return was.UID == m.UID }) {
			return fmt.Errorf("side %d shows %s of %s, which was deleted", u.side, name, u.account)
		}
		delete(u.excused, name)
	}
	u.seen = slices.Clone(v.Listed)
	for name, e := range u.excused {
		if e.side != u.side || began.After(e.until) {
			return fmt.Errorf("side %d lacks %s of %s", u.side, name, u.account)
		}
	}
	return nil
}
