package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/wire"
)

// errMissed says that every answer of a run was right, but some came late.
var errMissed = errors.New("missed")

// lateCommands is those that took over longWait. It is safe for concurrent use.
type lateCommands struct {
	mu     sync.Mutex
	bursts map[burstKey]burst
}

// A burst is the late commands that went to one side in one second.
type burst struct {
	commands int
	longest  time.Duration
	verb     string // of that one
}

type burstKey struct {
	second int // by the clock of the run's progress lines
	side   wire.Side
	during string
}

func (l *lateCommands) note(key burstKey, verb string, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bursts == nil {
		l.bursts = map[burstKey]burst{}
	}
	b := l.bursts[key]
	b.commands++
	if took > b.longest {
		b.longest, b.verb = took, verb
	}
	l.bursts[key] = b
}

// report says a line for each burst, and returns errMissed if there is any.
func (l *lateCommands) report(f *figures, say func(string, ...any)) error {
	var bySide [2]int
	inOrder := func(x, y burstKey) int { return cmp.Or(x.second-y.second, cmp.Compare(x.side, y.side)) }
	for _, key := range slices.SortedFunc(maps.Keys(l.bursts), inOrder) {
		b := l.bursts[key]
		bySide[key.side] += b.commands
		say("late on side %v: %d sent at %ds, %s; the longest was %s, %.1fs", key.side, b.commands, key.second, key.during, b.verb, b.longest.Seconds())
	}
	for side, n := range bySide {
		f.add(wire.Side(side).String()+".late_commands", n)
	}
	if len(l.bursts) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %d commands on side a and %d on side b took over %v", errMissed, bySide[wire.A], bySide[wire.B], longWait)
}

// describe names a spell by its fault, as the figures do.
func (d *dense) describe(s spell) string {
	if s == 0 {
		return "before any fault"
	}
	earlier := (s - 1) / kindsOfSpell
	for i, fault := range d.Faults {
		if fault == "none" {
			continue
		}
		if earlier == 0 {
			return fmt.Sprintf("%s %d.%s", [...]string{calm: "after", faulty: "during", mending: "in the repair of"}[s.kind()], i+1, fault)
		}
		earlier--
	}
	return "after all faults"
}

// time begins one command, and returns what ends it. A user's turn may have several, and the promise is for each.
func (u *denseUser) time(verb string) (end func()) {
	d := u.run
	began, side, spell := time.Now(), u.side, d.now()
	return func() {
		if took := time.Since(began); took > longWait {
			d.late.note(burstKey{int(began.Sub(d.rig.began).Seconds()), side, d.describe(spell)}, verb, took)
		}
	}
}
