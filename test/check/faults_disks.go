package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// loseDisk gives a side an empty data folder, or a copy from earlier in the run, perhaps older than the retry window.
// A new machine has no witness either.
func (r *Run) loseDisk(side int, old, machine bool) error {
	s := r.servers[side]
	fresh, moment := r.dice.IntN(2) == 0, r.dice.IntN(3)
	if _, err := os.Stat(s.path("old")); old && (err != nil || fresh) {
		err := r.copyDisk(side)
		if err != nil {
			return err
		}
		r.rest(1000, 2000)
	}
	loss, mend := Event{Op: "fault", Text: lostDisk, Side: side, Machine: machine, Lodged: r.lodges(machine)}, func() {}
	switch moment {
	case 0: // at rest, when nothing may be lost
		r.gate.Lock()
		loss.On = r.await(Status.safe, time.Minute)
		r.servers[side].signal(syscall.SIGSTOP)
		defer r.note(down, side)()
		r.gate.Unlock()
	case 1: // after it has served alone
		mend = r.cut()
		r.rest(3000, 4500)
	}
	r.lostChanges.Store(!loss.On)
	var err error
	started := r.restart(side, func(s *Server) {
		s.kill()
		loss.Start = r.now()
		r.add(loss)
		if machine {
			r.forgetMachine(s)
		}
		err = s.replaceDisk(old)
	}, 0, 3000)
	if r.dice.IntN(2) == 0 {
		return errors.Join(err, started, r.hold(mend, 0, 1500))
	}
	// The rebuild takes seconds, and the link may fail meanwhile.
	defer r.note(chokedLink, 0)()
	defer r.limit(pick(r.dice, []float64{2, 8}))()
	_ = r.hold(mend, 0, 1500)
	time.Sleep(time.Duration(r.dice.IntN(3000)) * time.Millisecond)
	return errors.Join(err, started, r.hold(r.cut(), 0, 4000))
}

// copyDisk keeps a side's data folder as it is now, to be its old disk.
func (r *Run) copyDisk(side int) error {
	var err error
	started := r.restart(side, func(s *Server) {
		s.kill()
		err = errors.Join(os.RemoveAll(s.path("old")), shell("cp", "-a", "--sparse=always", s.data(), s.path("old")))
	}, 0, 0)
	if err != nil || started != nil {
		return errors.Join(err, started)
	}
	r.await(caughtUp, time.Minute)
	return nil
}

// replaceDisk gives a server that is down its old disk, or an empty one.
func (s *Server) replaceDisk(old bool) error {
	defer s.accept(s.data())
	err := os.RemoveAll(s.data())
	if old {
		return errors.Join(err, shell("cp", "-a", "--sparse=always", s.path("old"), s.data()))
	}
	return errors.Join(err, os.Mkdir(s.data(), 0o700))
}

// restoreServer takes a backup of a side, linked or apart, and a little later puts that in the place of its disk.
func (r *Run) restoreServer(side int) error {
	s, mend := r.servers[side], func() {}
	defer os.RemoveAll(s.path("backup"))
	if r.dice.IntN(3) > 0 {
		mend = r.cut()
		r.rest(3000, 4500)
	}
	loss := Event{Op: "fault", Text: lostDisk, Side: side, Known: r.now(), Lodged: r.lodges(false)}
	out, err := s.command("backup", s.path("backup"))
	for try := 0; try < 100 && strings.Contains(out, "another backup"); try++ { // the operator's
		time.Sleep(100 * time.Millisecond)
		out, err = s.command("backup", s.path("backup"))
	}
	if err != nil {
		// While apart it lacks the bodies that were crossing, and says so.
		r.want(strings.Contains(out, "Wrote "), "D32", 0, side, "a healthy side took no backup: %.400s", out)
		return r.hold(mend, 0, 0)
	}
	r.rest(0, 2000)
	r.lostChanges.Store(true)
	started := r.restart(side, func(s *Server) {
		s.kill()
		loss.Start = r.now()
		r.add(loss)
		err = errors.Join(os.RemoveAll(s.data()), os.Mkdir(s.data(), 0o700))
		out, failed := s.command("restore", "server", s.path("backup"))
		r.want(failed == nil, "D32", 0, side, "restore server says: %.400s", out)
	}, 0, 1500)
	return errors.Join(err, started, r.hold(mend, 0, 1500))
}

// spoil deletes one of the files, cuts it short, or changes some of its bytes. It returns the bodies that lay there too.
func (r *Run) spoil(files []string) (what string, hit []Mail, _ error) {
	dice := rand.New(rand.NewPCG(r.dice.Uint64(), 0))
	if len(files) == 0 {
		return "nothing", nil, nil
	}
	path := pick(dice, files)
	data, err := os.ReadFile(path)
	if err != nil {
		return "", nil, err
	}
	used := len(data)
	for used > 0 && data[used-1] == 0 { // room that was set aside
		used--
	}
	how, at := dice.IntN(3), dice.IntN(max(1, used))
	if how == 0 || used == 0 {
		return "deleted " + path, r.post.bodiesIn(data, 0, len(data)), os.Remove(path)
	} else if how == 1 {
		return fmt.Sprintf("cut %s at %d", path, at), r.post.bodiesIn(data, at, len(data)), os.Truncate(path, int64(at))
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return "", nil, err
	}
	_, err = file.WriteAt([]byte{data[at] ^ 0x55}, int64(at))
	return fmt.Sprintf("changed byte %d of %s", at, path), r.post.bodiesIn(data, at, at), errors.Join(err, file.Close())
}

