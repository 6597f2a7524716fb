package main

import (
	"errors"
	"os"
	"path/filepath"
	"time"
)

// emptyDisk kills the loss's side, and starts it with empty disks. While it is down, more is called.
func (r *Run) emptyDisk(loss Event, more func() error) error {
	r.lostChanges.Store(true)
	var err error
	started := r.restart(loss.Side, func(s *Server) {
		s.kill()
		loss.Op, loss.Text, loss.Start = "fault", lostDisk, r.now()
		r.add(loss)
		err = errors.Join(s.emptyAll(), more())
	}, 0, 1500)
	return errors.Join(err, started)
}

func (s *Server) emptyAll() error {
	err := errors.Join(os.RemoveAll(s.data()), os.Mkdir(s.data(), 0o700))
	for _, volume := range s.volumes {
		err = errors.Join(err, os.RemoveAll(filepath.Join(volume.path, "bodies")))
		_, _ = s.command("volume", "accept", volume.path) // the start fails if it was needed, and refused
	}
	return err
}

func nothingMore() error { return nil }

// loseAtSafe asks the sides for their status without pause, and takes a disk away as soon as either says that both are caught up.
// The clients go on. All that was acknowledged before that question must survive.
func (r *Run) loseAtSafe(side int) error {
	defer r.note(chokedLink, 0)()
	widen := r.limit(30) // so that what is still crossing takes longer than a kill
	for asked, began := 0, time.Now(); time.Since(began) < time.Minute; asked++ {
		start := r.now()
		if status, _ := r.servers[asked%2].status(); status.Sides[0].CaughtUp && status.Sides[1].CaughtUp {
			if r.count("disks lost on status's word"); asked > 0 {
				r.count("disks lost as status turned safe")
			}
			return r.emptyDisk(Event{Side: side, Safe: start}, func() error {
				widen()
				return nil
			})
		}
		time.Sleep(2 * time.Millisecond)
	}
	widen()
	return nil // the round finds that the pair has not converged
}
