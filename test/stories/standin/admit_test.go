package standin_test

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/machines"
)

// rollBack copies a while both sides are stopped, and has it do some work alone, in one run each. It then goes back to that copy.
// It returns the name of the last run, whose stream b keeps.
func (s *story) rollBack(runs ...func()) (machine string) {
	s.Settle()
	s.Stop(b)
	s.Stop(a)
	stopped := s.Image(a, 100)
	for _, work := range runs {
		s.boot(a)
		time.Sleep(rig.Bound)
		work()
	}
	s.kill(a)
	s.thirds[0].away.Store(true) // so the copy passes for the real machine
	s.boot(b)
	s.Restart(a, stopped)
	s.AwaitLink()
	s.Settle()
	s.thirds[0].away.Store(false)
	s.Await("b to keep each run's stream", func() bool { return len(s.status(b).Kept) == len(runs) })
	return s.status(b).Kept[len(runs)-1].Machine
}

// Bug K167.
func TestAllOfAStreamsChangesCanBeAdmitted(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "flagged", "moved", "deleted")
		var want mail
		machine := s.rollBack(func() {
			s.deliverToAll(a, "new", "came and went")
			s.run(a, users[0], `UID STORE <flagged> +FLAGS (\Flagged)`, "CREATE Work", "UID MOVE <moved> Work")
			s.expunge(a, users[0], "deleted")
		}, func() {
			s.run(a, users[0], `UID STORE <new> +FLAGS (\Seen)`, "UID MOVE <new> Work")
			s.expunge(a, users[1], "came and went")
			want = s.mailOf(a)
		})
		s.Must(s.Sides[b].Admit(s.T.Context(), machine, machines.KeepChanges))
		s.rest()
		s.expectOnBoth(want, "once it is admitted")
		s.wantAllowed("once it is admitted")
	}, third)
}

// Bug LG4.
func TestAnAdmittedStreamsDeletedMailIsKept(t *testing.T) {
	for _, changes := range []machines.Changes{machines.DropChanges, machines.KeepChanges} {
		tell(t, func(s *story) {
			s.Pair()
			s.SetHold(users[0], true)
			machine := s.rollBack(func() { s.SendAndDelete(a, users[0], "held", 3, 1000) })
			s.Must(s.Sides[b].Admit(s.T.Context(), machine, changes))
			s.rest()
			rig.ExpectMessages(s.Rig, "once it is admitted", users[0], 0)
			s.WantBinned("once it is admitted", users[0], 3, 3)
			s.WantBinsReadable(users[0])
		}, third)
	}
}

func (r *roster) has(command string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.have, command)
}

// Bug LG14. Bug LG15.
func TestASideTakesBackItsOwnCommandsIfOnlyItsAccountFileIsLost(t *testing.T) {
	for name, away := range map[string]bool{"at its start": false, "from a stand-in that is late": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				older := &roster{}
				s.memos[a], s.memos[b] = &roster{}, &roster{}
				s.alone()
				s.deliverToAll(a, "before")
				s.command(a, "lock")
				s.deliverToAll(a, "after")
				s.memos[a] = older
				s.thirds[0].away.Store(away)
				s.Restart(a, s.kill(a))
				if time.Sleep(rig.Bound); older.has("lock") == away {
					s.T.Errorf("alone, it has the command: %v", !away)
				}
				s.boot(b)
				s.Settle()
				s.bringBack()
				if !older.has("lock") || s.lodgedStreams() > 0 {
					s.T.Errorf("it has %q, and %d streams are left", older.have, s.lodgedStreams())
				}
			}, third)
		})
	}
}
