package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// needVolumes are the faults that give each side two more disks, for its bodies. The run's other faults then meet that layout too.
var needVolumes = []string{"shift-volumes", "lost-volume", "slow-volumes"}

// addVolumes returns the line for the configuration.
func (s *Server) addVolumes() (string, error) {
	for i := range 2 {
		volume, err := newDisk(s.path(fmt.Sprint("volume", i)))
		if err != nil {
			return "", err
		}
		s.volumes = append(s.volumes, volume)
	}
	return listVolumes(s.volumes) + "\n", nil
}

func listVolumes(volumes []*Disk) string {
	var paths []string
	for _, volume := range volumes {
		paths = append(paths, strconv.Quote(volume.path))
	}
	return "volumes = [" + strings.Join(paths, ", ") + "]"
}

var volumesLine = regexp.MustCompile(`(?m)^volumes = .*$`)

func (s *Server) lists(volume *Disk) bool {
	config, _ := os.ReadFile(s.path("twinbox.toml"))
	return strings.Contains(string(config), strconv.Quote(volume.path))
}

// accept is what the runbook asks for after a loss. It is refused while nothing is known to be wrong, and only a start finds out
// that metadata is old by less than a minute. That start is refused in turn, and asks for it.
func (s *Server) accept(path string) {
	if s.volumes == nil {
		return
	}
	_, err := s.command("volume", "accept", path)
	if err != nil {
		refusal, _ := s.command("serve")
		out, err := s.command("volume", "accept", path)
		s.record.want(err == nil, "runs", 0, s.side, "after a start that said %.400q, volume accept says: %.400s", refusal, out)
	}
}

// shiftVolumes retires a volume, or takes one back, and has servers crash while the mail moves.
func (r *Run) shiftVolumes(side int) error {
	s := r.servers[side]
	_ = r.hold(r.pour(1, 1), 1500, 2500)
	config, err := os.ReadFile(s.path("twinbox.toml"))
	if err != nil {
		return err
	}
	listed := pick(r.dice, [][]*Disk{s.volumes[:1], s.volumes[1:], s.volumes})
	err = os.WriteFile(s.path("twinbox.toml"), volumesLine.ReplaceAllLiteral(config, []byte(listVolumes(listed))), 0o600)
	return errors.Join(err, r.restart(side, (*Server).stop, 0, 0), r.crashLinked())
}

// loseVolume empties one at rest. Its peer is up until status says that all is safe, so this excuses no loss and no new UID.
func (r *Run) loseVolume(side int) error {
	volume := pick(r.dice, r.servers[side].volumes)
	r.gate.Lock()
	r.await(Status.safe, time.Minute)
	var err error
	started := r.restart(side, func(s *Server) {
		s.kill()
		r.gate.Unlock()
		err = os.RemoveAll(filepath.Join(volume.path, "bodies"))
		if s.lists(volume) {
			s.accept(volume.path)
		} else {
			_, _ = s.command("volume", "accept", volume.path) // refused if it has retired already
		}
	}, 0, 1000)
	if r.atSafe { // which waits for that word itself
		return errors.Join(err, started)
	}
	r.rest(2000, 3000)
	r.gate.Lock()
	defer r.gate.Unlock()
	r.want(r.await(Status.safe, time.Minute), "D17", 0, side, "a lost volume was not refilled in a minute")
	return errors.Join(err, started)
}

// slowVolumes slows the disks of a side's bodies, but not that of its metadata, while the other side takes a flood for one account.
func (r *Run) slowVolumes(side int) error {
	defer r.note(slowDisk, side)()
	limit := func(writes int) (err error) {
		for _, volume := range r.servers[side].volumes {
			// The server is in the control group of its first disk.
			slowed := *r.servers[side].disk
			slowed.device = volume.device
			err = errors.Join(err, slowed.limit(writes, 0))
		}
		return err
	}
	err := limit(pick(r.dice, []int{5, 20, 60}))
	_ = r.hold(r.pour(int32(side), int32(1-side)), 6000, 9000)
	return errors.Join(err, limit(0))
}
