package mail_test

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/ops/manage"
)

// calendarDay is short, as the servers have to run for days to count them.
const calendarDay = 20 * time.Second

// calendar tells stories on the same two disks, each by a clock of its own.
type calendar struct {
	t       *testing.T
	account string
	disks   [2]*vfs.MemFS
}

func (c *calendar) on(day time.Duration, tell func(*rig.Rig)) {
	rig.Story(c.t, func(r *rig.Rig) {
		time.Sleep(day * calendarDay)
		for side, disk := range c.disks {
			if disk != nil {
				r.Sides[side] = &rig.Server{FS: disk}
			}
			c.disks[side] = r.Sides[side].FS
		}
		tell(r)
	})
}

// do runs a client's commands on side a.
func (c *calendar) do(r *rig.Rig, commands func(context.Context, backend.Account) error) {
	h := r.Sides[a].Open(c.account)
	defer h.Close()
	r.Must(commands(r.T.Context(), h))
}

// file moves the inbox's one message.
func (c *calendar) file(r *rig.Rig, folder string) {
	v, err := r.Look(a, c.account)
	r.Must(err)
	c.do(r, func(ctx context.Context, h backend.Account) error {
		_, err := h.Move(ctx, v.Ref, []mailbox.UID{v.Listed[0].UID}, folder)
		return err
	})
}

// expect runs the pair from the first of some days to the last. On each it starts both sides anew, runs autoexpunge,
// by which Trash and its children keep mail for 30 days, and counts what a folder has left.
func (c *calendar) expect(folder string, left map[time.Duration]int) {
	days := slices.Sorted(maps.Keys(left))
	c.on(days[0], func(r *rig.Rig) {
		began := time.Now()
		r.Pair()
		for _, day := range days {
			if time.Sleep((day-days[0])*calendarDay - time.Since(began)); day != days[0] {
				r.RestartBoth()
			}
			var both []*manage.Expirer
			for _, s := range r.Sides {
				server := manage.Server{Node: s.Node, Accounts: auth.New(rig.Anybody{}), Names: func() []string { return []string{c.account} }}
				both = append(both, manage.NewExpirer(server, manage.Ages{"Trash*": 30 * calendarDay}, slog.New(slog.DiscardHandler)))
			}
			ctx, stop := context.WithCancel(r.T.Context())
			var expirers sync.WaitGroup
			for _, e := range both {
				expirers.Go(func() { e.Run(ctx) })
			}
			time.Sleep(10 * time.Second)
			stop()
			expirers.Wait()
			_, messages, err := rig.ReadFolder(r.T.Context(), r.Sides[b].Node, c.account, folder)
			if r.Must(err); len(messages) != left[day] {
				r.T.Errorf("on day %d, %s has %d messages, want %d", day, folder, len(messages), left[day])
			}
		}
	})
}

// runUntilDay100 ends with a delivery. The pair sees day 60 pass: time that it had not seen would count
// towards no age, and so keep the mail of a clock that falls back to that day even if nobody doubted the clock.
func (c *calendar) runUntilDay100() {
	c.on(50, func(r *rig.Rig) {
		r.Pair()
		time.Sleep(50 * calendarDay)
		r.Must(r.Send(a, c.account, "the contract", 100))
		r.Settle()
	})
}

// Bug M1.
func TestMailThatAWrongClockDatedStaysForOneWholeAge(t *testing.T) {
	rig.Long(t)
	for name, story := range map[string]struct {
		day     time.Duration // by the clocks that are up when it goes to Trash, on day 140
		both    bool
		account string
	}{
		"the clocks are right":      {140, true, rig.AccountAt(a)},
		"home is behind":            {60, false, rig.AccountAt(a)},
		"the other side is behind":  {60, false, rig.AccountAt(b)},
		"a clock stood still":       {101, false, rig.AccountAt(b)},
		"both are behind, together": {60, true, rig.AccountAt(a)},
	} {
		t.Run(name, func(t *testing.T) {
			c := &calendar{t: t, account: story.account}
			c.runUntilDay100()
			c.on(story.day, func(r *rig.Rig) {
				if story.both {
					r.Pair()
				} else {
					r.Start(a)
				}
				c.file(r, "Trash")
			})
			c.expect("Trash", map[time.Duration]int{140: 1, 169: 1, 171: 0})
		})
	}
}

