package contention

import (
	"testing"
	"time"
)

// The first two are half a second of a server that shared two cores with nine others.
func TestOnlyLongWaitsForShortRunsMakeACrowd(t *testing.T) {
	const ms = time.Millisecond
	last := usage{time.Minute, time.Minute, 1e6}
	for name, c := range map[string]struct {
		more    usage
		crowded bool
	}{
		"all catch up":         {usage{75 * ms, 2849 * ms, 585}, true},
		"half idle":            {usage{57 * ms, 285 * ms, 1771}, false},
		"three busy processes": {usage{160 * ms, 330 * ms, 60}, false},
		"a thread has ended":   {usage{-900 * ms, -10 * ms, -500}, false},
		"no counts":            {usage{}, false},
	} {
		now := usage{last.ran + c.more.ran, last.waited + c.more.waited, last.runs + c.more.runs}
		if now.crowdedSince(last) != c.crowded {
			t.Errorf("%s: crowded should be %v", name, c.crowded)
		}
	}
}
