package standin_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// Bug PC3.
func TestDeletedMailOutlastsADiskThatIsLostWhileThePeerCatchesUp(t *testing.T) {
	// The tombstones cross at once, then the live mail, and the deleted mail last.
	for name, live := range map[string]int{"on live mail": 10, "on deleted mail alone": 0} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.KeepDeleted = time.Hour
				s.Pair()
				s.Part()
				s.SendAndDelete(a, users[0], "deleted", 10, 200_000)
				s.send("live", live, 200_000, instant)
				s.Wire.Limit(50 << 10)
				s.Rejoin()
				time.Sleep(10 * time.Second)
				next := s.destroy(a)
				s.Wire.Limit(0)
				s.Restart(a, next)
				s.rest()
				s.WantBinned("after the loss", users[0], 10, 10)
				s.WantBinsReadable(users[0])
			}, byDefault, third)
		})
	}
}

// Bug DB4. The new disk has copied the records before the stream brings their bodies.
func TestDeletedMailFromALateStreamGetsToBothDisks(t *testing.T) {
	// A record whose body doesn't come is taken back, but not under a hold.
	for _, held := range []bool{false, true} {
		t.Run(fmt.Sprint("held ", held), func(t *testing.T) {
			tell(t, func(s *story) {
				s.KeepDeleted = time.Hour
				s.Pair()
				s.Part()
				s.SendAndDelete(a, users[0], "deleted", 10, 200_000)
				s.Wire.Limit(20 << 10)
				s.Rejoin()
				time.Sleep(5 * time.Second)
				s.SetHold(users[0], held)
				time.Sleep(time.Second)
				s.thirds[0].away.Store(true)
				next := s.destroy(a)
				s.Wire.Limit(0)
				s.Restart(a, next)
				time.Sleep(30 * time.Second)
				s.thirds[0].away.Store(false)
				s.rest()
				s.WantBinned("after the loss", users[0], 10, 10)
				s.WantBinsReadable(users[0])
			}, third)
		})
	}
}

// Bug LG1.
func TestMailThatAScriptDiscardsOutlastsALoneSidesDisk(t *testing.T) {
	tell(t, func(s *story) {
		s.pairWithScript("discard;")
		s.Settle()
		s.Stop(b)
		time.Sleep(rig.Bound)
		for i := range 3 {
			s.Must(s.offer(a, fmt.Sprint("discarded ", i)))
		}
		s.replace()
		rig.ExpectMessages(s.Rig, "after the loss", users[0], 0)
		s.WantBinned("after the loss", users[0], 3, 3)
		s.WantBinsReadable(users[0])
	}, byDefault, third)
}

// Bug LG13.
func TestMailThatAScriptDiscardsIsOnBothDisksWhenItIsAnswered(t *testing.T) {
	tell(t, func(s *story) {
		s.pairWithScript("discard;")
		s.SetHold(users[0], true)
		s.Settle()
		s.Wire.SetRoundTrip(20 * time.Millisecond)
		for i := range 3 {
			s.Must(s.offer(a, fmt.Sprint("discarded ", i)))
		}
		s.Restart(a, s.destroy(a))
		s.rest()
		rig.ExpectMessages(s.Rig, "after the loss", users[0], 0)
		s.WantBinned("after the loss", users[0], 3, 3)
		s.WantBinsReadable(users[0])
	}, control)
}

// Bug LG1.
func TestAStandInThatCatchesUpGetsTheMailThatCameAndWentMeanwhile(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.thirds[0].away.Store(true)
		s.SendAndDelete(a, users[0], "deleted", 10, 2000)
		s.thirds[0].away.Store(false)
		s.awaitWhole(a)
		s.replace()
		s.WantBinned("after the loss", users[0], 10, 10)
		s.WantBinsReadable(users[0])
	}, third)
}

// Bug KL3.
func TestDeletedMailOutlastsTheDiskThatHasReadItFromTheStandIn(t *testing.T) {
	for _, held := range []bool{false, true} {
		t.Run(fmt.Sprint("held ", held), func(t *testing.T) {
			tell(t, func(s *story) {
				s.Pair()
				s.SetHold(users[0], held)
				s.Settle()
				s.Stop(b)
				time.Sleep(rig.Bound)
				s.SendAndDelete(a, users[0], "deleted", 10, 200_000)
				next := s.destroy(a)
				s.Wire.Limit(20 << 10)
				s.boot(b)
				s.Restart(a, next)
				time.Sleep(30 * time.Second)
				next = s.destroy(b)
				s.Wire.Limit(0)
				s.Restart(b, next)
				s.rest()
				s.WantBinned("after both losses", users[0], 10, 10)
				s.WantBinsReadable(users[0])
			}, third)
		})
	}
}

// Bug LX2.
func TestAStreamWithMoreDeletedMailThanFitsIsRead(t *testing.T) {
	tell(t, func(s *story) {
		usual := s.Tweak
		s.crowded = true
		s.Tweak = func(o *node.Options) {
			if usual(o); o.Side == b {
				o.DiskBudget = 24 << 20
			}
		}
		s.alone()
		s.deliverToAll(a, "first")
		for i := range 8 {
			s.SendAndDelete(a, users[0], fmt.Sprint("fetched ", i), 5, 1<<20)
		}
		s.deliverToAll(a, "last")
		want := s.mailOf(a)
		s.replace()
		s.expectOnBoth(want, "after the loss")
	}, third)
}
