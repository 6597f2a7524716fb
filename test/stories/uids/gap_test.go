package uids_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// showElsewhere has b show a UID that a lacks, in another account. Its witness can then rule nothing out.
func (s *story) showElsewhere() {
	s.Part()
	s.Must(s.Send(b, "somebody else", "theirs", 100))
	s.Must(s.Read(b, "somebody else"))
}

func TestALostDiskLeavesASmallGapInAQuietFolder(t *testing.T) {
	tellAll(t, func(s *story) {
		s.showElsewhere()
		s.lose(b)
		s.replace(b, true)
		s.expectGap(a, s.smallGap(), s.smallGap())
		s.expectValidities(1)
	})
}

func TestSoDoesALostMachineThatWasDeclaredGone(t *testing.T) {
	tellAll(t, func(s *story) {
		s.lose(b)
		s.Must(s.Sides[a].DeclarePeerGone())
		s.replace(b, false)
		s.expectGap(b, s.smallGap(), s.smallGap())
		s.expectValidities(1)
	})
}

func TestAMachineThatJustTurnsUpLeavesAWideGapUnlessARegistrarVouches(t *testing.T) {
	tellAll(t, func(s *story) {
		s.lose(b)
		if s.replace(b, false); s.third != nil {
			s.expectGap(a, gapWith, gapWith)
		} else {
			s.expectGap(a, 2*wideGap, 3*wideGap)
		}
		s.expectValidities(1)
	})
}

func TestAPlainRestartLeavesNoGap(t *testing.T) {
	tellAll(t, func(s *story) {
		for side := range s.Sides {
			s.Restart(side, s.Sides[side].FS)
			s.rest()
		}
		s.RestartBoth()
		s.rest()
		s.expectGap(a, 0, 0)
		if s.upload(mailboxHome(s), 1); s.look(b).Next != 5 {
			s.T.Errorf("after four messages UIDNEXT is %d", s.look(b).Next)
		}
		s.expectValidities(1)
	})
}

func mailboxHome(s *story) int { return int(mailbox.Home(s.account)) }

func TestALinkedPairTakesALargeUploadWithNoWaitAndNoNewUIDValidity(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, set := range []setting{{home: a}, {home: b, registrar: true}} {
		tell(t, set, func(s *story) {
			s.KeepsTheLink(func() { s.upload(b, 200_000) })
			s.lose(b)
			s.Must(s.Sides[a].DeclarePeerGone())
			s.goesOn(a)
			s.expectValidities(1)
		})
	}
}

// The leader is far ahead of its peer, so no verdict brings that a new limit in time: the link carries a thousand changes a second.
//
// Bug UL1.
func TestARaiseDoesNotWaitBehindABacklog(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	if isolate.KnownBug(t, "UL1", `(an upload|a look) at \S+ took \S+, with error <nil>`) {
		return
	}
	tell(t, setting{home: a, least: 32_768}, func(s *story) {
		s.Part()
		s.upload(a, 16_000)
		s.Wire.Limit(25_000)
		s.Wire.SetRoundTrip(rig.NarrowTrip)
		s.Rejoin()
		s.KeepsTheLink(func() { s.upload(a, 1500) })
		if next := s.look(a).Next; next < 32_768+2048 {
			s.T.Fatalf("at %d the limit has not been passed", next)
		}
		s.lose(a)
		s.Wire.Limit(0)
		s.replace(a, true)
		s.goesOn(b)
		s.expectValidities(1)
	})
}
