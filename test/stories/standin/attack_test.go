package standin_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// Bug RS1.
func TestADoubtfulStreamWithOnlyAnAccountCommandIsKept(t *testing.T) {
	tell(t, func(s *story) {
		onA := &roster{}
		s.memos[a], s.memos[b] = onA, &roster{}
		s.Pair()
		s.deliverToAll(a, "one")
		s.Settle()
		s.Stop(a)
		stopped := s.Image(a, 100)
		s.Stop(b)
		s.boot(a)
		onA.mu.Lock()
		onA.unshared = []string{"lock"}
		onA.mu.Unlock()
		s.Sides[a].StandIn().LodgeMemos()
		s.kill(a)
		s.memos[a] = &roster{}
		s.thirds[0].away.Store(true) // so the snapshot passes for the real machine, and the later run for a drill
		s.boot(b)
		s.Restart(a, stopped)
		s.AwaitLink()
		s.Settle()
		s.thirds[0].away.Store(false)
		time.Sleep(time.Minute)
		if kept := s.status(b).Kept; len(kept) != 1 || kept[0].Changes != 1 {
			s.T.Errorf("b keeps %+v", kept)
		}
	}, third)
}

// Bug RS2.
func TestASideWithNoStandInReadsItsPeersFolder(t *testing.T) {
	tell(t, func(s *story) {
		both := s.Tweak
		s.Tweak = func(o *node.Options) {
			if both(o); o.Side == b {
				o.StandIns.FolderBudget = 0
			}
		}
		want := s.outage()
		next := s.destroy(a)
		s.boot(b)
		s.Restart(a, next)
		s.expectOnBoth(want, "after the rebuild")
	}, byDefault)
}

// Bug RS3.
func TestALostDisksMoveKeepsWhatAPeerWithNoBinHasDeletedLongAgo(t *testing.T) {
	tell(t, func(s *story) {
		s.KeepDeleted = 0
		s.Pair()
		s.deliverToAll(a, "one")
		s.Settle()
		s.Part()
		for _, u := range users {
			s.run(a, u, "CREATE Work", "UID MOVE <one> Work")
			s.expunge(b, u, "one")
		}
		want := s.mailOf(a)
		next := s.destroy(a)
		time.Sleep(rig.Bound)
		s.boot(b)
		time.Sleep(10 * time.Minute)
		s.Wire.Repair()
		s.Restart(a, next)
		s.expectOnBoth(want, "after the rebuild")
	}, byDefault)
}

// Bug RS4.
func TestAMoveThatALostDiskOverruledKeepsItsFolderAfterTheRebuild(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "one")
		s.Settle()
		s.Part()
		for _, u := range users {
			s.run(b, u, "CREATE Work", "UID MOVE <one> Work")
			time.Sleep(time.Second)
			s.run(a, u, "CREATE Tmp", "UID MOVE <one> Tmp", "SELECT Tmp", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
		}
		want := s.mailOf(b)
		s.thirds[0].away.Store(true)
		s.Restart(a, s.destroy(a))
		s.Wire.Repair()
		s.AwaitLink()
		time.Sleep(time.Minute)
		s.thirds[0].away.Store(false)
		s.expectOnBoth(want, "once the stand-in is back")
	}, third)
}

// Bug RS5.
func TestAFolderThatIsDeletedUnderItsServerIsFilledAgain(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("before", 2, 1000, instant)
		s.Must(s.Sides[a].FS.RemoveAll(node.StandInDir("/state/witness")))
		s.Must(disk.SyncDir(s.Sides[a].FS, "/state"))
		time.Sleep(time.Minute)
		s.send("after", 2, 1000, instant)
		s.replace()
	}, byDefault)
}

// Bug RS6.
func TestAMissingStreamThatALaterOneWentOnFromIsReported(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.Must(s.Send(a, users[0], "first run", 1000))
		dir := node.StandInDir("/state/witness")
		first, err := s.Sides[a].FS.List(dir)
		s.Must(err)
		s.boot(a)
		time.Sleep(rig.Bound)
		s.Must(s.Send(a, users[1], "second run", 1000))
		next := s.destroy(a)
		for _, name := range first {
			s.Must(next.Remove(next.PathJoin(dir, name)))
		}
		s.boot(b)
		s.Restart(a, next)
		s.AwaitLink()
		time.Sleep(time.Minute)
		if kept := s.status(b).Kept; len(kept) != 1 || kept[0].Why != lodging.WhyDamaged || !s.Sides[a].LostDisk().Any() {
			s.T.Errorf("b keeps %+v, and a's alarm is on: %v", kept, s.Sides[a].LostDisk().Any())
		}
	}, byDefault)
}

// Bug RS7.
func TestADrillsStreamStaysDoubtfulWhenItsReadersDiskIsReplaced(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "one")
		s.Settle()
		s.Stop(a)
		clone := s.Image(a, 100)
		s.boot(a)
		s.AwaitLink()
		s.Settle()
		want := s.mailOf(b)
		s.Part()
		s.Restart(a, clone)
		time.Sleep(rig.Bound)
		s.expunge(a, users[0], "one")
		next := s.destroy(a)
		s.Must(next.Remove("/state/witness"))
		s.Wire.Repair()
		s.Restart(a, next)
		for _, when := range []string{"at first", "on b's new disk"} {
			s.AwaitLink()
			time.Sleep(time.Minute)
			s.expect(b, want, when)
			if kept := s.status(b).Kept; len(kept) != 1 {
				s.T.Errorf("%s, b keeps %+v", when, kept)
			}
			s.Restart(b, s.destroy(b))
		}
	}, byDefault)
}