// Bug M1.
func TestMailThatAReplacedMachineDatedWronglyStaysForOneWholeAge(t *testing.T) {
	rig.Long(t)
	c := &calendar{t: t, account: rig.AccountAt(a)}
	c.runUntilDay100()
	old, successor := c.disks[b], vfs.NewCrashableMem()
	c.disks[b] = successor
	c.on(100, func(r *rig.Rig) { // with no outage, so that only the old machine's doubt can keep the mail
		r.Pair()
		time.Sleep(40 * calendarDay)
		r.Must(r.Sides[a].CompareClocks(r.T.Context()))
	})
	c.disks[b] = old
	c.on(60, func(r *rig.Rig) { // on day 140
		r.Start(b)
		v, err := r.Look(b, c.account)
		r.Must(err)
		h := r.Sides[b].Open(c.account)
		defer h.Close()
		_, err = h.Move(r.T.Context(), v.Ref, []mailbox.UID{v.Listed[0].UID}, "Trash")
		r.Must(err)
	})
	c.disks[b] = successor
	c.on(140, func(r *rig.Rig) {
		r.Pair()
		r.Restart(b, old)
		r.Await("the hand-over", func() bool { return r.Sides[b].Replaced() && r.Sides[b].Status().Backlog.Changes == 0 })
	})
	c.expect("Trash", map[time.Duration]int{141: 1, 172: 0})
}

// Bug M1. All that the servers can see is the same as after an outage of 40 days, so an outage doesn't count.
func TestTwoClocksThatAreAheadAlikeFromTheStartTakeNoFreshMail(t *testing.T) {
	rig.Long(t)
	c := &calendar{t: t, account: rig.AccountAt(a)}
	c.on(100, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, c.account, "the contract", 100))
		c.file(r, "Trash")
	})
	c.expect("Trash", map[time.Duration]int{140: 1, 169: 1, 171: 0}) // from day 100 on
}

// Bug M1. The clocks agree after the mail has come, so its date is in no doubt.
func TestTheDaysBeforeAnOutageCountAndTheOutageDoesNot(t *testing.T) {
	rig.Long(t)
	c := &calendar{t: t, account: rig.AccountAt(a)}
	c.on(100, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, c.account, "the contract", 100))
		c.file(r, "Trash")
		time.Sleep(10 * calendarDay)
		r.Must(r.Sides[a].CompareClocks(r.T.Context()))
	})
	c.expect("Trash", map[time.Duration]int{140: 1, 159: 1, 161: 0})
}

// Bug L2.
func TestTheAgeBeginsAgainWhenAParentIsRenamed(t *testing.T) {
	rig.Long(t)
	for name, linked := range map[string]bool{"the peer knows the folder": true, "it has yet to hear of it": false} {
		t.Run(name, func(t *testing.T) {
			c := &calendar{t: t, account: rig.AccountAt(a)}
			c.on(99, func(r *rig.Rig) { r.Pair() })
			start := func(r *rig.Rig) { r.Start(a) }
			if linked {
				start = (*rig.Rig).Pair
			}
			c.on(100, func(r *rig.Rig) {
				start(r)
				r.Must(r.Send(a, c.account, "the contract", 100))
				c.do(r, func(ctx context.Context, h backend.Account) error { return h.Create(ctx, "Taxes/2020", "") })
				c.file(r, "Taxes/2020")
			})
			c.on(140, func(r *rig.Rig) {
				start(r)
				c.do(r, func(ctx context.Context, h backend.Account) error { return h.Rename(ctx, "Taxes", "Trash/Taxes") })
			})
			c.expect("Trash/Taxes/2020", map[time.Duration]int{141: 1, 172: 0})
		})
	}
}

