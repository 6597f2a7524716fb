package accounts_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// startDovecot runs one on a passwd-file.
func startDovecot(t *testing.T, config, accounts string) *pair.Server {
	p := pairtest.New(t, pair.Options{Dovecot: true, Users: 1, Config: config})
	must.Succeed(t, os.WriteFile(p.Accounts, []byte(accounts), 0o644))
	must.Succeed(t, p.Start(t.Context()))
	return p.A
}

// Bug L40.
func TestQuotaRulesMeanWhatTheyDoInDovecot(t *testing.T) {
	t.Parallel()
	rules := []struct {
		field string
		want  int
	}{{"", 552}, {"userdb_quota_rule=*:storage=0", 250}, {"userdb_quota_rule=*:bytes=0", 250},
		{"userdb_quota_rule=*:storage=0:messages=9", 250}, {"userdb_quota_rule=*:messages=9", 250}, {"userdb_quota_rule=*:bytes=20:messages=0", 552}}
	var accounts string
	for i, rule := range rules {
		accounts += fmt.Sprintf("u%d@x:{PLAIN}p::::::%s\n", i, rule.field)
	}
	dovecot := startDovecot(t, "mail_plugins = quota\nplugin {\nquota = count:all\nquota_vsizes = yes\nquota_rule = *:bytes=10\n}\n", accounts)
	s := site{Pair: startWithFile(t, "quota.default = 10\nquota.reply = 552", accounts), t: t}
	for i, rule := range rules {
		name := fmt.Sprintf("u%d@x", i)
		s.comesToAnswer(name, rule.want)
		if got := deliver(dovecot, name); got != rule.want {
			t.Errorf("Dovecot answers %d with %q", got, rule.field)
		}
	}
}

// Bug L40.
func TestACommandExemptsAnAccountFromTheDefaultQuota(t *testing.T) {
	t.Parallel()
	s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
	for _, side := range s.Servers() {
		write(t, copyOf(side), "first@x:{PLAIN}p\n")
		must.Succeed(t, side.Configure(fmt.Sprintf("accounts = %q\nquota.default = 10", copyOf(side))))
	}
	must.Succeed(t, s.Start(t.Context()))
	s.awaitCalm()
	for _, step := range []struct {
		flags string
		want  int
	}{{"--messages 50", 452}, {"--quota unlimited", 250}, {"--messages 60", 250}, {"--quota 0", 452}} {
		out := s.run(s.A, "account set first@x "+step.flags)
		if strings.Contains(out, "quota unlimited") != (step.want == 250) {
			t.Errorf("%s prints %s", step.flags, out)
		}
		s.awaitCalm()
		s.answers(first.name, step.want)
	}
	if out := s.run(s.A, "config check"); !strings.Contains(out, "first@x: has quota.default") {
		t.Errorf("config check says: %s", out)
	}
}

// Bug L43.
func TestALineLetsInWhomItDoesInDovecot(t *testing.T) {
	t.Parallel()
	var accounts string
	want := map[string]string{}
	add := func(password, extra, outcome string) {
		name := fmt.Sprintf("u%d@x", len(want))
		accounts += name + ":" + password + "::::::" + extra + "\n"
		want[name] = outcome
	}
	for _, field := range []string{"fail", "noauthenticate", "allow_real_nets=10.0.0.0/8", "delay_until=4000000000", "nologin:protected", "allow_nets:protected=10.0.0.0/8"} {
		add("{PLAIN}secret", field, refused)
	}
	for _, scheme := range []string{"{SHA512-CRYPT}", "{SHA256-CRYPT}", "{DES-CRYPT}"} {
		add(scheme+"$1$abcdefgh$cHJi5PXp/ki/ktXzqlk6I1", "", accepted)
		add(scheme+strings.TrimPrefix(must.Value(auth.Hash("BLF-CRYPT", "secret")), "{BLF-CRYPT}"), "", accepted)
	}
	dovecot, ours := startDovecot(t, "", accounts), startWithFile(t, "", accounts)
	var all sync.WaitGroup
	for name, outcome := range want {
		all.Go(func() {
			logsIn(t, ours.A, name, "secret", outcome)
			if got, _ := login(dovecot, name, "secret"); (got == accepted) != (outcome == accepted) {
				t.Errorf("Dovecot answers %s to %s", got, name)
			}
			if got := deliver(ours.A, name); got != 250 {
				t.Errorf("mail for %s gets %d", name, got)
			}
		})
	}
	all.Wait()
	site{Pair: ours, t: t}.failsCheck("line 2: the field noauthenticate limits logins")
}
