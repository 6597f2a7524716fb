package node_test

import (
	"strings"
	"testing"
)

// movedPastAChange has b replace a marked message's flags while a moves it to another account. It returns what FETCH then says.
func movedPastAChange(r *rig, meanwhile func()) string {
	r.pair()
	runCommands(r, a, "team", "SETACL Junk ann lrswite")
	r.must(r.send(a, "ann", "the contract", 100))
	mover := runCommands(r, a, "ann", `STORE 1 +FLAGS (\Deleted)`)
	r.settle()
	meanwhile()
	r.must(mover.do("MOVE 1 " + teams + "Junk"))
	r.wire.repair()
	r.settle()
	return runCommands(r, b, "team", "SELECT Junk").ask("FETCH 1 FLAGS")
}

func answeredApart(r *rig) func() {
	return func() {
		r.part()
		runCommands(r, b, "ann", `STORE 1 FLAGS (\Answered)`)
	}
}

func TestBugB12AMoveToAnotherAccountUndoesNoUndeletion(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		if got := movedPastAChange(r, answeredApart(r)); !strings.Contains(got, "* 1 FETCH") || strings.Contains(got, `\Deleted`) {
			r.t.Errorf("apart: %q", got)
		}
	})
	story(t, func(r *rig) {
		if got := movedPastAChange(r, func() {}); !strings.Contains(got, `\Deleted`) {
			r.t.Errorf("linked, the mark did not go along: %q", got)
		}
	})
}

func TestBugB12AMoveToAnotherAccountKeepsThePeersFlags(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		if got := movedPastAChange(r, answeredApart(r)); !strings.Contains(got, `\Answered`) {
			r.t.Errorf("%q", got)
		}
	})
}