// Bug M1. Mail goes to Trash on day 100, and something ordinary happens on day 120.
func TestOrdinaryWorkPutsNoExpungeOff(t *testing.T) {
	rig.Long(t)
	for name, work := range map[string]func(*rig.Rig){
		"both are restarted": (*rig.Rig).RestartBoth,
		"each is restarted in turn": func(r *rig.Rig) {
			for side, s := range r.Sides {
				r.Restart(side, s.FS)
				r.Settle()
			}
		},
		"one is down for days": func(r *rig.Rig) {
			r.Stop(b)
			time.Sleep(8 * calendarDay)
			r.Sides[b] = &rig.Server{FS: r.Sides[b].FS}
			r.Start(b)
		},
		"each gets a new disk": func(r *rig.Rig) {
			for side := range r.Sides {
				r.Restart(side, vfs.NewCrashableMem())
				r.Settle()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := &calendar{t: t, account: rig.AccountAt(a)}
			c.on(100, func(r *rig.Rig) {
				r.Pair()
				r.Must(r.Send(a, c.account, "the contract", 100))
				c.file(r, "Trash")
				filed := time.Now()
				time.Sleep(20 * calendarDay)
				work(r)
				r.Settle()
				for side, s := range r.Sides {
					r.Must(s.CompareClocks(r.T.Context()))
					if late := s.ReadClock().Latest(filed.Unix()) - filed.Unix(); late != 0 {
						r.T.Errorf("side %d keeps the mail for %d s more", side, late)
					}
				}
			})
		})
	}
}

// Bug M1. Autoexpunge goes by an entry's save date, which is read off the clock of the side that numbers the message, and
// is never looked at again. So mail that is moved to Trash while one side's clock is behind counts as that much
// older for good. Once the clock is right again, both sides find it due, and it is expunged at once.

const wholeDay = 24 * time.Hour

// Bug M1.
func TestAClockThatWasBehindMakesAutoexpungeTakeNoFreshMail(t *testing.T) {
	t.Run("control: the clock is right", func(t *testing.T) { expireWithClockBehind(t, 0) })
	t.Run("a boots with its clock 40 days behind", func(t *testing.T) { expireWithClockBehind(t, 40*wholeDay) })
}

// expireWithClockBehind needs three stories, as each has one clock. They all start at the same moment, and sleep until theirs.
func expireWithClockBehind(t *testing.T, behind time.Duration) {
	const today = 100 * wholeDay
	account := rig.AccountAt(a)
	var disks [2]*vfs.MemFS
	at := func(clock time.Duration, tell func(*rig.Rig)) {
		rig.Story(t, func(r *rig.Rig) {
			time.Sleep(clock)
			for side, disk := range disks {
				if disk != nil {
					r.Sides[side] = &rig.Server{FS: disk}
				}
				disks[side] = r.Sides[side].FS
			}
			tell(r)
		})
	}

	at(today, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, account, "the contract", 100))
		r.Settle()
	})

	// After a power cut, a is up first, and serves before its clock has been set.
	at(today+time.Hour-behind, func(r *rig.Rig) {
		r.Start(a)
		v, err := r.Look(a, account)
		r.Must(err)
		h := r.Sides[a].Open(account)
		defer h.Close()
		_, err = h.Move(r.T.Context(), v.Ref, []mailbox.UID{v.Listed[0].UID}, "Trash")
		r.Must(err)
	})

	// An hour later both are up, and both clocks are right.
	at(today+2*time.Hour, func(r *rig.Rig) {
		r.Pair()
		ctx, stop := context.WithCancel(r.T.Context())
		var expirers sync.WaitGroup
		var both []*manage.Expirer
		for _, s := range r.Sides {
			server := manage.Server{Node: s.Node, Accounts: auth.New(rig.Anybody{}), Names: func() []string { return []string{account} }}
			both = append(both, manage.NewExpirer(server, manage.Ages{`\Trash`: 30 * wholeDay}, slog.New(slog.DiscardHandler)))
		}
		for _, e := range both {
			expirers.Go(func() { e.Run(ctx) })
		}
		time.Sleep(time.Minute)
		stop()
		expirers.Wait()
		for side, s := range r.Sides {
			_, messages, err := rig.ReadFolder(r.T.Context(), s.Node, account, "Trash")
			if r.Must(err); len(messages) != 1 {
				r.T.Errorf("side %d: Trash keeps mail for 30 days, but what was moved there an hour ago has been expunged", side)
			}
		}
	})
}
