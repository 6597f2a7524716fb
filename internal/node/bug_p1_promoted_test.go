package node_test

import (
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The message is promoted, and its new UID is then withdrawn. The session has heard of neither, and still names it by the first.
func TestBugP1MailThatWasPromotedAndThenHiddenIsReachedOrTheCommandRefused(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, c := range []struct{ before, command, status, flags string }{
		{`+FLAGS (\Deleted)`, "UID EXPUNGE $", "OK", "gone"},
		{`+FLAGS (\Deleted)`, `UID STORE $ -FLAGS (\Deleted)`, "OK", "[]"},
		{`FLAGS ()`, `UID STORE $ +FLAGS (\Flagged)`, "OK", `[\Flagged]`},
		{`FLAGS ()`, `UID STORE $ +FLAGS (\Deleted)`, "NO", "[]"},
		{`FLAGS ()`, "UID MOVE $ Trash", "NO", "[]"},
	} {
		atEachHome(t, c.command, func(r *rig, account string) {
			r.part()
			r.must(r.send(b, account, "theirs", 10))
			r.must(r.read(b, account))
			r.must(r.send(a, account, "mine", 100<<10))
			s := runCommands(r, a, account, "STORE 3 "+c.before)
			uid := strings.Fields(s.ask("UID SEARCH 3"))[2]
			r.rejoin()
			r.settle()
			r.part()
			r.damageBody(a, account, "mine")
			r.readWhatIsLeft(a, account)
			if got := s.ask(strings.Replace(c.command, "$", uid, 1)); !strings.Contains(got, "tag "+c.status) {
				r.t.Errorf("the command got %q", got)
			}
			r.rejoin()
			r.settle()
			_, messages, err := readFolder(r.t.Context(), r.sides[b].Node, account, mailbox.Inbox)
			r.must(err)
			flags := "gone"
			for _, m := range messages {
				if nameOf(m.text) == "mine" {
					flags = fmt.Sprint(m.Flags)
				}
			}
			if flags != c.flags {
				r.t.Errorf("the message is %s, want %s", flags, c.flags)
			}
		})
	}
}
