package main

import "testing"

func TestBugQ14ARenameHasEndedTheSessionsWhenItReturns(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	onA, _ := session(t, p.A, "first@x", "first")
	onB, _ := session(t, p.B, "first@x", "first")
	p.account(p.A, "", "rename first@x second@x")
	if a, b := ended(onA), ended(onB); !a || !b {
		t.Errorf("the session has ended on a: %v, and on b: %v", a, b)
	}
}
