package main

import (
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
)

// judgeFlags are shared by chaos and check.
type judgeFlags struct {
	// Timing also holds a run to the promised waits. The gain was not measured. It is off because a starved machine really does make
	// clients wait, and make test must pass on one. Use it for long runs on a quiet machine. See journal/history-checker.md.
	Timing bool `help:"Fail on a long wait, and let no slow reply excuse anything. For machines that aren't overloaded."`
}

type checkCommand struct {
	judgeFlags
	Skew    time.Duration `help:"How far the clocks that timed the faults may be from the clients'."`
	StandIn bool          `help:"The pair had a stand-in on a third machine, so a delivery waited only 50 ms for a silent peer."`
	Records []string      `arg:"" type:"existingfile" help:"Records, and lists of faults, in any order."`
}

func (c *checkCommand) Run() error {
	events, err := history.Load(c.Records...)
	if err != nil {
		return err
	}
	return announce(history.Check(events, history.Options{Timing: c.Timing, Skew: c.Skew, StandIn: c.StandIn}))
}

// announce prints a report, and returns an error if a promise was broken.
func announce(report *history.Report) error {
	fmt.Println(report)
	if broken := report.Broken(); len(broken) > 0 {
		return fmt.Errorf("broken promises: %v (test/README.md explains each)", broken)
	}
	return nil
}
