package healing

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Rotation is how far a change of a pair's key has got. Only the operator's command writes it. Keys are named by their IDs.
type Rotation struct {
	// From is the old key. Side a's host makes a new one beside it, and side b's fetches that.
	From string `json:"from"`
	// To is the new one, once both have it.
	To string `json:"to,omitempty"`
	// Dropped is how many of the sides, a first, are to give up the old one, and restart.
	Dropped int `json:"dropped,omitempty"`
	// Done says that etcd has forgotten it too.
	Done bool `json:"done,omitempty"`
}

// NextRotation returns a pair's next step, or why there is none yet. Each step needs a pair that can do without either side.
// What stand-ins keep needs the old key, and so does a hand-over that has begun, so it waits for those too.
func (f Fleet) NextRotation(pair string, r Rotation, now time.Time) (Rotation, error) {
	c := f.planner(now).examine(f.Pairs[pair])
	for _, name := range slices.Sorted(maps.Keys(f.Hosts)) {
		h := f.Hosts[name]
		if h.Report.Copies[pair].State != None && !slices.Contains(c.Order.Hosts[:], name) && !h.isLost() {
			return r, fmt.Errorf("%s has a seed or a former machine of it, which needs the old key: wait until that is wiped, or run `twinbox host lost %[1]s`", name)
		}
	}
	a, b := c.sides[mailbox.A].copy, c.sides[mailbox.B].copy
	switch {
	case !c.isWell():
		return r, errors.New("it does not have all its mail on two sides that run")
	case c.Order.Seed.Host != "":
		return r, errors.New("a side of it is being moved")
	case c.sides[mailbox.A].host.IsStopping(now), c.sides[mailbox.B].host.IsStopping(now):
		return r, errors.New("one of its hosts is being stopped")
	case c.isUnread():
		return r, errors.New("its stand-in may have changes that it has yet to read: see `twinbox status`")
	case r.Dropped == 0 && (a.OldKey || b.OldKey || c.Order.StandIn != "" && f.Hosts[c.Order.StandIn].Pulse != Alive):
		return r, fmt.Errorf("its stand-in on %s must be reached with both keys, or what it keeps could not be read: bring that host back, or run `twinbox host lost`", c.Order.StandIn)
	case r.From == "" && a.Key == b.Key && a.Key != "":
		r.From = a.Key
	case r.From == "":
		return r, errors.New("its sides have different keys")
	case r.To == "" && a.NextKey != "" && a.NextKey == b.NextKey:
		r.To = a.NextKey
	case r.To == "":
		return r, errors.New("its hosts don't both have a new key, with its certificate: is `twinbox fleet serve` running?")
	case a.Key == r.To && b.Key == r.To:
		r.Done = true
	case r.Dropped == 0 && cmp.Or(a.NextKey, a.Key) == r.To && cmp.Or(b.NextKey, b.Key) == r.To, r.Dropped == 1 && a.Key == r.To:
		r.Dropped++
	default:
		return r, errors.New("a side has yet to take the new key: see `twinbox host list`")
	}
	return r, nil
}
