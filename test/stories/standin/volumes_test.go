package standin_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/volume"
)

const (
	doomed = "/two"
	grace  = time.Minute
)

// useVolumes holds from a's next start, for as long as it has that machine.
func (s *story) useVolumes(paths ...string) {
	fs, tweak := s.Sides[a].FS, s.Tweak
	for _, path := range paths {
		s.Must(disk.MakeDir(fs, path))
	}
	s.Tweak = func(o *node.Options) {
		tweak(o)
		if _, err := s.Sides[o.Side].FS.Stat(doomed); err == nil {
			o.Volumes, o.VolumeGrace = paths, grace
		}
	}
}

// addVolume leaves all mail so far on one of a's two volumes, and none in the ring.
func (s *story) addVolume() {
	s.AwaitEmptyRing(a)
	s.useVolumes(doomed, "/one")
	s.boot(a)
}

func (s *story) unmount() (mount func()) {
	fs := s.Sides[a].FS
	s.Must(errors.Join(fs.Rename(doomed, "/away"), disk.MakeDir(fs, doomed)))
	return func() { s.Must(errors.Join(fs.RemoveAll(doomed), fs.Rename("/away", doomed))) }
}

func (s *story) awaitVolume(state volume.State) {
	s.T.Helper()
	is := func(v body.VolumeStats) bool { return v.Path == doomed && v.State == state }
	for began := time.Now(); !slices.ContainsFunc(s.Sides[a].Status().Bodies.Volumes, is); time.Sleep(time.Second) {
		if time.Since(began) > 2*grace {
			s.T.Fatalf("the volume is not %s: %+v", state, s.Sides[a].Status().Bodies.Volumes)
		}
	}
}

// Bug VT1.
func TestWhatADeadVolumeHadAnsweredAloneComesBack(t *testing.T) {
	tell(t, func(s *story) {
		s.useVolumes(doomed)
		want := s.outage()
		s.awaitWhole(a)
		s.addVolume()
		s.unmount()
		s.awaitVolume(volume.Missing)
		s.boot(b)
		s.awaitVolume(volume.Dead)
		s.expectOnBoth(want, "after the refill")
		if got := s.mailOf(a); !maps.Equal(got.numbers, want.numbers) {
			s.T.Errorf("the UIDs are %v, and were %v", got.numbers, want.numbers)
		}
	}, byDefault, third)
}

func TestAStandInThatIsAwayWhenAVolumeDiesBringsItsMailLater(t *testing.T) {
	tell(t, func(s *story) {
		s.useVolumes(doomed)
		s.alone()
		s.send("lodged", 4, 3000, instant)
		s.addVolume()
		s.thirds[0].away.Store(true)
		s.unmount()
		s.boot(b)
		s.awaitVolume(volume.Dead)
		s.AwaitLosses(a, 0, 4, slices.Sorted(slices.Values(users))...)
		s.thirds[0].away.Store(false)
		s.AwaitLosses(a, 0, 0)
		s.AwaitLosses(b, 0, 0)
		s.rest()
		s.Converge()
	}, third)
}

func TestAStandInMendsDamagedMailThatThePeerNeverHad(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("lodged", 2, 3000, instant)
		s.AwaitEmptyRing(a)
		s.DamageBody(a, users[0], "lodged 0")
		s.boot(b)
		s.rest()
		s.AwaitLosses(a, 0, 0)
		s.AwaitLosses(b, 0, 0)
		s.Converge()
	}, byDefault, third)
}

// Bug VT1.
func TestAStandInMendsMailThatLiesBeyondDamageToItsStream(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("lodged", 20, 3000, instant)
		s.AwaitEmptyRing(a)
		m := s.thirds[0]
		image := m.image()
		for _, file := range s.Files(image, "/stand-in/a-*.stream") {
			s.Spoil(image, file, func(data []byte) []byte { return rig.FlipAt(10)(bytes.TrimRight(data, "\x00")) })
		}
		m.away.Store(true)
		s.DamageBody(a, users[0], "lodged 18")
		s.Stop(a)
		m.boot(s.Rig, image)
		m.away.Store(false)
		s.boot(a)
		s.boot(b)
		s.rest()
		s.AwaitLosses(a, 0, 0)
		s.AwaitLosses(b, 0, 0)
		s.Converge()
	}, third)
}

// Bug VT2.
func TestWhatAStandInMissedWhileAVolumeWasAwayIsLodgedWhenItIsBack(t *testing.T) {
	for name, between := range map[string]func(*story){"running": func(*story) {}, "restarted": func(s *story) { s.boot(a) }} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.useVolumes(doomed)
				s.alone()
				s.thirds[0].away.Store(true)
				s.send("on one disk", 4, 3000, time.Minute)
				s.addVolume()
				s.send("on one disk too", 1, 3000, time.Minute)
				s.AwaitEmptyRing(a)
				mount := s.unmount()
				s.awaitVolume(volume.Missing)
				s.thirds[0].away.Store(false)
				time.Sleep(20 * time.Second)
				if st := s.status(a); st.Places[0].Trouble != "" || !st.Exposed {
					s.T.Errorf("the stand-in can't have those bodies, and must take later mail: %+v", st)
				}
				between(s)
				mount()
				s.awaitVolume(volume.Active)
				s.awaitWhole(a)
				time.Sleep(10 * time.Second)
				s.replace()
			}, third)
		})
	}
}