// damage spoils a file of a side that is down, and ends once `twinbox verify` has had all of it repaired.
func (r *Run) damage(kind string, side int, files func() []string, mend func()) error {
	defer r.note(kind, side)()
	if kind == spoiled {
		defer r.note(down, side)() // it restarts itself when it finds out
	}
	var err error
	started := r.restart(side, func(s *Server) {
		s.kill()
		e := Event{Op: "damage", Flag: kind, Side: side, Start: r.now()}
		e.Text, e.Mail, err = r.spoil(files())
		r.add(e)
	}, 0, 1000)
	if err := errors.Join(err, started, r.hold(mend, 1500, 4000)); err != nil {
		return err
	}
	var out string
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(200 * time.Millisecond) {
		r.await(caughtUp, time.Minute)
		// It compares only accounts that are quiet for a moment.
		r.gate.Lock()
		out, err = r.servers[side].command("verify")
		if r.gate.Unlock(); err == nil {
			break
		}
	}
	r.want(err == nil, "D30", 0, side, "a minute after damage to its %s, verify says: %.400s", kind, out)
	return os.RemoveAll(filepath.Join(r.servers[side].data(), "meta-damaged"))
}

func (r *Run) spoilMetadata(side int) error {
	mend := func() {}
	if r.dice.IntN(2) == 0 {
		mend = r.cut()
		r.rest(3000, 4000)
	}
	pattern := pick(r.dice, []string{"meta/*.sst", "meta/*.sst", "meta/*.log", "meta/*.log", "meta/MANIFEST-*", "outbox/changes-*", "outbox/base-*"})
	return r.damage(spoiled, side, func() []string {
		files, _ := filepath.Glob(filepath.Join(r.servers[side].data(), pattern))
		return files
	}, mend)
}

// spoilBodies damages only what the peer has too.
func (r *Run) spoilBodies(side int) error {
	r.gate.Lock()
	r.await(Status.safe, time.Minute)
	defer r.note(down, side)()
	r.servers[side].kill()
	r.gate.Unlock()
	mend := func() {}
	if r.dice.IntN(2) == 0 {
		mend = r.cut()
	}
	return r.damage(rotten, side, func() []string {
		files, _ := filepath.Glob(filepath.Join(r.servers[side].data(), "bodies/*.seg"))
		more, _ := filepath.Glob(r.servers[side].path("volume?/disk/bodies/*.seg"))
		return append(files, more...)
	}, mend)
}

func (r *Run) power(side int) error {
	mend, both := func() {}, r.dice.IntN(3) == 0
	if r.dice.IntN(3) == 0 {
		mend = r.cut()
		r.rest(2500, 4000)
	}
	var err error
	if both {
		defer r.note(down, 1-side)()
	}
	started := r.restart(side, func(s *Server) {
		other := make(chan error, 1)
		go func() {
			defer close(other)
			if both {
				other <- r.servers[1-side].cutPower()
			}
		}()
		err = errors.Join(s.cutPower(), <-other)
	}, 0, 2500)
	return errors.Join(err, started, r.servers[1-side].start(), r.hold(mend, 0, 3000))
}

func (r *Run) slowDisk(side int) error {
	defer r.note(slowDisk, side)()
	disk := r.servers[side].disk
	err := disk.limit(pick(r.dice, []int{30, 60, 150}), 0)
	if r.rest(3000, 5000); r.dice.IntN(2) == 0 {
		_ = r.hold(r.cut(), 3000, 4000)
	}
	r.rest(3000, 5000)
	return errors.Join(err, disk.limit(0, 0))
}

func (r *Run) hangDisk(side int) error {
	defer r.note(down, side)()
	err := r.servers[side].disk.limit(0, 2)
	r.rest(1000, 6000)
	return errors.Join(err, r.servers[side].disk.limit(0, 0))
}

func (r *Run) fillDisk(side int) error {
	defer r.note(down, side)()
	path := filepath.Join(r.servers[side].disk.path, "filler")
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(100 * time.Millisecond) {
		_ = syscall.Fallocate(int(file.Fd()), 0, 0, 1<<40) // it fails once it has taken everything
	}
	err = errors.Join(file.Close(), os.Remove(path))
	recovered := r.await(func(s Status) bool { return s.current() && !s.Sides[side].Full }, time.Minute)
	r.want(recovered, "D3", 0, side, "a minute after its disk had room again, the side had not recovered")
	return err
}
