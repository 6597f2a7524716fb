package uids_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/registrar"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// burst is more messages than lie below a quiet folder's ceiling, with the smallest allowance.
const burst = 34_000

func TestWithNoRegistrarABurstWhileApartCostsOneUIDValidity(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	tell(t, setting{home: a}, func(s *story) {
		s.Part()
		s.upload(b, 128_000)
		s.expectValidities(1)
		s.upload(b, 8_000)
		s.expectValidities(2)
		s.Rejoin()
		s.rest()
		s.goesOn(a)
		s.expectValidities(2)
	})
	tell(t, setting{home: b, least: 32_768}, func(s *story) {
		s.Part()
		s.upload(b, 2*burst)
		s.lose(b)
		s.replace(b, true)
		s.goesOn(a)
		s.expectValidities(2)
	})
}

func TestARegistrarTakesTheRaisesOfASideThatIsApart(t *testing.T) {
	rig.Long(t)
	tellWithRegistrar(t, func(s *story) {
		s.Part()
		s.upload(b, burst)
		s.lose(b)
		s.Restart(a, s.Sides[a].FS)
		s.replace(b, false)
		s.expectGap(a, 0, 4*2*burst)
		s.expectValidities(1)
	})
}

func TestASilentRegistrarCostsAUIDValidityAndNoLongWait(t *testing.T) {
	rig.Long(t)
	tellWithRegistrar(t, func(s *story) {
		s.Part()
		s.third.silent.Store(true)
		s.upload(b, burst)
		s.expectValidities(2)
	})
}

func TestARegistrarThatCannotVouchMeansAWideJump(t *testing.T) {
	rig.Long(t)
	for name, fail := range map[string]func(s *story, older *vfs.MemFS){
		"silent":   func(s *story, _ *vfs.MemFS) { s.third.silent.Store(true) },
		"emptied":  func(s *story, _ *vfs.MemFS) { s.third.swap(vfs.NewCrashableMem()) },
		"restored": func(s *story, older *vfs.MemFS) { s.third.swap(older) },
		"no longer listed": func(s *story, _ *vfs.MemFS) {
			s.third = nil
			s.Restart(a, s.Sides[a].FS)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for home, declare := range []bool{false, true} {
				tell(t, setting{home: home, registrar: true}, func(s *story) {
					older := s.third.swap(nil)
					s.Part()
					s.Rejoin()
					s.rest()
					s.Part()
					s.upload(b, burst)
					s.lose(b)
					if fail(s, older); declare {
						s.Promptly("the declaration", s.Sides[a].DeclarePeerGone)
						s.goesOn(a)
					}
					s.replace(b, true)
					s.goesOn(a)
					s.expectValidities(1)
				})
			}
		})
	}
}

// Bug HL2.
func TestASideThatInsistsWaitsAWhileForASilentRegistrar(t *testing.T) {
	t.Parallel()
	const insist = 20 * time.Second
	for silence, gap := range map[time.Duration][2]int{insist / 2: {gapWith - 2048, gapWith + 2048}, time.Hour: {wideGap, 3 * wideGap}} {
		for home, declare := range []bool{false, true} {
			tell(t, setting{home: home, registrar: true, insist: insist}, func(s *story) {
				s.Part()
				s.upload(b, 10)
				s.lose(b)
				s.third.silent.Store(true)
				defer time.AfterFunc(silence, func() { s.third.silent.Store(false) }).Stop()
				for began := time.Now(); declare; {
					err := s.Sides[a].DeclarePeerGone()
					if declare = errors.Is(err, replica.ErrRegistrarSilent) && time.Since(began) < 2*insist; !declare {
						s.Must(err)
					}
				}
				s.replace(b, false)
				s.expectGap(a, gap[0], gap[1])
				s.expectValidities(1)
			})
		}
	}
}

// Bug HL4.
func TestAnOldDiskLinksWithinAMinuteThoughTheRegistrarIsSilent(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "HL4", `the sides could talk for \S+ before they linked`) {
		return
	}
	const asOnHosts = 5 * time.Minute
	tell(t, setting{home: a, registrar: true, insist: asOnHosts}, func(s *story) {
		older := s.Image(b, 0)
		s.Part()
		s.upload(b, 10)
		s.lose(b)
		s.third.silent.Store(true)
		s.Restore(b, older)
		s.Start(b)
		s.Wire.Repair()
		began := time.Now()
		for !s.Sides[a].Status().Linked && time.Since(began) < 2*asOnHosts {
			time.Sleep(time.Second)
		}
		if s.AwaitLink(); time.Since(began) > time.Minute {
			s.T.Errorf("the sides could talk for %v before they linked", time.Since(began))
		}
		s.rest()
		s.goesOn(a)
	})
}

