package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/watch"
)

const (
	diskInOutage     = "disk-in-outage"
	machineInOutage  = "machine-in-outage"
	machineInCatchUp = "machine-in-catch-up"
	standInAway      = "stand-in-away"
)

// StandInFaults lists the faults that need a pair with a stand-in.
func StandInFaults() []string {
	return []string{diskInOutage, machineInOutage, machineInCatchUp, standInAway}
}

// hasLodged reports whether a side's stand-ins will have all that it has acknowledged, if it is killed now and loses that disk.
// A side may pass by a stand-in that has been late, as on a starved machine, until that has caught up. So this waits a little.
func (l *Lab) hasLodged(side history.Side, disk Disk) bool {
	if !l.Lodges || disk.Machine && l.Pair.StandIn == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	err := retry(ctx, func() error {
		m, err := watch.MetricsOf(ctx, l.Server(side).Admin)
		if err == nil && (len(m.StandIns) == 0 || disk.Machine && !slices.Contains(m.StandIns, l.Pair.StandIn.Address)) {
			err = errors.New("it passes its stand-in by")
		}
		return err
	})
	if err != nil {
		l.unlodged = errors.Join(l.unlodged, fmt.Errorf("side %s was not lodging when it was to lose its disk: %w", side, err))
	}
	return err == nil
}

// peerAway begins an outage of the side's peer.
func (s script) peerAway() Repair {
	peer := s.side.Other()
	return pick(s.r, []func() Repair{
		func() Repair { return s.Stop(peer) }, func() Repair { return s.Kill(peer) }, func() Repair { return s.Pause(peer) }, s.Cut, s.Silence,
	})()
}

// loseInOutage destroys what is the only copy of the outage's changes, but for the stand-ins'. Either side may be the first to come back.
func (s script) loseInOutage(disk Disk) error {
	return s.linked(func() error {
		back := s.peerAway()
		s.rest(history.Lease, 2*history.Lease)
		replace := s.LoseDisk(s.side, disk)
		if s.blink(); s.r.IntN(2) == 0 {
			back, replace = replace, back
		}
		return errors.Join(back(), s.hold(replace))
	})
}

// loseInCatchUp destroys a machine whose peer has come back, and may have some of its changes, or their facts and not their bodies.
func (s script) loseInCatchUp() error {
	return s.linked(func() error {
		back := s.peerAway()
		s.rest(history.Lease, 2*history.Lease)
		s.SetDelay(40 * time.Millisecond)
		err := back()
		s.blink()
		return errors.Join(err, s.hold(s.LoseDisk(s.side, Disk{Machine: true})))
	})
}

// standInAway hangs or kills the stand-in in an outage. The record has no fault for that, as it permits nothing.
func (s script) standInAway() error {
	back, standIn := s.peerAway(), s.Pair.StandIn
	s.wait()
	pick(s.r, []func(){standIn.Pause, standIn.Kill})()
	s.wait()
	standIn.Resume()
	return errors.Join(standIn.Start(s.ctx), s.hold(back))
}
