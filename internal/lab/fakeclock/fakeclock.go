// Package fakeclock runs tests on the clock of testing/synctest, in a way that the race detector survives.
package fakeclock

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
)

// Test is synctest.Test. A package whose tests call it in parallel must call OneThread in TestMain.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer OneThread()()
	synctest.Test(t, test)
}

// OneThread leaves the race detector one thread: in Go 1.26 it crashes
// when two fire the timers of one fake clock (golang/go#78156).
func OneThread() (undo func()) {
	if !Racing() {
		return func() {}
	}
	before := runtime.GOMAXPROCS(1)
	return func() { runtime.GOMAXPROCS(before) }
}

// Racing reports whether the program was built with the race detector.
func Racing() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
