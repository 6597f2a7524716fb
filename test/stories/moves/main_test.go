// Package moves_test checks that mail and rights outlast moves between folders, accounts and pairs.
package moves_test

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
