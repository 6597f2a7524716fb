package sieve

import (
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

const publicByDomain = "[sharing]\npublic = \"u2@%d\"\n" + stayLinked

// The alias's domain has no public account, but the user's has.
func TestBugB24MailToAnAliasCreatesNoFolderInAPublicName(t *testing.T) {
	const alias = "sales@other.test"
	t.Parallel()
	sc := scene{T: t, Pair: pairtest.New(t, pair.Options{Config: "[sieve]\n" + publicByDomain})}
	lines := user + ":{PLAIN}" + pair.Password + "::::::aliases=" + alias + "\nu2@example.test:{PLAIN}public\n"
	must.Succeed(t, os.WriteFile(sc.Accounts, []byte(lines), 0o600))
	pairtest.Link(t, sc.Pair)
	sc.install(sc.A, "main", `fileinto :create "Public/News";`)
	must.Succeed(t, sc.try(sc.A, alias, letter("hello")))
	sc.wantMail("INBOX/hello")
}

func TestBugB25ARenamePutsNoChildInAnothersName(t *testing.T) {
	sc := start(t, publicByDomain)
	c := must.Get(client.DialIMAP(sc.A.IMAP, patience))(t)
	defer c.Close()
	must.Succeed(t, c.Login(user, pair.Password))
	for _, name := range []string{"Old/News", "Team/u1@example.test/INBOX", "Older", "Trips/Holiday", "INBOX/News"} {
		must.Get(c.Do("CREATE %s", name))(t)
	}
	for _, names := range []string{"Old Public", "Team Shared"} {
		if _, err := c.Do("RENAME %s", names); err == nil || !strings.Contains(err.Error(), "another account") {
			t.Errorf("RENAME %s: %v", names, err)
		}
	}
	// These take no name that is another's.
	for _, names := range []string{"Trips Shared", "Shared Trips", "Older Public", "Public Older", "INBOX Public"} {
		if _, err := c.Do("RENAME %s", names); err != nil {
			t.Errorf("RENAME %s: %v", names, err)
		}
	}
}
