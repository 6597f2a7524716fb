//go:build !linux

package uptime

import "time"

// Read returns 0, which leaves it to the time of day to show a suspend.
func Read() time.Duration { return 0 }
