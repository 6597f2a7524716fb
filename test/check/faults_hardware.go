package main

import (
	"errors"
	"os"
)

// newHardware sets up a side's next machine beside it, with a seed or without. takeOver puts its disk in the side's place.
func (r *Run) newHardware(side int, seeded bool) (takeOver func() error, _ error) {
	s := r.servers[side]
	next := &Server{program: s.program, dir: s.path("disk/next")}
	err := errors.Join(os.MkdirAll(next.data(), 0o700), os.MkdirAll(next.path("state"), 0o700))
	for _, file := range []string{"twinbox.toml", "pair.key", "state/passwd"} {
		err = errors.Join(err, shell("cp", "-p", s.path(file), next.path(file)))
	}
	if seeded {
		out, failed := next.command("seed")
		r.want(failed == nil, "D31", 0, side, "seed says: %.400s", out)
		r.rest(0, 2000)
	}
	return func() error {
		return errors.Join(os.RemoveAll(s.data()), os.Rename(next.data(), s.data()), os.RemoveAll(next.dir))
	}, err
}

// retire moves a side to new hardware by the runbook, perhaps just after a partition, and wipes the old machine at once.
// It is noted as a restart and no more, so it excuses no loss and no new UID.
func (r *Run) retire(side int) error {
	takeOver, err := r.newHardware(side, r.dice.IntN(3) > 0)
	if err != nil {
		return err
	}
	if r.dice.IntN(3) == 0 {
		_ = r.hold(r.cut(), 3000, 4000)
	}
	started := r.restart(side, func(s *Server) {
		out, failed := s.command("retire", "--yes")
		if r.want(failed == nil, "D31", 0, side, "retire says: %.400s", out) {
			s.kill()
			r.forgetMachine(s)
			err = takeOver()
		}
	}, 0, 2000)
	return errors.Join(err, started)
}

// seedAfterLoss loses a disk under load, and gives the side one that is seeded while it is away.
func (r *Run) seedAfterLoss(side int) error {
	var takeOver func() error
	r.lostChanges.Store(true)
	var err error
	started := r.restart(side, func(s *Server) {
		s.kill()
		r.add(Event{Op: "fault", Text: lostDisk, Side: side, Start: r.now(), Lodged: r.lodges(false)})
		if takeOver, err = r.newHardware(side, true); err == nil {
			err = takeOver()
		}
	}, 0, 2000)
	return errors.Join(err, started)
}
