package uids_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug FR7.
func TestADiskThatGoesBackIntoAPartitionLeavesASmallGap(t *testing.T) {
	tellAll(t, func(s *story) {
		s.Part()
		time.Sleep(rig.Bound)
		s.upload(a, 2)
		s.upload(b, 2)
		snapshot := s.Image(b, 0)
		s.upload(b, 2)
		s.Restore(b, snapshot)
		s.Start(b)
		s.Wire.Repair()
		s.AwaitLink()
		s.rest()
		s.expectGap(a, 0, s.smallGap()+2048)
		s.expectValidities(1)
	})
}
