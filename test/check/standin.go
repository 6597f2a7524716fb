package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

const portStandIn = 39

// StandIn is `twinbox stand-in`, the pair's third machine.
type StandIn struct {
	program, dir, address string
	process               *exec.Cmd
}

// amendForStandIns adds to a side's settings what -stand-in and -folder-size need.
func (r *Run) amendForStandIns(with *settings) {
	if r.standIn != nil {
		with.more = fmt.Sprintf("stand_in = [%q]\n", r.standIn.address) + with.more
	}
	if r.folderSize != "" {
		with.more = fmt.Sprintf("stand_in_folder_size = %s\n", r.folderSize) + with.more
	}
}

func newStandIn(o options, dir string) *StandIn {
	return &StandIn{program: o.program, dir: filepath.Join(dir, "stand-in"), address: "127.0.0.1:" + strconv.Itoa(o.port+portStandIn)}
}

func (s *StandIn) enrol(side *Server) error {
	line, err := exec.Command(s.program, "stand-in", "enrol", "check", "--config", side.path("twinbox.toml")).Output()
	if err != nil {
		return fmt.Errorf("enrolling the pair: %w", err)
	}
	return os.WriteFile(s.dir+".pairs", line, 0o600)
}

func (s *StandIn) start() error {
	log, err := os.OpenFile(s.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	s.process = exec.Command(s.program, "stand-in", "--dir", s.dir, "--pairs", s.dir+".pairs", "--listen", s.address, "--metrics", "127.0.0.1:0")
	s.process.Stdout, s.process.Stderr = log, log
	return s.process.Start()
}

func (s *StandIn) kill() {
	if s.process != nil && s.process.Process != nil {
		_ = s.process.Process.Kill() // it may just have ended
		_ = s.process.Wait()
	}
}

// lodges reports whether the documents promise that a stand-in has all that a side has acknowledged, if that loses its disk or its whole machine.
// A short lease shortens peer.wait too, to less than the stalls that this program notices.
func (r *Run) lodges(machine bool) bool {
	return r.outdated.Load() <= 0 && r.lease >= defaultLease && (!machine || r.standIn != nil)
}

// loseBeside destroys a side's disk under load, or with -stand-in perhaps its machine. Its peer has been away until then, and back is for that.
func (r *Run) loseBeside(side int, back func() error) error {
	s, machine, peerFirst := r.servers[side], r.standIn != nil && r.dice.IntN(3) > 0, r.dice.IntN(2) == 0
	var err error
	lost := r.emptyDisk(Event{Side: side, Machine: machine, Lodged: r.lodges(machine)}, func() error {
		if machine {
			r.forgetMachine(s)
		}
		if peerFirst {
			err = back()
		}
		return nil
	})
	if !peerFirst {
		err = back()
	}
	return errors.Join(lost, err)
}

// forgetMachine takes from a side that is down all that is not on its data disk: its witness, and the stand-in beside that.
func (r *Run) forgetMachine(s *Server) {
	s.unmet.Lock()
	r.newMachine = s
	files, _ := filepath.Glob(s.path("state/witness*"))
	for _, file := range append(files, s.path("old")) {
		os.RemoveAll(file)
	}
}

func mending(mend func()) func() error {
	return func() error {
		mend()
		return nil
	}
}

func (r *Run) loseWithPeerStopped(side int) error {
	peer, noted := r.servers[1-side], r.note(down, 1-side)
	pick(r.dice, []func(){peer.stop, peer.kill})()
	r.rest(1000, 4000)
	return r.loseBeside(side, func() error {
		defer noted()
		return peer.start()
	})
}

func (r *Run) loseWithPeerCutOff(side int) error {
	mend := pick(r.dice, []func() func(){r.cut, func() func() { return r.silence(true, true) }})()
	r.rest(1000, 5000)
	return r.loseBeside(side, mending(mend))
}

// loseWithPeerLagging keeps the link, but gives the side more mail than that can carry.
func (r *Run) loseWithPeerLagging(side int) error {
	noted, widen, drain := r.note(chokedLink, 0), r.limit(pick(r.dice, []float64{1, 4})), r.pour(int32(1-side), int32(side))
	r.rest(2000, 4000)
	return r.loseBeside(side, mending(func() { drain(); widen(); noted() }))
}

func (r *Run) loseWithPeerCatchingUp(side int) error {
	mend, err := r.outage(1 - side)
	noted, widen := r.note(chokedLink, 0), r.limit(pick(r.dice, []float64{2, 8}))
	mend()
	r.awaitDial()
	r.rest(200, 2500)
	return errors.Join(err, r.loseBeside(side, mending(func() { widen(); noted() })))
}

// replaceMachine loses a machine, and follows the runbook.
func (r *Run) replaceMachine(side int) error {
	s, left := r.servers[side], r.servers[1-side]
	defer os.RemoveAll(left.path("new"))
	return r.emptyDisk(Event{Side: side, Machine: true, Vouched: true, Lodged: r.lodges(true)}, func() error {
		r.forgetMachine(s)
		r.rest(2500, 3500)
		out, err := left.command("replace-peer", "127.0.0.1", "--yes", "--dir", left.path("new"))
		r.want(err == nil, "D31", 0, 1-side, "replace-peer says: %.400s", out)
		return nil
	})
}

// standInAway hangs or kills the stand-in in a partition, and compares the longest answer with that of as long a time before.
func (r *Run) standInAway(int) error {
	defer r.cut()()
	r.rest(3500, 4000)
	watch := func() Time {
		r.longest.Store(0)
		r.rest(4000, 4000)
		return Time(r.longest.Load())
	}
	start, before, hangs := r.now(), watch(), r.dice.IntN(3) > 0
	if hangs {
		_ = r.standIn.process.Process.Signal(syscall.SIGSTOP) // it is our child, and nobody has waited for it
	} else {
		r.standIn.kill()
	}
	r.add(Event{Op: "stand-in-away", Start: start, On: hangs, Waits: []Time{before, watch(), Time(r.lease.Microseconds() / 8)}})
	r.standIn.kill()
	err := r.standIn.start()
	time.Sleep(time.Second)
	return err
}

// quietAccount gets one message at each checkpoint, and no other.
const quietAccount = 150

// probeGap records which UID a quiet folder gives next.
func (r *Run) probeGap() {
	if r.over.Load() { // nobody watches status any more
		return
	}
	defer r.await(Status.safe, time.Minute)
	s := r.dial(quietAccount, 0, false)
	defer s.close()
	const text = "Subject: quiet\r\n\r\n"
	start := r.now()
	if code := s.do("APPEND INBOX {%d+}\r\n%s", len(text), text).find(appendUID); code != nil {
		r.add(Event{Op: "gap", Account: quietAccount, Start: start, Validity: number[uint32](code[1]), Next: number[uint32](code[2]), On: r.standIn != nil})
	}
}

// noteAlarm records whether status and verify tell of changes that went with a disk, and then acknowledges that, as the runbook says.
// earlier is the status before lost bodies were acknowledged.
func (r *Run) noteAlarm(earlier Status) {
	if !r.lostChanges.Load() {
		return
	}
	start := r.now()
	r.await(func(s Status) bool { return !s.wentWithDisk() }, 3*time.Second) // a loss that is made good clears itself
	status := r.latest.Load().Status
	e := Event{Op: "alarm", Start: start, On: status.wentWithDisk(), Count: status.Health}
	if e.On {
		out, err := r.servers[0].command("verify")
		r.want(err != nil, "L1", 0, 0, "status tells of a loss, but verify exits with 0: %.300s", out)
		out, _ = r.servers[0].command("loss", "acknowledge", "--yes")
		cleared := r.await(func(s Status) bool { return s.safe() && !s.wentWithDisk() }, 20*time.Second)
		r.want(cleared, "L1", 0, 0, "a loss that was acknowledged is still reported: %.300s", out)
	}
	if earlier.Sides[0].Lost+earlier.Sides[1].Lost > 0 {
		e.Flag, e.Count, e.Unseen = rotten, earlier.Health, max(earlier.Sides[0].Lost, earlier.Sides[1].Lost)
	}
	r.add(e)
}

func (s Status) wentWithDisk() bool { return s.Sides[0].LostChanges || s.Sides[1].LostChanges }
