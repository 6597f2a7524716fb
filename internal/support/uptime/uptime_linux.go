// Package uptime reads the clock that goes on while the machine is suspended, as Go's monotonic one does not.
package uptime

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// fresh is how long a reading is reused, as each takes a system call. No suspend fits in
// that: the monotonic clock counts the milliseconds in which processes and devices are stopped and woken.
const fresh = 100 * time.Microsecond

type reading struct {
	at     time.Time
	uptime time.Duration
}

var last atomic.Pointer[reading]

// Read returns the time since the machine booted.
func Read() time.Duration {
	r := last.Load()
	if r != nil && time.Since(r.at) < fresh {
		return r.uptime
	}
	r = &reading{at: time.Now()}
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // every kernel that Go runs on has it
	r.uptime = time.Duration(t.Nano())
	last.Store(r)
	return r.uptime
}
