package accounts_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/emersion/go-sasl"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/trust"
)

func forRules(s *pair.Server) string {
	return withEveryPort(s) + "login.max_failures = 9999\nlogin.default_domain = 'X'\n"
}

// startForRules gives each side its own account file. more is for both.
func (s site) startForRules(accounts, more string) []*pair.Server {
	for _, side := range s.Servers() {
		write(s.t, copyOf(side), accounts)
		must.Succeed(s.t, side.Configure(forRules(side)+fmt.Sprintf("accounts = %q\n%s", copyOf(side), more)))
	}
	pairtest.Link(s.t, s.Pair)
	return []*pair.Server{s.A, s.B}
}

// replaceB gives side b a new machine, with an account file.
func (s site) replaceB(accounts string) {
	s.B.Kill()
	for _, pattern := range []string{s.B.Witness + "*", copyOf(s.B) + "*"} {
		for _, path := range must.Value(filepath.Glob(pattern)) {
			must.Succeed(s.t, os.RemoveAll(path))
		}
	}
	write(s.t, copyOf(s.B), accounts)
	must.Succeed(s.t, s.B.Wipe())
	must.Succeed(s.t, s.B.Start())
}

func lastWord(output string) string {
	words := strings.Fields(output)
	return words[len(words)-1]
}

func TestSwitchesAppPasswordsAndLocksInAFile(t *testing.T) {
	t.Parallel()
	s, slow := site{Pair: pairtest.New(t, pair.Options{}), t: t}, must.Value(auth.Hash("SHA256-CRYPT", "a"))
	sides := s.startForRules("first@x:*\nann@x:"+slow+"::::::deny=pop3\nhelp@x:::::::members=ann@x deny=sieve\n", "")
	comesToOpen(t, sides, "imap sieve smtp", "a", "ann@x Ann")
	comesToOpen(t, sides, "imap smtp", "a", "help*ann")

	phone, laptop := lastWord(s.run(s.A, "account app-password add ann@x phone")), lastWord(s.run(s.B, "account app-password add ann@x laptop"))
	s.run(s.B, "account set ann@x --allow pop3 --deny smtp")
	comesToOpen(t, sides, "imap pop3 sieve", phone, "ann")
	comesToOpen(t, sides, "imap pop3", laptop, "help@x*ann")
	must.Await(t, "the log names the app", func() bool { return strings.Contains(s.A.Log(), "account=ann@x app=phone") })

	before := must.Get(os.ReadFile(copyOf(s.A)))(t)
	for line, advice := range map[string]string{
		"set ann@x --deny imap,ftp":           "is no service",
		"set ann@x --deny imap --allow imap":  "both allowed and denied",
		"app-password add ann@x phone":        "revoke that first",
		"app-password add ann@x a=b":          "letters, digits",
		"app-password revoke ann@x telephone": "has no app password",
		"lock nobody@x":                       "no such account",
	} {
		out, err := s.try(s.A, "account "+line)
		if err == nil || !strings.Contains(out, advice) || string(must.Value(os.ReadFile(copyOf(s.A)))) != string(before) {
			t.Errorf("%s: %v: %s", line, err, out)
		}
	}

	onPhone := must.Get(authenticate(t, s.A, sasl.NewPlainClient("ann", "ann", phone)))(t)
	onLaptop := must.Get(authenticate(t, s.A, sasl.NewPlainClient("help", "ann", laptop)))(t)
	s.run(s.B, "account app-password revoke ann@x phone")
	awaitEnd(t, onPhone)
	comesToOpen(t, sides, "", phone, "ann help*ann")
	must.Succeed(t, onLaptop.Noop().Wait())

	awaitProofs(t, sides, 1)
	s.run(s.B, "account lock ann@x")
	awaitEnd(t, onLaptop)
	comesToOpen(t, sides, "", "a", "ann help*ann")
	comesToOpen(t, sides, "", laptop, "ann help*ann")
	awaitProofs(t, sides, 0)
	s.answers("ann@x", 250)
	if got := s.run(s.A, "account list ann@x"); got != "ann@x  locked  denied smtp  app passwords laptop\n" {
		t.Errorf("the list says %q", got)
	}

	s.run(s.A, "account unlock ann@x")
	comesToOpen(t, sides, "imap pop3 sieve", "a", "ann")
	atDesk := must.Get(authenticate(t, s.B, sasl.NewPlainClient("", "ann", "a")))(t)
	s.run(s.A, "account set ann@x --deny imap --deny sieve")
	awaitEnd(t, atDesk)
	comesToOpen(t, sides, "pop3", "a", "ann")
	s.awaitCalm()
}

