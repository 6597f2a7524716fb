package chaos

import (
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// MountVolumes gives each side a disk that Slow, Hang and CutPower can work on, and Fill too.
// It takes root. Call it before the pair starts.
func MountVolumes(p *pair.Pair, config string) error {
	for _, s := range p.Servers() {
		if err := s.MountVolume(); err != nil {
			return err
		}
		if err := s.Configure(config); err != nil {
			return err
		}
	}
	return nil
}

// Slow holds a side's disk to so many operations a second.
func (l *Lab) Slow(side history.Side, iops int) Repair {
	disk := l.Server(side).Volume
	return l.inject(&history.Event{Fault: history.SlowDisk, Side: side},
		func() error { return disk.Limit(iops) }, func() error { return disk.Limit(0) })
}

// Hang makes a side's disk answer nothing.
func (l *Lab) Hang(side history.Side) Repair {
	disk := l.Server(side).Volume
	return l.inject(&history.Event{Fault: history.BadDisk, Side: side, Hung: true},
		func() error { return disk.Hang(true) }, func() error { return disk.Hang(false) })
}

// CutPower is Kill, but the side loses what it had not synced, and its peer hears nothing of it.
func (l *Lab) CutPower(side history.Side) Repair {
	return l.inject(&history.Event{Fault: history.Kill, Side: side}, func() error {
		l.Pair.Wire.Silence()
		return l.Server(side).Volume.CutPower()
	}, func() error {
		l.Pair.Wire.Cut() // as a machine that has started answers its old connections
		l.Pair.Wire.Heal()
		return l.restart(side)()
	})
}

// Narrow caps each direction of the link.
func (l *Lab) Narrow(bytesPerSecond int64) Repair {
	limit := func(rate int64) func() error { return infallible(func() { l.Pair.Wire.SetRate(rate) }) }
	return l.inject(&history.Event{Fault: history.NarrowLink}, limit(bytesPerSecond), limit(0))
}

// sick lets the load run into a slow disk or link. Half of the time one of the other faults then comes on top.
func (s script) sick(cure Repair, others ...func(history.Side) Repair) error {
	s.wait()
	s.rest(2*time.Second, 5*time.Second)
	if s.r.IntN(2) == 0 {
		return cure()
	}
	err := s.hold(pick(s.r, others)(s.side))
	s.rest(2*time.Second, 5*time.Second)
	return errors.Join(err, cure())
}

func (s script) slowDisk() error {
	return s.sick(s.Slow(s.side, pick(s.r, []int{20, 40, 100, 400})), s.CutPower, s.cutOff)
}

func (s script) narrowLink() error {
	return s.sick(s.Narrow(pick(s.r, []int64{256 << 10, 1 << 20})), s.Kill, s.cutOff)
}

func (l *Lab) cutOff(history.Side) Repair { return l.Cut() }
