//go:build !linux

package listen

// poll can't tell here, so it has the caller find out by writing.
func poll(uintptr) Presence { return Silent }

func readable(uintptr) bool { return false }

func unacknowledged(uintptr) int { return 0 }
