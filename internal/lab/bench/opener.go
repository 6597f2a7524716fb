package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// An opener opens mailboxes that were in the backlog, and times each from
// connecting until it shows all of that backlog. From outside there is no
// telling which ones have crossed already, so about half will have.
type opener struct {
	live      *live
	mailboxes int
	backlog   mail.Token // its last message
	bothSides bool       // have something to learn, not only b

	current  atomic.Pointer[time.Time] // since when status has claimed that
	linked   atomic.Pointer[time.Time] // since when mail has been crossing, and both sides take clients
	took     load.Latencies
	selected load.Latencies // the part of that until the folder was selected, before it was listed
	refused  atomic.Int64   // opens that were repeated because a command was refused
	stale    atomic.Int64   // opens that were repeated because they showed a folder without all of its backlog
}

var errStale = fmt.Errorf("%w: the folder lacks part of its backlog", tally.ErrBehind)

// run begins when mail starts to cross: until then a side is rightly alone.
// One that starts opens its ports a moment later, and until then clients stay on the other.
func (o *opener) run(stop context.Context, began mark, rate float64) error {
	const handshakeBytes = 16 << 10
	r := o.live.rig
	for r.wire.Bytes() < began.linkBytes()+handshakeBytes && load.Sleep(stop, tick) == nil {
	}
	for !o.serves(wire.B) && load.Sleep(stop, tick) == nil {
	}
	o.linked.Store(new(time.Now()))
	return load.Pace(stop, rate, func(due time.Time) error {
		if o.live.held.Load() {
			return nil
		}
		side, account := wire.B, r.intN(o.mailboxes)
		if o.bothSides {
			side = wire.Side(r.intN(2))
		}
		var refused, stale bool
		var listing time.Duration
		claimed := o.current.Load() != nil
		err := eventually(stop, 10*r.Patience, func() error {
			err := r.session(side, account, func(c *client.IMAP) (err error) {
				listing, err = o.look(c, account, "EXAMINE")
				return err
			})
			_, no := errors.AsType[client.Refusal](err)
			refused, stale = refused || no, stale || errors.Is(err, errStale)
			return err
		})
		if refused {
			o.refused.Add(1)
		}
		if stale {
			o.stale.Add(1)
		}
		o.took.Add(due, time.Since(due))
		o.selected.Add(due, time.Since(due)-listing)
		if stop.Err() != nil {
			return nil // the servers may have been killed under it
		}
		if claimed && stale {
			return fmt.Errorf("%w: status said that the pair was current, and then %s lacked mail on side %v", errWrong, r.user(account), side)
		}
		return err
	})
}

func (o *opener) serves(side wire.Side) bool {
	err := o.live.rig.session(side, 0, func(*client.IMAP) error { return nil })
	return !errors.Is(err, syscall.ECONNREFUSED)
}

// look opens the inbox, and lists the part of it where the backlog should be. It returns how long the listing took.
func (o *opener) look(c *client.IMAP, account int, verb string) (listing time.Duration, _ error) {
	opened, err := do(c, verb+" INBOX")
	if _, refused := errors.AsType[client.Refusal](err); refused {
		return 0, fmt.Errorf("%w: %w", tally.ErrBehind, err)
	} else if err != nil {
		return 0, err
	}
	began := time.Now()
	// Only old mail is small.
	recent := slices.DeleteFunc(o.live.rig.tally.Entries(account), func(e tally.Entry) bool { return tally.SizeOf(e.Token) == tally.Small || e.Folder != tally.Inbox })
	if len(recent) == 0 || opened.Folder().Messages == 0 && recent[0].Token > o.backlog {
		return 0, nil
	}
	listed, err := do(c, fmt.Sprintf("FETCH %d:* %s", max(1, int(opened.Folder().Messages)-len(recent)+1), tokenItem))
	if err != nil {
		return 0, fmt.Errorf("%w: %w", tally.ErrBehind, err) // a promotion may have expunged them
	}
	uids := uidsOf(listed)
	for _, e := range recent {
		if e.Token <= o.backlog && uids[e.Token] == 0 {
			return 0, fmt.Errorf("%w: message %d is missing", errStale, e.Token)
		}
	}
	return time.Since(began), nil
}
