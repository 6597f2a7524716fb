package chaos

import (
	"context"
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// These faults need a pair with pair.Options.Line.

// Drop loses those of the link's packets that reach some sides and match, in the words of nftables.
func (l *Lab) Drop(match string, towards ...history.Side) Repair {
	return l.inject(&history.Event{Fault: history.Link}, func() error { return l.drop(match, towards) }, l.healSites)
}

// Flap loses all that reach some sides, and none, by turns.
func (l *Lab) Flap(down, up time.Duration, towards ...history.Side) Repair {
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	flap := func() {
		var err error
		for next := time.Now(); err == nil && sleep.For(ctx, time.Until(next)); next = next.Add(down + up) {
			err = l.drop("", towards)
			sleep.For(ctx, time.Until(next.Add(down)))
			err = errors.Join(err, l.healSites())
		}
		stopped <- err
	}
	return l.inject(&history.Event{Fault: history.Link}, infallible(func() { go flap() }), func() error {
		stop()
		return <-stopped
	})
}

// Distrust causes nothing. It records the time for which the sides stay apart after a network has been bad.
func (l *Lab) Distrust() Repair {
	nothing := infallible(func() {})
	return l.inject(&history.Event{Fault: history.Link}, nothing, nothing)
}

func (l *Lab) drop(match string, towards []history.Side) (err error) {
	for _, side := range towards {
		err = errors.Join(err, l.Server(side).Site.Drop(match))
	}
	return err
}

func (l *Lab) healSites() error { return errors.Join(l.Pair.A.Site.Heal(), l.Pair.B.Site.Heal()) }
