// Package mail_test checks that retries, filing, expiry and undeletion agree on both sides.
package mail_test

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
