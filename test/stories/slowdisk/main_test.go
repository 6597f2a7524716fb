// Package slowdisk_test checks that a slow or hung disk delays none of the peer's clients.
package slowdisk_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/rig"
)

const a, b = rig.A, rig.B

func TestMain(m *testing.M) {
	fakeclock.OneThread()
	m.Run()
}
