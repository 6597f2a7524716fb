package accounts_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Bug I40: each account cost a rewrite of both sides' files, and a review of all their lines.
func TestADomainsAccountsAreChangedInOneEdit(t *testing.T) {
	t.Parallel()
	const many = 300
	accounts := "first@x:*\nbob@y:{PLAIN}b\ngood@z:{PLAIN}c\nbad@z:{PLAIN}c::::::fail\n"
	for i := range many {
		accounts += fmt.Sprintf("u%d@many:{PLAIN}a\n", i)
	}
	s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
	sides := s.startForRules(accounts, "")

	for line, advice := range map[string]string{
		"set *@z --quota 1GiB":          "nothing was changed: bad@z",
		"app-password add *@many phone": "one account at a time",
	} {
		out, err := s.try(s.A, "account "+line)
		if err == nil || !strings.Contains(out, advice) || string(must.Value(os.ReadFile(copyOf(s.A)))) != accounts {
			t.Errorf("%s: %v: %s", line, err, out)
		}
	}

	if out := s.run(s.A, "account set *@many --quota unlimited"); strings.Count(out, "@many  quota unlimited\n") != many {
		t.Errorf("it printed %s", out)
	}
	s.run(s.A, "account lock *@many")
	for _, side := range sides {
		must.Await(t, "the domain's accounts, and no others, have both changes", func() bool {
			out, _ := s.try(side, "account list")
			return strings.Count(out, "@many  quota unlimited  locked\n") == many && strings.Count(out, "locked") == many
		})
	}
	comesToOpen(t, sides, "", "a", "u299@many")
	comesToOpen(t, sides, "imap pop3 sieve smtp", "b", "bob@y")

	const audited = `action="account lock"`
	must.Await(t, "the audit log has the lock", func() bool { return strings.Contains(s.A.Log(), audited) })
	if n := strings.Count(s.A.Log(), audited); n != 1 {
		t.Errorf("the servers were told %d times", n)
	}
}
