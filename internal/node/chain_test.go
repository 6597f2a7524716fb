package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A session sends nothing while its message is rescued, and then hidden and brought back several times.
func TestAChangeByAUIDFromLongAgoIsMadeOrRefused(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for turns := range 5 {
		for _, command := range []string{"UID EXPUNGE %s", "EXPUNGE", `UID STORE %s -FLAGS (\Deleted)`, "UID MOVE %s Junk"} {
			atEachHome(t, fmt.Sprint(turns, " ", command), func(r *rig, account string) {
				r.must(r.send(a, account, "mine", 1000))
				runCommands(r, a, account, "MOVE 3 Trash")
				r.settle()
				r.part()
				runCommands(r, b, account, "SELECT Trash", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
				s := runCommands(r, a, account, "SELECT Trash", "MOVE 1 INBOX", "SELECT INBOX")
				uid := strings.Fields(s.ask("UID SEARCH 3"))[2]
				r.must(s.do(`STORE 3 +FLAGS (\Deleted)`))
				r.rejoin()
				r.settle()
				for turn := range turns {
					if turn%2 == 0 {
						r.part()
						r.damageBody(a, account, "mine")
						r.login(account).ask("FETCH 3 BODY.PEEK[]")
					} else {
						r.rejoin()
						r.settle()
					}
					if listed := r.login(account).ask("SEARCH ALL"); strings.Contains(listed, " 3") == (turn%2 == 0) {
						r.t.Fatalf("after turn %d, INBOX has %q", turn, listed)
					}
				}
				answer := s.ask(strings.Replace(command, "%s", uid, 1))
				r.rejoin()
				r.settle()
				_, shown, err := inbox(r.t.Context(), r.sides[a].Node, account)
				_, moved, junkErr := readFolder(r.t.Context(), r.sides[a].Node, account, "Junk")
				r.must(errors.Join(err, junkErr))
				untouched := len(shown) == 3 && slices.Contains(shown[2].Flags, mailbox.Deleted)
				if untouched == strings.Contains(answer, "tag OK") || len(moved) > 3-len(shown) || strings.Contains(command, "MOVE") && len(moved)+len(shown) != 3 {
					r.t.Errorf("after %q, INBOX has %d messages, and Junk has %d", answer, len(shown), len(moved))
				}
			})
		}
	}
}
