package moves_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// raceMoves has a command on each side, the second so much later. It returns how many messages some folders then have.
func raceMoves(r *rig.Rig, sessions [2]*rig.Client, commands [2]string, later time.Duration, folders ...[2]string) (messages int) {
	r.Wire.SetRoundTrip(20 * time.Millisecond)
	var moves sync.WaitGroup
	moves.Go(func() { sessions[a].Ask(commands[a]) })
	moves.Go(func() { time.Sleep(later); sessions[b].Ask(commands[b]) })
	moves.Wait()
	r.Settle()
	for _, in := range folders {
		_, found, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, in[0], in[1])
		r.Must(err)
		messages += len(found)
	}
	return messages
}

// Bug SH6.
func TestARenameOfInboxDoublesNoMessageThatIsGoingToAnotherAccount(t *testing.T) {
	t.Parallel()
	for later := time.Duration(0); later <= 45*time.Millisecond; later += 9 * time.Millisecond {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			rig.RunCommands(r, a, "team", "SETACL Junk ann lrswite")
			r.Must(r.Send(a, "ann", "the contract", 100))
			r.Settle()
			sessions := [2]*rig.Client{rig.RunCommands(r, a, "ann"), rig.RunCommands(r, b, "ann")}
			commands := [2]string{"MOVE 1 " + rig.Teams + "Junk", "RENAME INBOX Old"}
			if n := raceMoves(r, sessions, commands, later, [2]string{"ann", "INBOX"}, [2]string{"ann", "Old"}, [2]string{"team", "Junk"}); n != 1 {
				r.T.Errorf("%v later: there are %d messages", later, n)
			}
		})
	}
}

// Bug SH10. The session on a has not been told of the promotion.
func TestRivalMovesByAnOldUIDAndANewOneLeaveOneMessage(t *testing.T) {
	t.Parallel()
	for _, to := range rivalTargets[:2] {
		for later := time.Duration(0); later <= 45*time.Millisecond; later += 15 * time.Millisecond {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				rig.RunCommands(r, a, "team", "SETACL Junk ann lrswite")
				r.Settle()
				r.Part()
				r.Must(r.Send(a, "ann", "the contract", 100))
				r.Must(r.Send(b, "ann", "another", 5000))
				sessions := [2]*rig.Client{rig.RunCommands(r, a, "ann"), rig.RunCommands(r, b, "ann")}
				old := smallUID(r)
				r.Rejoin()
				r.Settle()
				sessions[b].Ask("NOOP")
				if old == smallUID(r) {
					r.T.Fatal("the mail was not promoted")
				}
				commands := [2]string{fmt.Sprint("UID MOVE ", old, " ", to[a]), fmt.Sprint("UID MOVE ", smallUID(r), " ", to[b])}
				if n := raceMoves(r, sessions, commands, later, [2]string{"ann", "Trash"}, [2]string{"team", "Junk"}); n != 1 {
					r.T.Errorf("to %v, %v later: there are %d messages", to, later, n)
				}
			})
		}
	}
}

func smallUID(r *rig.Rig) string {
	_, uid, _ := strings.Cut(rig.RunCommands(r, a, "ann").Ask("UID SEARCH SMALLER 2000"), "* SEARCH ")
	return strings.Fields(uid)[0]
}

// Bug SH8.
func TestAMoveToAnotherAccountsFolderThatHasNoRoomForAKeywordIsRefused(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "team", "case", 100))
		team := rig.RunCommands(r, a, "team", "SETACL INBOX ann lrswite")
		for i := range 512 {
			team.Ask(fmt.Sprintf("STORE 1 FLAGS (case%d)", i))
		}
		r.Must(r.Send(a, "ann", "the contract", 100))
		ann := rig.RunCommands(r, a, "ann", "STORE 1 FLAGS (case7 $Forwarded)")
		if answer := ann.Ask("MOVE 1 " + rig.Teams + "INBOX"); !strings.Contains(answer, "NO [LIMIT]") {
			r.T.Errorf("the MOVE got %q", answer)
		}
		ann.Ask("STORE 1 FLAGS (case7)")
		if answer := ann.Ask("MOVE 1 " + rig.Teams + "INBOX"); !strings.Contains(answer, "COPYUID") {
			r.T.Errorf("with known keywords, the MOVE got %q", answer)
		}
	})
}
