package main

import "testing"

// Bug OY7.
func TestARestoreIsTakenBackWhereverItsMailIs(t *testing.T) {
	d := newDrill(t)
	restore := "restore account " + d.backup + " first@x"
	expect(t, d.A, restore+" --undo", 0, "0 restored messages")
	d.holds(d.B, "INBOX", "one")
	d.expunge(d.A)
	awaitCalm(t, d.Pair)
	expect(t, d.A, restore+" --into Work", 0, "1 message restored")
	expect(t, d.A, restore+" --undo --dry-run", 0, "1 restored message would be")
	d.holds(d.B, "Work", "one")
	expect(t, d.A, restore+" --undo", 0, "1 restored message taken back")
	d.holds(d.B, "Work")
}
