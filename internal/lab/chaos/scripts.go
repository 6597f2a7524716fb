package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// script is one fault being played against one side. None goes beyond what the
// promises cover: never are both copies of a message in danger.
type script struct {
	*Lab
	ctx  context.Context
	r    *rand.Rand
	side history.Side
}

func scripts() map[string]func(script) error {
	return map[string]func(script) error{
		"kill":        func(s script) error { return s.hold(s.Kill(s.side)) },
		"kill-both":   script.killBoth,
		"stop":        func(s script) error { return s.hold(s.Stop(s.side)) },
		"pause":       func(s script) error { return s.hold(s.Pause(s.side)) },
		"reset":       func(s script) error { return s.hold(s.Cut()) },
		"silence":     func(s script) error { return s.hold(s.Silence()) },
		"one-way":     func(s script) error { return s.hold(s.Mute(s.side)) },
		"flap":        script.flap,
		"kill-apart":  func(s script) error { return s.apart(func() error { return s.hold(s.Kill(s.side)) }) },
		"old-disk":    func(s script) error { return s.linked(func() error { return s.rollBack(false) }) },
		"old-machine": func(s script) error { return s.linked(func() error { return s.rollBack(true) }) },
		"empty-disk":  func(s script) error { return s.linked(func() error { return s.hold(s.LoseDisk(s.side, Disk{})) }) },
		"new-machine": func(s script) error {
			return s.linked(func() error { return s.hold(s.LoseDisk(s.side, Disk{Machine: true})) })
		},
		"lose-apart":    func(s script) error { return s.linked(s.loseApart) },
		"rebuild-crash": func(s script) error { return s.linked(s.crashRebuild) },
		"damage":        script.damage,
		"narrow-link":   script.narrowLink,
		slowDisk:        script.slowDisk,
		hungDisk:        func(s script) error { return s.hold(s.Hang(s.side)) },
		powerCut:        func(s script) error { return s.hold(s.CutPower(s.side)) },
		fullDisk:        func(s script) error { return s.hold(s.Fill(s.side)) },

		metadata:        func(s script) error { return s.linked(s.damageMetadata) },
		metadataApart:   func(s script) error { return s.linked(func() error { return s.apart(s.damageMetadata) }) },
		metadataRunning: script.damageTable,
		lostSegment:     script.deleteSegment,

		diskInOutage:     func(s script) error { return s.loseInOutage(Disk{}) },
		machineInOutage:  func(s script) error { return s.loseInOutage(Disk{Machine: true}) },
		machineInCatchUp: script.loseInCatchUp,
		standInAway:      script.standInAway,
	}
}

// wait lets the load work for well under a lease, about one, or well over.
func (s script) wait() {
	const lease = history.Lease
	limits := pick(s.r, [][2]time.Duration{{0, lease / 2}, {lease * 3 / 4, lease * 5 / 4}, {lease * 3 / 2, lease * 2}, {lease * 3 / 2, lease * 2}})
	s.rest(limits[0], limits[1])
}

func (s script) rest(least, most time.Duration) { sleep.For(s.ctx, between(s.r, least, most)) }

// blink is too short for a recovery to be sure to finish.
func (s script) blink() { s.rest(0, 400*time.Millisecond) }

func (s script) hold(repair Repair) error {
	s.wait()
	return repair()
}

// apart plays a fault in the middle of a partition.
func (s script) apart(fault func() error) error {
	heal := s.Cut()
	s.wait()
	return errors.Join(fault(), s.hold(heal))
}

// linked plays a fault of a disk with the other disk up to date, before and after.
func (s script) linked(fault func() error) error {
	for _, step := range []func() error{s.awaitBoth, fault, s.awaitBoth} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// awaitBoth waits until both disks have all mail so far.
func (s script) awaitBoth() error {
	if err := s.AwaitLink(s.ctx); err != nil {
		return err
	}
	return s.AwaitSafe(s.ctx)
}

func (s script) killBoth() error {
	first := s.Kill(s.side)
	s.blink()
	second := s.Kill(s.side.Other())
	return errors.Join(first(), s.hold(second))
}

func (s script) flap() error {
	for range 3 + s.r.IntN(3) {
		if err := s.hold(pick(s.r, []func() Repair{s.Cut, s.Cut, s.Silence})()); err != nil {
			return err
		}
		s.blink()
	}
	return nil
}

func (s script) rollBack(machine bool) error {
	disk, err := s.Backup(s.side)
	if err != nil {
		return err
	}
	// With the witness gone too, only a peer that has heard of something later can tell.
	if err := s.AwaitLink(s.ctx); err != nil {
		return err
	}
	disk.Machine = machine
	return s.hold(s.LoseDisk(s.side, disk))
}

// loseApart loses a disk that has shown and taken what the peer never heard of.
// The backup holds some of that, which must be handed over.
func (s script) loseApart() error {
	return s.apart(func() error {
		disk, err := s.Backup(s.side)
		if err != nil {
			return err
		}
		s.wait()
		return s.LoseDisk(s.side, pick(s.r, []Disk{disk, disk, {}}))()
	})
}

func (s script) crashRebuild() error {
	disk, err := s.Backup(s.side)
	if err != nil {
		return err
	}
	s.wait()
	s.SetDelay(30 * time.Millisecond) // so that the rebuild lasts long enough to be hit
	err = s.LoseDisk(s.side, pick(s.r, []Disk{disk, {}}))()
	for range 1 + s.r.IntN(3) {
		s.blink()
		err = errors.Join(err, s.Kill(pick(s.r, []history.Side{s.side, s.side, s.side.Other()}))())
	}
	return err
}

func (s script) damage() error {
	account := pick(s.r, s.Accounts)
	m, err := s.Damage(s.ctx, s.side, account)
	if err != nil {
		return err
	}
	_ = s.Reread(s.side, account, m) // the record has the error
	return nil
}
