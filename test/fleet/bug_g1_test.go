package fleet_test

import (
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// A pipe that nobody reads stands for a disk that hangs.
func TestBugG1AStopEndsThoughTheCopyOfTheDirectoryCannotBeSaved(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	side := f.Pairs[0].A
	must.Eventually(t, func() error { return syscall.Mkfifo(side.Witness+".share.new", 0o600) })
	must.Get(f.Run(t.Context(), "secret-enough\n", "account", "add", "new@example.test"))(t)
	must.Succeed(t, side.Stop())
}
