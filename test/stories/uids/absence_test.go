package uids_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug K107.
func TestABusyFolderOfAnOldSnapshotStartsAgain(t *testing.T) {
	for home := range 2 {
		tell(t, setting{home: home, least: 4096}, func(s *story) {
			s.upload(a, 2000)
			s.rest()
			snapshot := s.Image(a, 0)
			s.upload(a, 3000)
			s.rest()
			s.lose(a)
			s.Stop(b)
			time.Sleep(36 * time.Hour)
			s.Restart(a, snapshot)
			time.Sleep(2 * rig.Bound)
			s.upload(a, 1)
			s.expectValidities(2)

			s.Restart(b, s.Sides[b].FS)
			s.Wire.Repair()
			s.Admit(b)
			s.rest()
			if s.goesOn(a); s.look(a).Messages != 5004 || s.look(a).Ref != s.look(b).Ref {
				s.T.Errorf("side a has %+v, and b %+v", s.look(a), s.look(b))
			}
		})
	}
}

func TestASideThatWasOnlyOffForDaysKeepsItsMailAndAgreesWithItsPeer(t *testing.T) {
	for home := range 2 {
		tell(t, setting{home: home, least: 4096}, func(s *story) {
			s.upload(a, 2000)
			s.rest()
			s.lose(a)
			s.Stop(b)
			time.Sleep(36 * time.Hour)
			for side := range s.Sides {
				s.Restart(side, s.Sides[side].FS)
				time.Sleep(2 * rig.Bound)
				s.upload(side, 1)
			}
			s.Wire.Repair()
			s.rest()
			if s.goesOn(a); s.look(a).Messages != 2005 || s.look(a).Ref != s.look(b).Ref {
				s.T.Errorf("side a has %+v, and b %+v", s.look(a), s.look(b))
			}
		})
	}
}
