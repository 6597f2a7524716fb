package hosts

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Await looks at a board until a condition has no complaint. If ctx ends first, it returns the last one.
func Await(ctx context.Context, board *directory.Board, condition func(healing.Fleet) error) error {
	for {
		view := board.View()
		err := condition(view.Fleet)
		if !view.Current {
			err = fmt.Errorf("the directory doesn't answer (%w)", err)
		}
		if err == nil || !sleep.For(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// AllAlive is the condition that so many hosts are.
func AllAlive(hosts int) func(healing.Fleet) error {
	return func(f healing.Fleet) error {
		alive := 0
		for _, h := range f.Hosts {
			if h.Pulse == healing.Alive {
				alive++
			}
		}
		if alive < hosts {
			return fmt.Errorf("%d of %d hosts are alive", alive, hosts)
		}
		return nil
	}
}

// AllSafe is the condition that there are pairs, and that each has all its mail on two hosts, neither of which is one of these.
// It is the hosts' own word, which tells the lab when to check.
func AllSafe(without ...string) func(healing.Fleet) error {
	return func(f healing.Fleet) error {
		for _, p := range f.Pairs {
			for _, host := range without {
				if p.Order.Entrusts(host) {
					return fmt.Errorf("%s is still on %s: %+v", p.Name, host, SidesOf(f, p))
				}
			}
			if sides := SidesOf(f, p); !sides.Safe() {
				return fmt.Errorf("%s is not safe: %+v", p.Name, sides)
			}
		}
		if len(f.Pairs) == 0 {
			return directory.ErrEmpty
		}
		return nil
	}
}

// Sides is how a pair stands.
type Sides struct {
	Order  healing.Order
	Pulses [2]healing.Pulse
	Seated [2]bool // the record names that copy
	Copies [2]healing.Copy
	Seed   healing.Copy
}

// SidesOf gathers that.
func SidesOf(f healing.Fleet, p healing.Pair) Sides {
	s := Sides{Order: p.Order, Seed: f.Hosts[p.Order.Seed.Host].Report.Copies[p.Name]}
	for side := range mailbox.Side(2) {
		h := f.Hosts[p.Order.Hosts[side]]
		s.Pulses[side], s.Copies[side] = h.Pulse, h.Report.Copies[p.Name]
		s.Seated[side] = p.Entry.Has(side, s.Copies[side].Machine)
	}
	return s
}

// IMAPOf returns the addresses of a pair's sides.
func IMAPOf(p healing.Pair) [2]string {
	return [2]string{p.Entry.Seats[0].Services.IMAP, p.Entry.Seats[1].Services.IMAP}
}

// Safe reports whether both sides are seated, and say so.
func (s Sides) Safe() bool {
	for side, c := range s.Copies {
		if s.Pulses[side] != healing.Alive || !s.Seated[side] || c.State != healing.Running || c.Peer != healing.Safe {
			return false
		}
	}
	return true
}

// AwaitSettled waits until every side says that its peer has all that it has. The load must have ended.
func (f *Fleet) AwaitSettled(ctx context.Context) error {
	for {
		var status struct {
			Pairs []struct{ Sides [2]watch.Side }
		}
		out, _ := f.Run(ctx, "", "status", "--fleet", "--json") // its exit status is the fleet's health
		settled := json.Unmarshal([]byte(out), &status) == nil && len(status.Pairs) > 0
		for _, p := range status.Pairs {
			for _, s := range p.Sides {
				settled = settled && s.Linked && s.CaughtUp && !s.Rebuilding && s.Backlog.Changes+s.Backlog.Messages == 0
			}
		}
		if settled {
			return nil
		}
		if !sleep.For(ctx, 200*time.Millisecond) {
			return fmt.Errorf("not all mail is on both disks: %s", out)
		}
	}
}

// Part stops the healer, and cuts each host off from the others, so that every side answers from its own disk.
func (f *Fleet) Part() {
	f.KillHealer()
	all := slices.Concat(f.In(Sites[0]), f.In(Sites[1]))
	f.Net.Cut(all, all)
}
