package faults_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
)

func TestALostDiskIsRebuiltFromThePeer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		victim          history.Side
		backup, machine bool
	}{
		"old disk":                  {a, true, false},
		"old disk and old witness":  {b, true, true},
		"empty disk":                {b, false, false},
		"empty disk and no witness": {a, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t).underLoad()
			early, deleted := s.deliver(test.victim), s.deliver(test.victim)
			var disk chaos.Disk
			if test.backup {
				var err error
				disk, err = s.Backup(test.victim)
				s.must(err)
				s.relink()
			}
			late := s.deliver(test.victim)
			s.remove(test.victim, deleted)

			disk.Machine = test.machine
			s.must(s.LoseDisk(test.victim, disk)())
			meanwhile := s.deliver(test.victim)
			s.eventually(func() error { // it may refuse for a while, but its first answer must be right
				view, err := s.Look(test.victim, s.account, inbox)
				if err == nil && (chaos.EntryOf(view, late).UID == 0 || chaos.EntryOf(view, deleted).UID != 0) {
					t.Errorf("the rebuilt side shows a stale inbox: %+v", view)
				}
				return err
			})
			s.relink()
			s.bothHold(inbox, early, late, meanwhile)
			s.finish()
		})
	}
}

func TestARestoredBackupHandsOverWhatThePeerNeverSaw(t *testing.T) {
	s := newScene(t)
	delivered, appended, moved, returned := s.deliver(a), s.NewMessage(), s.deliver(a), s.deliver(a)
	session, _ := s.open(a)
	s.must(session.Append(inbox, appended))

	heal := s.Cut()
	unshared := s.deliver(a)
	s.remove(a, delivered)
	s.remove(a, appended)
	s.flag(a, moved, `\Seen`, true)
	s.move(a, moved, work)
	s.move(a, returned, kept)
	view, err := session.Look(kept)
	s.must(err)
	s.must(session.Move(chaos.EntryOf(view, returned), inbox))
	s.holds(a, inbox, unshared, returned) // so its first UID must never come back
	disk, err := s.Backup(a)
	s.must(err)
	s.deliver(a) // only the lost disk holds this one, so it is lost too
	replace := s.LoseDisk(a, disk)
	s.must(s.Server(a).WipeStandIn()) // or that would hand over all of this
	s.relink(replace, heal)

	s.bothHold(inbox, unshared, returned)
	s.bothHold(work, moved)
	s.finish()
}

func TestARestartedSideServesWhileItsPeerIsDown(t *testing.T) {
	s := newScene(t)
	before := s.deliver(b)
	startB := s.Kill(b)
	s.must(s.Kill(a)())
	after := s.deliver(a)
	s.holds(a, inbox, before, after)
	s.relink(startB)
	s.finish()
}

func TestAnOldDiskWithItsPeerDownTakesMailButShowsNone(t *testing.T) {
	s := newScene(t)
	disk, err := s.Backup(a)
	s.must(err)
	s.relink()
	forgotten := s.deliver(a)
	s.bothHold(inbox, forgotten)
	startB := s.Kill(b)
	s.must(s.LoseDisk(a, disk)())

	taken := s.deliver(a)
	s.must(s.Kill(a)()) // a restart must not make the disk look current
	if view, err := s.Look(a, s.account, inbox); err == nil {
		t.Errorf("an old disk was served: %+v", view)
	}
	s.relink(startB)
	s.bothHold(inbox, forgotten, taken)
	s.finish()
}

func TestAPlannedRestartCostsNoWaitAndNoRenumbering(t *testing.T) {
	// With a lease this long, waiting it out would make the clients below time out.
	const config = "[peer]\nlease = '1m'"
	s := newSceneWith(t, func(p *pair.Pair) error { return errors.Join(p.A.Configure(config), p.B.Configure(config)) }).underLoad()
	s.Part = nil                                // so would the last reading, if it cut the link
	s.Pair.Wire.SetDelay(20 * time.Millisecond) // so that its last word is still on the way when a side exits
	var mail []chaos.Message
	for _, side := range history.Sides() {
		start := s.Stop(side)
		m := s.deliver(side.Other())
		shown := s.entry(side.Other(), inbox, m)
		s.must(start())
		if now := s.entry(side, inbox, m); now.UID != shown.UID {
			t.Errorf("restarting %s changed UID %d to %d", side, shown.UID, now.UID)
		}
		s.relink()
		mail = append(mail, m)
	}
	s.bothHold(inbox, mail...)
	s.finish()
}

