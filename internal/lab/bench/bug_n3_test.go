package bench

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

// The servers and the attacker get two cores each, so that the attack upsets no other test.
func TestBugN3OtherUsersKeepTheirTargetBesideAFloodOfFilteredMail(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Setenv("GOMAXPROCS", "2")
	passes("bully --scheme PLAIN --mean 2000 --rate 30 --calm 1s --duration 3s --attacks sieve-crowd")(t)
}
