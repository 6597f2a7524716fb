package node_test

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

func (c *calendar) on(day time.Duration, tell func(*rig)) {
	story(c.t, func(r *rig) {
		time.Sleep(day * calendarDay)
		for side, disk := range c.disks {
			if disk != nil {
				r.sides[side] = &server{disk: disk}
			}
			c.disks[side] = r.sides[side].disk
		}
		tell(r)
	})
}

// do runs a client's commands on side a.
func (c *calendar) do(r *rig, commands func(context.Context, backend.Account) error) {
	h := r.sides[a].Open(c.account)
	defer h.Close()
	r.must(commands(r.t.Context(), h))
}

// file moves the inbox's one message.
func (c *calendar) file(r *rig, folder string) {
	v, err := r.look(a, c.account)
	r.must(err)
	c.do(r, func(ctx context.Context, h backend.Account) error {
		_, err := h.Move(ctx, v.Ref, []mailbox.UID{v.messages[0].UID}, folder)
		return err
	})
}

// restartBoth leaves neither side anything but its disk to know of the clocks.
func (r *rig) restartBoth() {
	r.stop(a)
	r.restart(b, r.sides[b].disk)
	r.sides[a] = &server{disk: r.sides[a].disk}
	r.start(a)
	r.settle()
}

// expect runs the pair from the first of some days to the last. On each it starts both sides anew, runs autoexpunge,
// by which Trash and its children keep mail for 30 days, and counts what a folder has left.
func (c *calendar) expect(folder string, left map[time.Duration]int) {
	days := slices.Sorted(maps.Keys(left))
	c.on(days[0], func(r *rig) {
		began := time.Now()
		r.pair()
		for _, day := range days {
			if time.Sleep((day-days[0])*calendarDay - time.Since(began)); day != days[0] {
				r.restartBoth()
			}
			var both []*manage.Expirer
			for _, s := range r.sides {
				server := manage.Server{Node: s.Node, Accounts: auth.New(anybody{}), Names: func() []string { return []string{c.account} }}
				both = append(both, manage.NewExpirer(server, manage.Ages{"Trash*": 30 * calendarDay}, slog.New(slog.DiscardHandler)))
			}
			ctx, stop := context.WithCancel(r.t.Context())
			var expirers sync.WaitGroup
			for _, e := range both {
				expirers.Go(func() { e.Run(ctx) })
			}
			time.Sleep(10 * time.Second)
			stop()
			expirers.Wait()
			_, messages, err := readFolder(r.t.Context(), r.sides[b].Node, c.account, folder)
			if r.must(err); len(messages) != left[day] {
				r.t.Errorf("on day %d, %s has %d messages, want %d", day, folder, len(messages), left[day])
			}
		}
	})
}

// runUntilDay100 ends with a delivery. The pair sees day 60 pass: time that it had not seen would count
// towards no age, and so keep the mail of a clock that falls back to that day even if nobody doubted the clock.
func (c *calendar) runUntilDay100() {
	c.on(50, func(r *rig) {
		r.pair()
		time.Sleep(50 * calendarDay)
		r.must(r.send(a, c.account, "the contract", 100))
		r.settle()
	})
}

func TestBugM1MailThatAWrongClockDatedStaysForOneWholeAge(t *testing.T) {
	skipIfRacing(t)
	for name, story := range map[string]struct {
		day     time.Duration // by the clocks that are up when it goes to Trash, on day 140
		both    bool
		account string
	}{
		"the clocks are right":      {140, true, accountAt(a)},
		"home is behind":            {60, false, accountAt(a)},
		"the other side is behind":  {60, false, accountAt(b)},
		"a clock stood still":       {101, false, accountAt(b)},
		"both are behind, together": {60, true, accountAt(a)},
	} {
		t.Run(name, func(t *testing.T) {
			c := &calendar{t: t, account: story.account}
			c.runUntilDay100()
			c.on(story.day, func(r *rig) {
				if story.both {
					r.pair()
				} else {
					r.start(a)
				}
				c.file(r, "Trash")
			})
			c.expect("Trash", map[time.Duration]int{140: 1, 169: 1, 171: 0})
		})
	}
}