func TestADamagedBodyIsFetchedFromThePeer(t *testing.T) {
	s := newScene(t)
	m, err := s.Damage(t.Context(), a, s.account)
	s.must(err)
	s.relink(s.Stop(a)) // so that it has no good copy in memory
	s.must(s.Reread(a, s.account, m))

	// The repair lasts: it needs the peer only once.
	heal := s.Cut()
	s.must(s.Kill(a)())
	s.must(s.Reread(a, s.account, m))
	s.relink(heal)
	s.finish()
}

func newSceneWithDisks(t *testing.T) *scene {
	return newSceneWith(t, func(p *pair.Pair) error {
		unmount, err := chaos.MountDisks(p, "")
		if err != nil {
			t.Skip(err)
		}
		t.Cleanup(unmount)
		return nil
	})
}

func TestAFullDiskDefersMailButAllowsReadingAndDeleting(t *testing.T) {
	s := newSceneWithDisks(t)
	doomed, stays := s.deliver(a), s.deliver(a)
	free := s.Fill(a)
	mail := []chaos.Message{stays}
	var deferred chaos.Message
	s.eventually(func() error { // what it has set aside may last for a while
		deferred = s.NewMessage()
		if s.Deliver(a, s.account, inbox, deferred) != nil {
			return nil
		}
		mail = append(mail, deferred)
		return errors.New("a full disk still takes mail")
	})
	s.with(a, stays, (*chaos.Session).Fetch)
	s.remove(a, doomed)
	mail = append(mail, s.deliver(b), deferred)

	s.must(free())
	s.eventually(func() error { return s.Deliver(a, s.account, inbox, deferred) })
	s.relink()
	s.bothHold(inbox, mail...)
	s.finish()
}

func TestADiskThatIsKeptFullStopsNoServer(t *testing.T) {
	s := newSceneWithDisks(t).underLoad()
	doomed, stays := s.deliver(a), s.deliver(a)
	free := sync.OnceValue(s.KeepFull(a))
	t.Cleanup(func() { _ = free() })
	session, view := s.open(a)
	// The load's changes use up the logs too, and on a slow machine they are the larger part.
	before, removed := s.Changes(), false
	for entry, set := chaos.EntryOf(view, stays), true; session.Store(entry, `\Flagged`, set) == nil; set = !set {
		if changes := s.Changes() - before; changes >= 750 && !removed { // more than its first log holds
			s.remove(a, doomed)
			removed = true
		} else if changes >= 100_000 {
			t.Fatal("a full disk takes changes without end")
		}
	}
	t.Logf("it refused after %d changes", s.Changes()-before)
	if !removed {
		t.Fatal("that is too few")
	}
	s.with(a, stays, (*chaos.Session).Fetch)
	diverted := s.deliver(b)
	s.look(b, inbox)

	s.must(free())
	deferred := s.NewMessage()
	s.eventually(func() error { return s.Deliver(a, s.account, inbox, deferred) })
	s.relink()
	s.bothHold(inbox, stays, diverted, deferred)
	s.finish()
}

// Reading an account pulls it to the front, so to see that it isn't the reader
// who makes mail cross, cut the link again before looking.
func TestMailCrossesWithNobodyReading(t *testing.T) {
	s := newScene(t)
	heal := s.Cut()
	for wait := 2 * time.Second; ; wait *= 2 {
		m := s.deliver(a)
		s.must(heal())
		time.Sleep(min(wait, history.ConvergeLimit))
		heal = s.Cut()
		if chaos.EntryOf(s.look(b, inbox), m).UID != 0 {
			s.with(b, m, (*chaos.Session).Fetch)
			break
		}
		if wait >= history.ConvergeLimit {
			t.Fatalf("mail had not crossed after %v", history.ConvergeLimit)
		}
	}
	s.relink(heal)
	s.finish()
}
