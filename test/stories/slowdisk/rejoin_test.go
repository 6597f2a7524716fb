package slowdisk_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug SW1. It takes a race at the moment of the meeting, so the story is told several times.
func TestAMeetingWithASlowDiskDelaysNoPollForLong(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "SW1", `a poll at \S+ took \S+, with error <nil>`) {
		return
	}
	for try := range 4 {
		rig.AtEachHome(t, fmt.Sprint("try ", try), partFromASlowDisk(1500*time.Millisecond))
	}
}
