// Package sessions_test checks that IMAP and POP3 commands reach the right mail while its UIDs change.
package sessions_test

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
