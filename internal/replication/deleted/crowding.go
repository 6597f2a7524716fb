package deleted

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/storage/body"
)

// crowdingLasts spares a disk that is truly crowded a pass of the collector for each account.
const crowdingLasts = time.Minute

// crowding says whether deleted mail is giving way on this side. What is passed over for that is not asked for again,
// so garbage doesn't count, such as the bodies of refused mail.
type crowding struct {
	bodies *body.Store
	turn   chan struct{} // held over a pass of the collector, and guards found
	found  time.Time
}

func newCrowding(bodies *body.Store) *crowding {
	return &crowding{bodies: bodies, turn: make(chan struct{}, 1)}
}

// isCrowded may collect, so no account may be locked.
func (c *crowding) isCrowded(ctx context.Context) bool {
	if c.bodies.Excess() == 0 {
		return c.bodies.Full()
	}
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	if time.Since(c.found) < crowdingLasts {
		return true
	}
	needed, _ := c.bodies.NeededExcess(ctx) // garbage that can't be collected counts
	if needed > 0 {
		c.found = time.Now()
	}
	return needed > 0
}