func TestLoginRulesOutlastAPartitionAndANewMachine(t *testing.T) {
	t.Parallel()
	const accounts = "first@x:*\nann@x:{PLAIN}a\nbob@x:{PLAIN}a\ncat@x:{PLAIN}a\ndan@x:{PLAIN}a\n"
	s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
	sides := s.startForRules(accounts, "")
	phone := lastWord(s.run(s.A, "account app-password add ann@x phone"))
	comesToAdmit(t, sides, true, phone, "ann")

	pairtest.Part(t, s.Pair)
	for _, line := range []string{"app-password revoke ann@x phone", "set ann@x --deny pop3", "lock bob@x", "lock cat@x", "lock dan@x"} {
		s.run(s.A, "account "+line)
	}
	laptop := lastWord(s.run(s.B, "account app-password add ann@x laptop"))
	for _, line := range []string{"set ann@x --deny smtp", "set bob@x --quota 1GiB", "remove cat@x", "remove dan@x", "restore dan@x"} {
		s.run(s.B, "account "+line)
	}
	s.Wire.Heal()
	s.awaitCalm()
	for _, line := range []string{"restore cat@x", "rename bob@x rob@x"} {
		must.Eventually(t, func() error { _, err := s.try(s.B, "account "+line); return err })
	}
	allHold := func() {
		t.Helper()
		comesToOpen(t, sides, "imap sieve", laptop, "ann")
		comesToOpen(t, sides, "", phone, "ann")
		for _, side := range sides {
			must.Await(t, "three are locked", func() bool { return strings.Count(s.run(side, "account list"), "locked") == 3 })
		}
		comesToOpen(t, sides, "", "a", "rob cat dan")
	}
	allHold()
	s.replaceB(accounts)
	allHold()
}

