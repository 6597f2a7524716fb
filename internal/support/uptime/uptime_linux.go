// Package uptime reads the clock that goes on while the machine is suspended, as Go's monotonic one does not.
package uptime

import (
	"time"

	"golang.org/x/sys/unix"
)

// Read returns the time since the machine booted.
func Read() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // every kernel that Go runs on has it
	return time.Duration(t.Nano())
}