func TestBugM1MailThatAReplacedMachineDatedWronglyStaysForOneWholeAge(t *testing.T) {
	skipIfRacing(t)
	c := &calendar{t: t, account: accountAt(a)}
	c.runUntilDay100()
	old, successor := c.disks[b], vfs.NewCrashableMem()
	c.disks[b] = successor
	c.on(100, func(r *rig) { // with no outage, so that only the old machine's doubt can keep the mail
		r.pair()
		time.Sleep(40 * calendarDay)
		r.must(r.sides[a].CompareClocks(r.t.Context()))
	})
	c.disks[b] = old
	c.on(60, func(r *rig) { // on day 140
		r.start(b)
		v, err := r.look(b, c.account)
		r.must(err)
		h := r.sides[b].Open(c.account)
		defer h.Close()
		_, err = h.Move(r.t.Context(), v.Ref, []mailbox.UID{v.messages[0].UID}, "Trash")
		r.must(err)
	})
	c.disks[b] = successor
	c.on(140, func(r *rig) {
		r.pair()
		r.restart(b, old)
		r.await("the hand-over", func() bool { return r.sides[b].Replaced() && r.sides[b].Status().Backlog.Changes == 0 })
	})
	c.expect("Trash", map[time.Duration]int{141: 1, 172: 0})
}

// All that the servers can see is the same as after an outage of 40 days, so an outage doesn't count.
func TestBugM1TwoClocksThatAreAheadAlikeFromTheStartTakeNoFreshMail(t *testing.T) {
	skipIfRacing(t)
	c := &calendar{t: t, account: accountAt(a)}
	c.on(100, func(r *rig) {
		r.pair()
		r.must(r.send(a, c.account, "the contract", 100))
		c.file(r, "Trash")
	})
	c.expect("Trash", map[time.Duration]int{140: 1, 169: 1, 171: 0}) // from day 100 on
}

// The clocks agree after the mail has come, so its date is in no doubt.
func TestBugM1TheDaysBeforeAnOutageCountAndTheOutageDoesNot(t *testing.T) {
	skipIfRacing(t)
	c := &calendar{t: t, account: accountAt(a)}
	c.on(100, func(r *rig) {
		r.pair()
		r.must(r.send(a, c.account, "the contract", 100))
		c.file(r, "Trash")
		time.Sleep(10 * calendarDay)
		r.must(r.sides[a].CompareClocks(r.t.Context()))
	})
	c.expect("Trash", map[time.Duration]int{140: 1, 159: 1, 161: 0})
}

func TestBugL2TheAgeBeginsAgainWhenAParentIsRenamed(t *testing.T) {
	skipIfRacing(t)
	for name, linked := range map[string]bool{"the peer knows the folder": true, "it has yet to hear of it": false} {
		t.Run(name, func(t *testing.T) {
			c := &calendar{t: t, account: accountAt(a)}
			c.on(99, func(r *rig) { r.pair() })
			start := func(r *rig) { r.start(a) }
			if linked {
				start = (*rig).pair
			}
			c.on(100, func(r *rig) {
				start(r)
				r.must(r.send(a, c.account, "the contract", 100))
				c.do(r, func(ctx context.Context, h backend.Account) error { return h.Create(ctx, "Taxes/2020", "") })
				c.file(r, "Taxes/2020")
			})
			c.on(140, func(r *rig) {
				start(r)
				c.do(r, func(ctx context.Context, h backend.Account) error { return h.Rename(ctx, "Taxes", "Trash/Taxes") })
			})
			c.expect("Trash/Taxes/2020", map[time.Duration]int{141: 1, 172: 0})
		})
	}
}

// Mail goes to Trash on day 100, and something ordinary happens on day 120.
func TestBugM1OrdinaryWorkPutsNoExpungeOff(t *testing.T) {
	skipIfRacing(t)
	for name, work := range map[string]func(*rig){
		"both are restarted": (*rig).restartBoth,
		"each is restarted in turn": func(r *rig) {
			for side, s := range r.sides {
				r.restart(side, s.disk)
				r.settle()
			}
		},
		"one is down for days": func(r *rig) {
			r.stop(b)
			time.Sleep(8 * calendarDay)
			r.sides[b] = &server{disk: r.sides[b].disk}
			r.start(b)
		},
		"each gets a new disk": func(r *rig) {
			for side := range r.sides {
				r.restart(side, vfs.NewCrashableMem())
				r.settle()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := &calendar{t: t, account: accountAt(a)}
			c.on(100, func(r *rig) {
				r.pair()
				r.must(r.send(a, c.account, "the contract", 100))
				c.file(r, "Trash")
				filed := time.Now()
				time.Sleep(20 * calendarDay)
				work(r)
				r.settle()
				for side, s := range r.sides {
					r.must(s.CompareClocks(r.t.Context()))
					if late := s.ReadClock().Latest(filed.Unix()) - filed.Unix(); late != 0 {
						r.t.Errorf("side %d keeps the mail for %d s more", side, late)
					}
				}
			})
		})
	}
}
