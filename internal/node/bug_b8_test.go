package node_test

import (
	"errors"
	"strings"
	"testing"
)

// A folder that the peer has yet to hear of gets a new UIDVALIDITY with its new name. Its mail is still there.
func TestBugB8CloseSaysNoOKWhileItsMarkedMailLivesOn(t *testing.T) {
	t.Parallel()
	const mark = `STORE 1 +FLAGS (\Deleted)`
	for name, c := range map[string]struct{ before, after, want string }{
		"marked by the session": {"NOOP", mark, "* BYE"},
		"marked before":         {mark, "SELECT Work", "* BYE"},
		"nothing is marked":     {"NOOP", "NOOP", "tag OK"},
	} {
		story(t, func(r *rig) {
			stock(r)
			account := accountAt(a)
			r.part()
			s := runCommands(r, a, account, "CREATE Work", "MOVE 1 Work", "SELECT Work")
			r.must(errors.Join(s.do(c.before), s.do(c.after)))
			runCommands(r, a, account, "RENAME Work Old")
			if got := s.ask("CLOSE"); !strings.HasPrefix(got, c.want) {
				r.t.Errorf("%s: CLOSE got %q", name, got)
			}
		})
	}
}
