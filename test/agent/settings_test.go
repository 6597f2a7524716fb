package agent_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bugs PB3, PB4, PB5 and US5.
func TestASlipInTheSettingsStopsNothing(t *testing.T) {
	s := found(t, 4)
	good := s.do("fleet", "settings")
	masters := fmt.Sprintf("login.masters = %q\n", s.path("masters"))
	s.refuses("no side could start", "fleet", "settings", s.write("next", masters+good)) // though there is none yet
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, _ := s.sidesOf("p1")
	file := a.read("p1", "twinbox.toml")
	for _, c := range []struct{ pair, text, why string }{
		{"", "tls = {cert_file = '/absent/chain.pem', key_file = '/absent/key.pem'}\n" + good, "/absent/chain.pem"},
		{"p1", masters, s.path("masters")},
		{"", "", "empty"},
		{"", "log_level = 'debug'", "admin.operators.fleet"},
		{"p1", "imap.allow = ['192.0.2.0/24']", "0.0.0.0/0 in imap.allow"},
		{"p1", "Grace = '24h'", "the same for every pair"},
		{"p1", "stand_in_quota = '1TiB'", "the same for every pair"},
		{"p2", "log_level = 'debug'", "no such pair"},
	} {
		command := []string{"fleet", "settings", s.write("next", c.text)}
		if c.pair != "" {
			command = append(command, "--pair", c.pair)
		}
		s.refuses(c.why, command...)
		if s.do("fleet", "settings")+s.do("fleet", "settings", "--pair", "p1") != good || a.read("p1", "twinbox.toml") != file {
			t.Fatalf("%q has changed the settings, or a side's file", c.text)
		}
	}

	// Such settings are stored all the same, as when the command is ended early. The sides still follow their order, and start.
	must.Get(s.as(s.keys.Path("root.pem")).Put(t.Context(), root+"settings/pair/p1", masters))(t)
	s.awaitCopy(a, "p1", func(c healing.Copy) bool { return c.Refuses.Why != "" })
	if list := s.do("host", "list"); !strings.Contains(list, s.path("masters")) {
		t.Errorf("nothing names the file:\n%s", list)
	}
	s.hosts[s.order("p1").StandIn].lose()
	a.stop()
	a.start()
	mail.check()

	// The file comes, so they are taken. It goes again, so no side is restarted.
	s.write("masters", "")
	s.awaitCopy(a, "p1", func(c healing.Copy) bool { return c.Stale && c.Refuses.Why == "" })
	s.awaitOK("p1")
	pid := a.read("p1", "pid")
	must.Succeed(t, os.Remove(s.path("masters")))
	s.refuses("stopped at", "fleet", "restart", "--patience", "3s", a.name)
	if a.read("p1", "pid") != pid {
		t.Error("a side was stopped that could not start again")
	}
}

// Bug HV4.
func TestAnEmptyHostThatLacksAFileStopsNoOtherChange(t *testing.T) {
	s := found(t, 1)
	text := fmt.Sprintf("login.masters = %q\n%s", s.path("masters"), s.do("fleet", "settings"))
	must.Get(s.as(s.keys.Path("root.pem")).Put(t.Context(), root+"settings/fleet", text))(t)
	s.await(func(f healing.Fleet) error {
		if f.Hosts["h1"].Report.Trouble == "" {
			return errors.New("h1 would be given sides")
		}
		return nil
	})
	s.do("fleet", "settings", s.write("next", "log_level = 'debug'\n"+text))
	s.do("fleet", "restart")
}