func TestTheRegistrarRefusesASecondDeclaration(t *testing.T) {
	tellWithRegistrar(t, func(s *story) {
		s.Part()
		s.Must(s.Sides[a].DeclarePeerGone())
		if err := s.Sides[b].DeclarePeerGone(); !errors.Is(err, replica.ErrRefuted) {
			s.T.Errorf("the second declaration: %v", err)
		}
		s.Rejoin()
		s.rest()
		s.lose(a)
		s.Must(s.Sides[b].DeclarePeerGone())
		s.replace(a, false)
		s.expectGap(a, 0, 3*gapWith)
	})
}

// outliveAMachine has the pair replace b, show more, and be lost. Then the first b is back, alone.
func (s *story) outliveAMachine(silent bool) {
	first := s.lose(b)
	s.third.silent.Store(silent)
	s.replace(b, false)
	s.third.silent.Store(false)
	time.Sleep(2 * time.Minute)
	s.upload(a, 10)
	s.lose(a)
	s.Restart(b, first)
	time.Sleep(2 * rig.Bound)
}

// Bug TB1.
func TestTheRegistrarKnowsAMachineThatWasReplaced(t *testing.T) {
	t.Parallel()
	for home, silent := range []bool{false, true} {
		tell(t, setting{home: home, registrar: true}, func(s *story) {
			s.outliveAMachine(silent)
			if err := s.Sides[b].DeclarePeerGone(); !errors.Is(err, replica.ErrRefuted) {
				s.T.Errorf("a declaration on the replaced machine: %v", err)
			}
			s.replace(a, false)
			s.goesOn(b)
		})
	}
}

// rollBack has a show some UIDs after a snapshot, and go back to that while its peer is out of reach.
func (s *story) rollBack(messages int) {
	snapshot := s.Image(a, 0)
	s.upload(a, messages)
	s.rest()
	s.lose(a)
	s.Restart(a, snapshot)
	time.Sleep(2 * rig.Bound)
}

func TestARollbackUsesNoUIDAgainWithinItsSkip(t *testing.T) {
	tellAll(t, func(s *story) {
		s.rollBack(2000)
		before := s.seen[s.validities[0]]
		if s.upload(a, 1); len(s.validities) == 1 && s.look(a).Next <= before {
			s.T.Errorf("new mail is below %d, and clients have seen those below %d", s.look(a).Next, before)
		}
	})
}

func TestARollbackAndALostPeerUseNoUIDAgainBelowTheOldLimit(t *testing.T) {
	rig.Long(t)
	tellAll(t, func(s *story) {
		s.rollBack(15_000)
		s.Stop(b)
		if err := s.Sides[a].DeclarePeerGone(); err == nil {
			s.goesOn(a)
		} else if s.third == nil || !errors.Is(err, replica.ErrRefuted) {
			s.T.Fatal(err)
		}
		s.replace(b, false)
		s.goesOn(a)
	})
}

func TestTheRegistrarChangesOnlyOnceTheSidesHaveLinked(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for home, linked := range []bool{false, true} {
		tell(t, setting{home: home, registrar: true}, func(s *story) {
			next := &thirdMachine{disk: vfs.NewCrashableMem()}
			s.Part()
			s.Tweak = func(o *node.Options) {
				o.Limits.Registrars = []registrar.Offer{{Name: "next", Registrar: registrar.StandIn(next.call)}}
			}
			if s.Restart(a, s.Sides[a].FS); linked {
				s.Restart(b, s.Sides[b].FS)
				s.Rejoin()
				s.rest()
				s.third.silent.Store(true)
				s.Part()
			}
			s.upload(b, burst)
			s.lose(b)
			if s.replace(b, true); linked {
				s.expectGap(a, 0, 4*2*burst)
			} else {
				s.expectGap(a, wideGap/2, 3*wideGap)
			}
			s.expectValidities(1)
		})
	}
}
