package standin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

const (
	moveOut  = "UID MOVE 1:* Junk"
	moveBack = "UID MOVE 1:* Shared/team/Trash"
)

// destroyInMove has Ann take the team's message on a, and perhaps give it back. a is destroyed when only her own account has crossed.
func (s *story) destroyInMove(back bool) (next *vfs.MemFS) {
	s.Pair()
	rig.RunCommands(s.Rig, a, "team", "SETACL INBOX ann lrswite", "SETACL Trash ann lrswite")
	s.Must(s.Send(a, "team", "the contract", 100))
	s.Settle()
	s.Part()
	rig.RunCommands(s.Rig, a, "team", "COPY 1 Drafts")
	for range 13 { // a backlog
		rig.RunCommands(s.Rig, a, "team", "SELECT Drafts", "COPY 1:* Drafts")
	}
	rig.RunCommands(s.Rig, a, "ann", "SELECT Shared/team/INBOX", moveOut)
	if back {
		rig.RunCommands(s.Rig, a, "ann", "SELECT Junk", moveBack)
	}
	s.Must(s.Send(a, "ann", "marker", 0))
	s.Wire.Limit(64 << 10)
	s.Rejoin()
	s.Await("Ann's account", func() bool {
		used, err := s.Sides[b].Usage("ann")
		return err == nil && used.Messages > 0
	})
	defer s.Wire.Limit(0)
	return s.destroy(a)
}

// loseDiskInMove goes on from there. trouble comes before the new machine links.
func (s *story) loseDiskInMove(back bool, trouble func(*machine)) {
	next := s.destroyInMove(back)
	trouble(s.thirds[0])
	s.Restart(a, next)
	s.AwaitLink()
	time.Sleep(5 * time.Second)
}

func (s *story) repeatMove() string {
	return rig.RunCommands(s.Rig, b, "ann", "SELECT Shared/team/INBOX").Ask(moveOut)
}

func (s *story) wantOneCopy() {
	for side := range s.Sides {
		copies := 0
		for _, folder := range []string{"Junk", "Shared/team/INBOX", "Shared/team/Trash"} {
			copies += strings.Count(rig.RunCommands(s.Rig, side, "ann", "SELECT "+folder).Ask("UID FETCH 1:* UID"), " FETCH (")
		}
		if copies != 1 {
			s.T.Errorf("side %d has %d copies", side, copies)
		}
	}
}

// Bug PC5.
func TestAMoveIsNotRepeatedBeforeTheStandInIsRead(t *testing.T) {
	rig.Long(t)
	for name, trouble := range map[string]func(*machine){
		"slow": func(m *machine) { m.readDelay.Store(int64(20 * time.Second)) },
		"away": func(m *machine) { m.away.Store(true) },
	} {
		for _, back := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", moved back ", back), func(t *testing.T) {
				tell(t, func(s *story) {
					s.loseDiskInMove(back, trouble)
					if answer := s.repeatMove(); !strings.Contains(answer, "NO [INUSE]") {
						s.T.Errorf("the second MOVE got %q", answer)
					}
					if back {
						rig.RunCommands(s.Rig, b, "ann", "SELECT Junk").Ask(moveBack)
					}
					s.thirds[0].readDelay.Store(0)
					s.thirds[0].away.Store(false)
					s.awaitRead(b)
					s.rest()
					s.wantOneCopy()
				}, third)
			})
		}
	}
}

// Bug PC5.
func TestAStandInThatStaysAwayRefusesNoMoveForEver(t *testing.T) {
	rig.Long(t)
	tell(t, func(s *story) {
		s.loseDiskInMove(false, func(m *machine) { m.away.Store(true) })
		time.Sleep(10 * time.Minute)
		if answer := s.repeatMove(); !strings.Contains(answer, "tag OK") || !strings.Contains(answer, "EXPUNGE") {
			s.T.Errorf("the second MOVE got %q", answer)
		}
	}, third)
}

// Bug PC5.
func TestAFlappingLinkRefusesNoMoveForEver(t *testing.T) {
	rig.Long(t)
	tell(t, func(s *story) {
		s.loseDiskInMove(false, func(m *machine) { m.away.Store(true) })
		for range 3 {
			time.Sleep(4 * time.Minute)
			s.Part()
			s.Rejoin()
			s.AwaitLink()
		}
		if answer := s.repeatMove(); !strings.Contains(answer, "tag OK") {
			s.T.Errorf("the second MOVE got %q", answer)
		}
	}, third)
}

// Bug PC5.
func TestAMoveIsNotRepeatedAfterARestartOfBothSides(t *testing.T) {
	rig.Long(t)
	tell(t, func(s *story) {
		s.loseDiskInMove(false, func(m *machine) { m.away.Store(true) })
		s.Settle()
		s.RestartBoth()
		s.AwaitLink()
		if answer := s.repeatMove(); !strings.Contains(answer, "NO [INUSE]") {
			s.T.Errorf("the second MOVE got %q", answer)
		}
	}, third)
}

// Bug PC5.
func TestAMoveIsNotRepeatedWhileTheWitnessMissesAStream(t *testing.T) {
	rig.Long(t)
	tell(t, func(s *story) {
		folder, late := node.StandInDir("/state/witness"), "/state/late"
		next := s.destroyInMove(true)
		s.Must(next.Rename(folder, late)) // as one that is not mounted yet
		s.Restart(a, next)
		s.AwaitLink()
		time.Sleep(11 * time.Minute)
		if answer := s.repeatMove(); !strings.Contains(answer, "NO [INUSE]") {
			s.T.Errorf("the second MOVE got %q", answer)
		}
		s.Stop(a)
		s.Must(next.RemoveAll(folder))
		s.Must(next.Rename(late, folder))
		s.boot(a)
		s.rest()
		s.wantOneCopy()
	}, byDefault)
}

// Bug PC5.
func TestAMoveIsNotRepeatedWhenTheStandInIsLate(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "PC5", `side \d has 2 copies`) {
		return
	}
	tell(t, func(s *story) {
		s.loseDiskInMove(true, func(m *machine) { m.away.Store(true) })
		time.Sleep(11 * time.Minute)
		s.repeatMove()
		rig.RunCommands(s.Rig, b, "ann", "SELECT Junk").Ask(moveBack)
		s.thirds[0].away.Store(false)
		s.awaitRead(b)
		s.rest()
		s.wantOneCopy()
	}, third)
}
