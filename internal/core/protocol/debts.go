package protocol

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

// debts counts what the peer has yet to confirm of our new work, in all accounts, by when it left. A backlog doesn't count.
// The age of the oldest is how far behind the peer is, whatever the reason.
type debts struct {
	mu    sync.Mutex
	first atomic.Int64 // when the first day began, or 0; reading it takes no lock
	days  []day        // oldest first; the first has debts, and the last may take more
}

// day is the debts that arose at about the same moment.
type day struct {
	began Moment
	count int
}

// add notes a debt, and returns what settle needs. Those within a grain of each other share a day.
func (d *debts) add(now, grain Moment) Moment {
	d.mu.Lock()
	defer d.unlock()
	if n := len(d.days); n == 0 || now >= d.days[n-1].began+grain {
		d.days = append(d.days, day{began: now})
	}
	last := &d.days[len(d.days)-1]
	last.count++
	return last.began
}

func (d *debts) settle(began Moment) {
	d.mu.Lock()
	defer d.unlock()
	i, _ := slices.BinarySearchFunc(d.days, began, func(x day, t Moment) int { return int(x.began - t) })
	if d.days[i].count--; d.days[i].count > 0 {
		return
	}
	if i == 0 {
		d.days = d.days[1:]
	} else {
		d.days = slices.Delete(d.days, i, i+1)
	}
}

func (d *debts) unlock() {
	var first Moment
	if len(d.days) > 0 {
		first = d.days[0].began
	}
	d.first.Store(int64(first))
	d.mu.Unlock()
}

// oldest returns when the oldest debt arose, or never.
func (d *debts) oldest() Moment {
	return cmp.Or(Moment(d.first.Load()), never)
}
