package server

import (
	"slices"
	"strings"
	"testing"
)

// Bug GV6.
func TestAReloadTakesAStandInOutButAddsNone(t *testing.T) {
	for latest, want := range map[string][]string{
		"x y": {"x", "y"}, "z y": {"z", "y"}, "y": {"", "y"}, "": {"", ""}, "z": {"x", "y"}, "x y z": {"x", "y"},
	} {
		if got := standInsInPlaceOf([]string{"x", "y"}, strings.Fields(latest)); !slices.Equal(got, want) {
			t.Errorf("%q: got %q, want %q", latest, got, want)
		}
	}
}
