package standin_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug MX4. The other side has deleted the folder, which only a RENAME that stands would save.
func TestARenameThatIsUndoneMuchLaterSavesNoFolder(t *testing.T) {
	for name, between := range map[string]func(s *story){
		"in the next run": func(s *story) { s.boot(a) },
		"after several":   func(s *story) { s.boot(a); s.send("between", 2, 1000, rig.Bound); s.boot(a) },
		"in a long stream": func(s *story) {
			rig.Long(s.T.(*testing.T))
			s.Must(s.Send(a, users[1], "many", 1000))
			for i := range 20 { // so that few lines are enough
				s.run(a, users[1], fmt.Sprintf("STORE 1 +FLAGS (k%040d)", i))
			}
			s.Multiply(users[1], 15)
			s.awaitWhole(a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.Pair()
				s.Must(s.Send(a, users[0], "old", 1000))
				s.run(a, users[0], "CREATE Work", "COPY 1 Work")
				s.Settle()
				s.Part()
				time.Sleep(rig.Bound)
				s.run(b, users[0], "DELETE Work")
				s.run(a, users[0], "RENAME Work Kept")
				between(s)
				s.run(a, users[0], "RENAME Kept Work")
				s.Restart(a, s.destroy(a))
				s.Wire.Repair()
				s.rest()
				for _, folder := range []string{"Work", "Kept"} {
					if _, shown, err := rig.ReadFolder(s.T.Context(), s.Sides[b].Node, users[0], folder); !errors.Is(err, mailbox.ErrNoFolder) {
						s.T.Errorf("%s is back, with %d messages: %v", folder, len(shown), err)
					}
				}
			}, byDefault)
		})
	}
}

// Bug LG6.
func TestARestartInACatchUpLeavesNoAlarmForALostDisk(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("lodged", 20, 200_000, instant)
		s.Wire.Limit(50 << 10)
		s.boot(b)
		s.AwaitLink()
		s.boot(a)
		time.Sleep(15 * time.Second)
		next := s.kill(a)
		s.Must(next.RemoveAll("/data"))
		s.Wire.Limit(0)
		s.Restart(a, next)
		s.rest()
		if s.Converge(); s.Sides[a].LostDisk().Any() {
			s.T.Error("the alarm is on")
		}
	}, byDefault, third)
}

// Bug MX3.
func TestALostDisksRenameRevivesOnlyTheMailThatItHad(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.Must(s.Send(a, users[0], "shared", 1000))
		s.Must(s.Send(a, users[0], "unwanted", 1000))
		s.run(a, users[0], "CREATE Work", "COPY 1 Work")
		s.Settle()
		s.Part()
		time.Sleep(rig.Bound)
		s.run(a, users[0], "RENAME Work Kept")
		s.run(b, users[0], "COPY 2 Work", "DELETE Work")
		s.Restart(a, s.destroy(a))
		s.Wire.Repair()
		s.rest()
		if _, shown, err := rig.ReadFolder(s.T.Context(), s.Sides[b].Node, users[0], "Kept"); err != nil || len(shown) != 1 || rig.NameOf(shown[0].Text) != "shared" {
			s.T.Errorf("the renamed folder has %d messages: %v", len(shown), err)
		}
	}, byDefault, third)
}

// Bug RD5.
func TestALateStreamsPassingStatesChangeNoFolder(t *testing.T) {
	const restart = "a restart"
	for name, c := range map[string]struct{ onA, onB, want []string }{
		"a revival":                         {[]string{"MOVE 1 Work", "DELETE Work"}, []string{"DELETE Work"}, []string{"Tmp"}},
		"mail that went again":              {[]string{"COPY 1 Work", "MOVE 1 Trash", "DELETE Work"}, []string{"DELETE Work"}, []string{"Tmp"}},                    // Bug CR4.
		"a RENAME that the next run undoes": {[]string{"MOVE 1 Trash", "RENAME Work Kept", restart, "RENAME Kept Work"}, []string{"DELETE Work"}, []string{"Tmp"}}, // Bug MX4.
		"a conflict":                        {[]string{"RENAME Tmp Done", "MOVE 1 Trash", "RENAME Done Kept"}, []string{"RENAME Work Done"}, []string{"Done", "Kept"}},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.Pair()
				s.Must(s.Send(a, users[0], "one", 1000))
				s.Note(users[0], "one", func(f *rig.Fate) { f.Doomed, f.Gone = true, true }) // from INBOX
				s.run(a, users[0], "CREATE Work", "CREATE Tmp")
				s.Settle()
				s.Part()
				time.Sleep(rig.Bound)
				for _, step := range c.onA {
					if step == restart {
						s.boot(a)
					} else {
						s.run(a, users[0], step)
					}
				}
				s.run(b, users[0], c.onB...)
				s.thirds[0].away.Store(true)
				s.Restart(a, s.destroy(a))
				s.Wire.Repair()
				time.Sleep(10 * time.Second)
				s.thirds[0].away.Store(false)
				s.rest()
				var found []string
				for _, folder := range []string{"Done", "Done (conflict)", "Kept", "Tmp", "Work"} {
					if _, _, err := rig.ReadFolder(s.T.Context(), s.Sides[b].Node, users[0], folder); err == nil {
						found = append(found, folder)
					}
				}
				if !slices.Equal(found, c.want) {
					s.T.Errorf("the folders are %q, want %q", found, c.want)
				}
			}, third)
		})
	}
}
