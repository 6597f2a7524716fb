package main

import (
	"errors"
	"time"
)

// crashRebuilding gives a side an empty or an old disk after a flood, and has servers crash while it is refilled.
// The disk is lost at rest, so that nothing may be lost with it.
func (r *Run) crashRebuilding(side int) error {
	old := r.dice.IntN(2) == 0
	var err error
	if old {
		err = r.copyDisk(side)
		if err != nil {
			return err
		}
	}
	_ = r.hold(r.pour(1, 1), 2000, 3000)
	r.gate.Lock()
	loss := Event{Op: "fault", Text: lostDisk, Side: side, On: r.await(Status.safe, time.Minute)}
	r.lostChanges.Store(!loss.On)
	defer r.note(chokedLink, 0)()
	defer r.limit(pick(r.dice, []float64{4, 20}))()
	started := r.restart(side, func(s *Server) {
		s.kill()
		loss.Start = r.now()
		r.add(loss)
		r.gate.Unlock()
		err = s.replaceDisk(old)
	}, 0, 1000)
	return errors.Join(err, started, r.crashLinked())
}

// crashCatchingUp has servers crash while a backlog crosses both ways.
func (r *Run) crashCatchingUp(int) error {
	mend := r.cut()
	_ = r.hold(r.pour(2, 2), 4000, 5000)
	defer r.note(chokedLink, 0)()
	defer r.limit(pick(r.dice, []float64{8, 30}))()
	mend()
	return r.crashLinked()
}

// crashLinked kills either side, or cuts its power, soon after each of the next three links has come.
func (r *Run) crashLinked() error {
	var err error
	for range 3 {
		r.awaitDial()
		r.rest(0, pick(r.dice, []int{150, 600, 2000}))
		byPower := r.dice.IntN(2) == 0
		started := r.restart(r.dice.IntN(2), func(s *Server) {
			if byPower {
				err = s.cutPower()
			} else {
				s.kill()
			}
		}, 0, 500)
		if err != nil || started != nil {
			return errors.Join(err, started)
		}
	}
	return nil
}

// dyingDisk hangs a side's disk for less than a lease, and then cuts its power. So it forgets what it has sent ahead of its syncs.
func (r *Run) dyingDisk(side int) error {
	var err error
	started := r.restart(side, func(s *Server) {
		err = s.disk.limit(0, 2)
		r.rest(50, 800)
		err = errors.Join(err, s.cutPower())
	}, 0, 2500)
	return errors.Join(err, started)
}

// outage builds a backlog: both ways in a partition, or for one side while that is stopped. It leaves the link cut.
func (r *Run) outage(side int) (mend func(), err error) {
	defer r.pour(1, 1)()
	mend = r.cut()
	if r.dice.IntN(2) == 0 {
		return mend, r.restart(side, (*Server).kill, 5000, 6000)
	}
	r.rest(5000, 6000)
	return mend, nil
}

// partly mends a cut, and cuts the link again when a part of the backlog has crossed.
func (r *Run) partly(mend func()) (mendAgain func()) {
	defer r.note(chokedLink, 0)()
	defer r.limit(pick(r.dice, []float64{1, 2, 4}))()
	mend()
	r.awaitDial()
	r.rest(200, 1800)
	return r.cut()
}

// cutMidway breaks a catch-up off twice, each time for so long that both sides serve what they have.
func (r *Run) cutMidway(side int) error {
	mend, err := r.outage(side)
	mend = r.partly(mend)
	r.rest(3000, 4000)
	return errors.Join(err, r.hold(r.partly(mend), 3000, 4000))
}

// loseMidway breaks a catch-up off, and then a disk is lost: mostly that of the side which was never down.
func (r *Run) loseMidway(side int) error {
	mend, err := r.outage(side)
	mend = r.partly(mend)
	lost := pick(r.dice, []int{side, 1 - side, 1 - side})
	return errors.Join(err, r.emptyDisk(Event{Side: lost, Lodged: r.lodges(false)}, nothingMore), r.hold(mend, 0, 3500))
}
