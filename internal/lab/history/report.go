package history

import (
	"fmt"
	"strings"
	"time"
)

// Promise names a row of test/README.md.
type Promise string

// The promises.
const (
	Kept        Promise = "kept"
	Bytes       Promise = "bytes"
	NoBounce    Promise = "no-bounce"
	Once        Promise = "once"
	Copies      Promise = "copies"
	SameMessage Promise = "same-message"
	Ascending   Promise = "ascending"
	Validity    Promise = "validity"
	Renumbering Promise = "renumbering"
	Caches      Promise = "caches"
	Deleted     Promise = "deleted"
	Flags       Promise = "flags"
	Moves       Promise = "moves"
	Visible     Promise = "visible"
	Available   Promise = "available"
	Prompt      Promise = "prompt"
	Converges   Promise = "converges"
	Identical   Promise = "identical"
)

// Promises lists them all, in the document's order.
func Promises() []Promise {
	return []Promise{Kept, Bytes, NoBounce, Once, Copies, SameMessage, Ascending, Validity, Renumbering,
		Caches, Deleted, Flags, Moves, Visible, Available, Prompt, Converges, Identical}
}

// maxExamples bounds the violations that a report spells out for one promise.
const maxExamples = 5

// Finding is what a record shows about one promise.
type Finding struct {
	Checks   int      // how often the record put it to the test
	Broken   int      // for how many messages, numbers or requests it failed
	Examples []string // the first few of those
}

// Report is the result of a check.
type Report struct {
	Findings      map[Promise]*Finding
	Events        int
	Faults        int
	Stalls        int           // slow replies that counted as faults; see Options.Timing
	Renumbered    int           // times that a side showed a message under a new UID, but for those that follow
	Rescued       int           // times that it did so just as a deletion met the move that had put the message there
	LongestWait   time.Duration // of a client of a healthy server
	LongestSettle time.Duration

	blamed map[string]bool
}

func newReport() *Report {
	r := &Report{Findings: map[Promise]*Finding{}, blamed: map[string]bool{}}
	for _, p := range Promises() {
		r.Findings[p] = &Finding{}
	}
	return r
}

// holds counts one test of a promise, and passes on its result.
func (r *Report) holds(p Promise, ok bool) bool {
	r.Findings[p].Checks++
	return ok
}

// blame notes a violation, once for each subject however often clients ran into it.
func (r *Report) blame(p Promise, subject, format string, args ...any) {
	key := string(p) + " " + subject
	if r.blamed[key] {
		return
	}
	r.blamed[key] = true
	f := r.Findings[p]
	if f.Broken++; len(f.Examples) < maxExamples {
		f.Examples = append(f.Examples, subject+": "+fmt.Sprintf(format, args...))
	}
}

// Broken lists the promises that the record shows to be broken.
func (r *Report) Broken() []Promise {
	var broken []Promise
	for _, p := range Promises() {
		if r.Findings[p].Broken > 0 {
			broken = append(broken, p)
		}
	}
	return broken
}

// String is a table for people, which ends with one line of key=value.
func (r *Report) String() string {
	var b strings.Builder
	violations := 0
	for _, p := range Promises() {
		f := r.Findings[p]
		verdict := "held"
		switch {
		case f.Broken > 0:
			verdict = fmt.Sprintf("BROKEN for %d", f.Broken)
		case f.Checks == 0:
			verdict = "not tested"
		}
		fmt.Fprintf(&b, "%-13s %9d checks  %s\n", p, f.Checks, verdict)
		for _, example := range f.Examples {
			fmt.Fprintf(&b, "    %s\n", example)
		}
		violations += f.Broken
	}
	fmt.Fprintf(&b, "violations=%d events=%d faults=%d stalls=%d renumbered=%d rescued=%d longest_wait_ms=%d longest_settle_ms=%d",
		violations, r.Events, r.Faults, r.Stalls, r.Renumbered, r.Rescued, r.LongestWait.Milliseconds(), r.LongestSettle.Milliseconds())
	return b.String()
}

// String says which request this is, so that it can be found in the record.
func (e *Event) String() string {
	what := strings.TrimSpace(string(e.Op) + " " + e.Folder)
	if e.Side != "" {
		what += " on " + string(e.Side)
	}
	return fmt.Sprintf("%s at %v (start %d)", what, e.Start, int64(e.Start))
}
