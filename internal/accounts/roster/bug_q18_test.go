package roster

import (
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugQ18ASideHearsOfAnAliasThatCameAndWentWhileItWasAway(t *testing.T) {
	t.Parallel()
	ann := auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}first", FromDatabase: true}
	sides := twoRosters(t, ann.Line())
	for _, aliases := range [][]auth.Alias{{{Name: "sales", Lost: 1e9}}, nil} { // and then its 7 days are over
		ann.Aliases = aliases
		must.Succeed(t, os.WriteFile(sides[0].files.Accounts, []byte(ann.Line()), 0o600))
		meet(t, sides, 0)
		if away := sides[1]; away.review().inDoubt("sales") != (aliases != nil) || len(away.Troubles()) != 0 {
			t.Errorf("its peer has %q, and it has it in doubt: %v; the troubles are %v", ann.Line(), away.review().inDoubt("sales"), away.Troubles())
		}
	}
}

func TestBugQ18ASideHearsOfALineThatCameAndWentWhileItWasAway(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "")
	stayed, away := sides[0], sides[1]
	for _, lines := range []string{"bob:{PLAIN}b::::::aliases=sales\n", ""} {
		must.Succeed(t, os.WriteFile(stayed.files.Accounts, []byte(lines), 0o600))
		stayed.review()
	}
	for _, want := range []bool{true, false} {
		meet(t, sides, 0)
		for side, r := range sides {
			if v := r.review(); v.inDoubt("bob") != want || v.inDoubt("sales") != want || (len(r.Troubles()) == 1) != want || v.digests != stayed.review().digests {
				t.Errorf("side %d has the doubts %v and %v, and the troubles %v; want any: %v", side, v.doubts, v.lostAliases, r.Troubles(), want)
			}
		}
		if want {
			must.Succeed(t, away.files.Remove("bob"))
		}
	}
}

func TestBugQ18ASideHearsOfAnAliasThatAMissingLineGotWhileItWasAway(t *testing.T) {
	t.Parallel()
	const line = "bob:{PLAIN}b\n"
	for _, awayHas := range []string{line, ""} {
		sides := twoRosters(t, line)
		meet(t, sides, 0)
		stayed, away := sides[0], sides[1]
		for _, lines := range []string{"bob:{PLAIN}b::::::aliases=sales\n", ""} {
			must.Succeed(t, os.WriteFile(stayed.files.Accounts, []byte(lines), 0o600))
			stayed.review()
		}
		must.Succeed(t, os.WriteFile(away.files.Accounts, []byte(awayHas), 0o600))
		if meet(t, sides, 0); !away.review().inDoubt("sales") || (len(away.Troubles()) == 0) != (awayHas == line) {
			t.Errorf("with the lines %q it has the alias in doubt: %v, and the troubles %v", awayHas, away.review().inDoubt("sales"), away.Troubles())
		}
		for _, r := range sides {
			must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(line), 0o600))
		}
		if meet(t, sides, 0); away.review().inDoubt("sales") || stayed.review().inDoubt("sales") {
			t.Error("the alias is in doubt though the line is back without it")
		}
	}
}