func TestLoginRulesFromADatabase(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind string) {
		ann := person{id: 2, name: "ann@x", password: "a"}
		s := newSite(t, kind, true, first, ann)
		phone, stored := auth.NewAppPassword()
		settings := strings.Replace(s.db.settings, "SELECT m.id,", "SELECT m.enable_pop3, m.enable_smtp, m.app_passwords, m.id,", 1)
		give := "ALTER TABLE mailbox ADD enable_pop3 boolean, ADD enable_smtp boolean DEFAULT true, ADD app_passwords text;" +
			"UPDATE mailbox SET app_passwords = 'phone=" + stored + ",tv={PLAIN}tv' WHERE id = 2;"
		swap := "UPDATE mailbox SET enable_pop3 = true, enable_smtp = false, app_passwords = NULL;"
		spoil := "UPDATE mailbox SET app_passwords = 'slow=%s' WHERE id = 2;"
		if strings.HasPrefix(kind, "ldap") {
			settings = strings.Replace(s.db.settings, "[ldap]\n", "[ldap]\nenable_pop3 = '(title=pop3)'\nenable_smtp = '(title=smtp)'\n", 1) + "app_passwords = 'carLicense'\n"
			give = changeAnn + "add: title\ntitle: smtp\n-\nadd: carLicense\ncarLicense: tv={PLAIN}tv\ncarLicense: phone=" + stored + "\n"
			swap = changeAnn + "replace: title\ntitle: pop3\n-\ndelete: carLicense\n"
			spoil = changeAnn + "add: carLicense\ncarLicense: slow=%s\n"
		}
		s.db.change(give)
		path := filepath.Join(t.TempDir(), "database.toml")
		write(t, path, "refresh = '100ms'\n"+settings)
		sides := s.startForRules("", fmt.Sprintf("database = %q", path))
		comesToOpen(t, sides, "imap sieve smtp", phone, "ann")
		for _, line := range []string{"set ann@x --allow pop3", "app-password revoke ann@x phone"} {
			out, err := s.try(s.A, "account "+line)
			if err == nil || !strings.Contains(out, "the database") {
				t.Errorf("%s: %v: %s", line, err, out)
			}
		}

		laptop := lastWord(s.run(s.A, "account app-password add ann@x laptop"))
		s.run(s.A, "account set ann@x --deny sieve")
		s.run(s.B, "account lock *@x")
		s.db.change(swap)
		const listed = "ann@x  quota unlimited  locked  denied sieve,smtp  app passwords laptop\n"
		isLocked := func() {
			t.Helper()
			for _, side := range sides {
				must.Await(t, "the list says "+listed, func() bool { out, _ := s.try(side, "account list ann@x"); return out == listed })
			}
			comesToOpen(t, sides, "", "a", "ann")
		}
		isLocked()
		write(t, copyOf(s.A), strings.ReplaceAll(string(must.Value(os.ReadFile(copyOf(s.A)))), "lock ", "")) // as a copy from before has it
		isLocked()
		s.replaceB("")
		isLocked()
		s.run(s.A, "account unlock ann@x")
		comesToOpen(t, sides, "imap pop3", "a", "ann")
		comesToOpen(t, sides, "imap pop3", laptop, "ann")
		comesToOpen(t, sides, "", phone, "ann")

		s.db.change(fmt.Sprintf(spoil, must.Value(auth.Hash("SHA256-CRYPT", "slow"))))
		s.failsCheck("no quick scheme")
	})
}

var fleetToken = rand.Text()

// startFleetForRules has two pairs, and returns how to run `twinbox account`.
func startFleetForRules(t *testing.T, accounts string) (sides [2][]*pair.Server, account func(line string) string) {
	f := fleettest.Start(t, fleet.Options{Pairs: 2})
	for i, p := range f.Pairs {
		must.Succeed(t, p.Stop())
		sides[i] = []*pair.Server{p.A, p.B}
		for _, s := range sides[i] {
			must.Succeed(t, s.Configure(forRules(s)+fmt.Sprintf("admin.operators.alice = %q\n", trust.KeyOfToken(fleetToken))+f.Config(i)))
		}
		pairtest.Link(t, p)
	}
	account = func(line string) string {
		t.Helper()
		return site{t: t}.run(f.Pairs[0].A, "account "+line)
	}
	file := filepath.Join(t.TempDir(), "passwd")
	write(t, file, accounts)
	account("import " + file)
	return sides, account
}

func TestLoginRulesInAFleet(t *testing.T) {
	t.Parallel()
	sides, account := startFleetForRules(t, "ann@x:{PLAIN}a::::::pair=p0000 deny=pop3 app_passwords=phone={PLAIN}p\n"+
		"help@x:::::::pair=p0001 members=ann@x\nbob@x:{PLAIN}a::::::pair=p0000 lock\n")
	opens := func(own int, services, password string) {
		t.Helper()
		comesToOpen(t, sides[own], services, password, "ann")
		comesToOpen(t, sides[1], services, password, "help*ann")
	}
	opens(0, "imap sieve smtp", "p")
	if got := account("list bob@x"); !strings.Contains(got, "locked") {
		t.Errorf("the import has left %q", got)
	}

	laptop := lastWord(account("app-password add ann@x laptop"))
	account("app-password revoke ann@x phone")
	account("set ann@x --deny smtp")
	opens(0, "imap sieve", laptop)
	account("lock ann@x")
	account("move ann@x p0001")
	opens(1, "", laptop)
	account("remove ann@x")
	account("restore ann@x")
	opens(1, "", "a")
	account("unlock ann@x")
	opens(1, "imap sieve", laptop)
	opens(1, "", "p")
}
