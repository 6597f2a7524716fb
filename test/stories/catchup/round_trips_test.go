package catchup_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/accounts/lastlogin"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// On the fake clock work takes no time. So a catch-up over a long link lasts as many round trips as it makes in a row.
const longTrip = 100 * time.Millisecond

// crowd is a pair with so many accounts.
type crowd struct {
	*rig.Rig
	accounts int
}

func (c crowd) each(do func(account string)) {
	var all sync.WaitGroup
	for i := range c.accounts {
		all.Go(func() { do(fmt.Sprint("user", i)) })
	}
	all.Wait()
}

// work leaves each account with one more message, and one more that is deleted.
func (c crowd) work(side int, name string) {
	c.each(func(account string) {
		if err := c.Send(side, account, name+" kept "+account, 20); err != nil {
			c.T.Error(err)
		}
		c.SendAndDelete(side, account, name+" deleted "+account, 1, 20)
	})
}

func (c crowd) awaitSafe() {
	c.Await("the pair to be safe", func() bool { return c.Sides[a].Status().Safe && c.Sides[b].Status().Safe })
}

// tripsUntil counts from now.
func (c crowd) tripsUntil(over func()) int {
	began := time.Now()
	over()
	return int(time.Since(began) / longTrip)
}

// expectAlone cuts the link, and reads what a side has of each account.
func (c crowd) expectAlone(side, kept, deleted int) {
	c.Part()
	c.each(func(account string) {
		view, err := c.Look(side, account)
		all, _, binErr := c.Sides[side].Bins().Kept(c.T.Context(), account, 0, 100)
		readable := 0
		for _, m := range all {
			if m.Size > 0 {
				readable++
			}
		}
		if err != nil || binErr != nil || len(view.Listed) != kept || len(all) != deleted || readable != deleted {
			c.T.Errorf("side %d has %d messages of %s and %d deleted ones, of which it can read %d; want %d and %d (%v, %v)",
				side, len(view.Listed), account, len(all), readable, kept, deleted, err, binErr)
		}
	})
}

// catchUp counts until the pair is safe, and cuts the link at that moment.
func (c crowd) catchUp(kept, deleted int) (trips int) {
	c.Wire.SetRoundTrip(longTrip)
	c.Rejoin()
	trips = c.tripsUntil(c.awaitSafe)
	c.expectAlone(b, kept, deleted)
	c.expectAlone(a, kept, deleted)
	return trips
}

var catchUps = map[string]func(crowd) (trips int){
	"after a working day": func(c crowd) int {
		c.Pair()
		c.Part()
		c.work(a, "day")
		return c.catchUp(1, 1)
	},
	"after a split brain": func(c crowd) int {
		c.Pair()
		c.Part()
		c.work(a, "on a")
		c.work(b, "on b")
		return c.catchUp(2, 2)
	},
	"in a rebuild": func(c crowd) int {
		c.Pair()
		c.work(a, "old")
		c.awaitSafe()
		c.Part()
		c.Restart(b, vfs.NewCrashableMem())
		return c.catchUp(1, 1)
	},
	"under legal holds": func(c crowd) int {
		c.Pair()
		c.Part()
		c.each(func(account string) { c.SetHold(account, true) })
		c.work(a, "held")
		return c.catchUp(1, 1)
	},
	"from a lost disk's stand-in": func(c crowd) int {
		c.Tweak = func(o *node.Options) {
			o.Keys, o.StandIns.FolderBudget = func() []string { return []string{"key"} }, 64<<20
		}
		c.Pair()
		c.Part()
		c.work(b, "lodged")
		c.Sides[b].Dead.Store(true)
		left := c.Image(b, 0)
		c.Must(left.RemoveAll("/data"))
		c.Restart(b, left)
		return c.catchUp(1, 1)
	},
	"from a replaced machine": func(c crowd) int {
		c.Pair()
		c.Part()
		c.work(b, "stranded")
		old := c.Image(b, 100)
		c.Restart(b, vfs.NewCrashableMem())
		c.Rejoin()
		c.awaitSafe()
		c.Wire.SetRoundTrip(longTrip)
		c.Restart(b, old)
		trips := c.tripsUntil(func() {
			c.Await("its mail", func() bool { return c.Sides[a].Status().Deleted.Messages == int64(c.accounts) })
		})
		c.expectAlone(a, 1, 1)
		return trips
	},
	"from a spare": func(c crowd) int {
		rig.Stock(c.Rig)
		snapshot := c.Image(b, 100)
		c.Must(c.Send(b, "other", "after the snapshot", 20))
		c.Wire.Cut()
		c.Restart(b, snapshot)
		c.each(func(account string) { c.Must(c.Send(b, account, "on the spare "+account, 20)) })
		c.Must(c.Read(b, "user0"))
		c.Wire.SetRoundTrip(longTrip)
		c.Wire.Repair()
		c.Admit(a)
		trips := c.tripsUntil(func() {
			c.Await("its hand-over", func() bool { return c.Sides[b].Disk().Service == protocol.Admitted || c.Sides[b].Status().Linked })
		})
		c.AwaitLink()
		c.awaitSafe()
		c.expectAlone(a, 1, 0)
		return trips
	},
	"of last logins": func(c crowd) int {
		const loginsPerAccount = 50 // as they cost so little
		c.Wire.SetRoundTrip(longTrip)
		c.Pair()
		old, fresh := lastlogin.Open("", slog.Default()), lastlogin.Open(filepath.Join(c.T.TempDir(), "logins"), slog.Default())
		for i := range c.accounts * loginsPerAccount {
			old.Put(fmt.Sprint(i), lastlogin.Times{1})
		}
		old.Connect(c.Sides[a].Replica)
		keepHearing := fresh.Connect(c.Sides[b].Replica)
		ctx, stop := context.WithCancel(c.T.Context())
		defer stop()
		go keepHearing(ctx)
		trips := c.tripsUntil(func() { c.Await("the logins", func() bool { return !fresh.Unfilled() }) })
		if got := fresh.Get(fmt.Sprint(c.accounts*loginsPerAccount - 1)); got != (lastlogin.Times{1}) {
			c.T.Errorf("the last account has the logins %v", got)
		}
		return trips
	},
}

func TestRoundTripsInARowDoNotGrowWithTheAccounts(t *testing.T) {
	rig.Long(t)
	// The link's window starts small and doubles, so more bytes take a few more. One for every ten accounts would be 40.
	const few, many, leeway = 4, 404, 20
	for name, catchUp := range catchUps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trips := map[int]int{}
			for _, accounts := range []int{few, many} {
				rig.Story(t, func(r *rig.Rig) { trips[accounts] = catchUp(crowd{r, accounts}) })
			}
			t.Logf("round trips, by accounts: %v", trips)
			if trips[many] > trips[few]+leeway {
				t.Errorf("%d accounts take %d round trips, and %d take %d", few, trips[few], many, trips[many])
			}
		})
	}
}
