package faults_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/chaos"
)

// The budget keeps deleted mail from giving way on a machine whose own disk is over 75% full.
func TestUndeletingUnderLoadAndFaults(t *testing.T) {
	playExtra(t, chaos.NewUndeleting(), `disk_budget = "1GiB"`)
}
