package uptime

import (
	"testing"
	"time"
)

func TestItCountsAtLeastWhatTheMonotonicClockDoes(t *testing.T) {
	const pause = 20 * time.Millisecond
	before := Read()
	time.Sleep(pause)
	counted := Read() - before
	if counted < pause {
		t.Errorf("it counted %v of %v", counted, pause)
	}
}
