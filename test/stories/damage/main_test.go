// Package damage_test checks that damaged bodies and metadata are found, repaired or reported.
package damage_test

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
