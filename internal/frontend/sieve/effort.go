package sieve

import (
	"errors"
	"fmt"
	"time"
)

// A script that is over its limit has no effect. A sender must not be able to bring that about, so
// the effort of looking at his message is counted apart. If that is over its limit, the message is not taken.
// That holds for every script and every part of a message. The limit grows with the message, so that length alone defers none.

// ErrCostly says that the scripts could not decide on a message. It must not be delivered as if they had.
var ErrCostly = errors.New("the message is too much for the recipient's Sieve scripts")

// What things cost, in units of effort.
const (
	stepEffort   = 16   // a command, a test, or one comparison
	memoryEffort = 16   // a byte that is built and may be kept
	partEffort   = 1024 // making ready to read a part of the body
	lookupEffort = 200_000
	paceEffort   = 50_000
)

// costs is a run's effort so far.
type costs struct {
	script, mail int
	reading      bool // it is the mail's, for now
}

// readMail counts all effort as the mail's, until done is called.
func (r *run) readMail() (done func()) {
	before := r.costs.reading
	r.costs.reading = true
	return func() { r.costs.reading = before }
}

func (r *run) spend(effort int) {
	if !r.costs.reading {
		r.spendOwn(effort)
		return
	}
	if r.costs.mail += effort; r.costs.mail > maxReading+byteReading*int(min(r.Size, maxBody)) {
		r.check(fmt.Errorf("%w: its tests had taken too long by line %d", ErrCostly, r.line))
	}
	r.pace(effort)
}

// spendOwn is spend for what is always the script's doing.
func (r *run) spendOwn(effort int) {
	if r.costs.script += effort; r.costs.script > maxEffort {
		r.fail("the script takes too much time or memory")
	}
	r.pace(effort)
}

func (r *run) pace(effort int) {
	all := r.costs.script + r.costs.mail
	if paces := all/paceEffort - (all-effort)/paceEffort; r.Pace != nil && paces > 0 {
		r.check(r.Pace(time.Duration(paces) * paceEffort * (time.Second / maxEffort)))
	}
}

func (r *run) at(line int) {
	r.line = line
	r.spend(stepEffort)
}
