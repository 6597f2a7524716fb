package scenario

import (
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
)

// Each fault here is caused by the lab, or asked of the operator, and returns its repair.
type repair func()

// A fault is a kind of fault, with the words in which an operator is asked for it.
type fault struct {
	kind          history.Fault
	side          history.Side
	cause, repair string
	local         func() chaos.Repair
}

func (s *stage) begin(f fault) repair {
	if s.ctx.Err() != nil {
		return func() {}
	}
	s.say("%s", f.cause)
	var undo chaos.Repair
	if s.lab != nil {
		undo = f.local()
	} else {
		undo = s.operator.Cause(s.ctx, f.kind, f.side, f.cause, f.repair)
	}
	return func() {
		s.say("%s", f.repair)
		s.try(undo())
	}
}

// onSide is begin for a fault of one side, whose name is the %s in both requests.
func (s *stage) onSide(side history.Side, kind history.Fault, cause, repair string, local func(*chaos.Lab, history.Side) chaos.Repair) repair {
	return s.begin(fault{kind, side, fmt.Sprintf(cause, side), fmt.Sprintf(repair, side), func() chaos.Repair { return local(s.lab, side) }})
}

func (s *stage) onLink(kind history.Fault, cause, repair string, local func(*chaos.Lab) chaos.Repair) repair {
	return s.begin(fault{kind, "", cause, repair, func() chaos.Repair { return local(s.lab) }})
}

const (
	startSide = "start %s, and wait until it listens"
	healLink  = "heal the link"
)

func (s *stage) kill(side history.Side) repair {
	return s.onSide(side, history.Kill, "kill %s", startSide, (*chaos.Lab).Kill)
}

func (s *stage) stop(side history.Side) repair {
	return s.onSide(side, history.Stop, "stop %s with SIGTERM", startSide, (*chaos.Lab).Stop)
}

func (s *stage) cutPower(side history.Side) repair {
	return s.onSide(side, history.Kill, "cut the power of %s", startSide, (*chaos.Lab).CutPower)
}

func (s *stage) freeze(side history.Side) repair {
	return s.onSide(side, history.Pause, "freeze %s", "thaw %s", (*chaos.Lab).Pause)
}

func (s *stage) hang(side history.Side) repair {
	return s.onSide(side, history.BadDisk, "hang the disk of %s", "release the disk of %s", (*chaos.Lab).Hang)
}

func (s *stage) slow(side history.Side, iops int) repair {
	return s.onSide(side, history.SlowDisk, fmt.Sprintf("slow the disk of %%s to %d operations a second", iops), "release the disk of %s",
		func(l *chaos.Lab, side history.Side) chaos.Repair { return l.Slow(side, iops) })
}

// replaceDisk waits for the witness first, as the runbook has an operator do.
func (s *stage) replaceDisk(side history.Side) repair {
	s.awaitClear()
	return s.onSide(side, history.LoseDisk, "kill %s and empty its data folder, but keep its witness", startSide,
		func(l *chaos.Lab, side history.Side) chaos.Repair { return l.LoseDisk(side, chaos.Disk{}) })
}

func (s *stage) mute(side history.Side) repair {
	return s.onLink(history.Link, fmt.Sprintf("drop what %s sends on the link", side), healLink,
		func(l *chaos.Lab) chaos.Repair { return l.Mute(side) })
}

func (s *stage) cut() repair {
	if s.lab != nil && s.lab.Pair.A.Site != nil {
		return s.onLink(history.Link, "cut the link", healLink, func(l *chaos.Lab) chaos.Repair { return l.Drop("", a, b) })
	}
	return s.onLink(history.Link, "cut the link", healLink, (*chaos.Lab).Cut)
}

func (s *stage) silence() repair {
	return s.onLink(history.Link, "drop all that is sent on the link", healLink, (*chaos.Lab).Silence)
}

// narrow does nothing for a width of zero.
func (s *stage) narrow(mbit float64) repair {
	if mbit == 0 {
		return func() {}
	}
	return s.onLink(history.NarrowLink, fmt.Sprintf("narrow the link to %g Mbit/s", mbit), "widen the link again",
		func(l *chaos.Lab) chaos.Repair { return l.Narrow(int64(bytesPerSecond(mbit))) })
}

func bytesPerSecond(mbit float64) float64 { return mbit * 1e6 / 8 }

// lengthen sets the link's round trip. That is no fault.
func (s *stage) lengthen(roundTrip time.Duration) {
	if s.lab != nil {
		s.lab.SetDelay(roundTrip / 2)
		return
	}
	s.try(s.operator.Ask(s.ctx, fmt.Sprintf("set the link's round trip to %v", roundTrip)))
}

// comeBack repairs an outage or a cut, and returns since when the sides could talk.
// An operator may say so late, so then it goes by when they linked, if that is earlier.
func (s *stage) comeBack(repair repair) history.Time {
	asked := s.Now()
	repair()
	if first, ok := s.links.firstUp(asked); ok && s.lab == nil {
		return first
	}
	return s.Now()
}
