package agent_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/audit"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func there(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// killOnce kills a host's agent as soon as something is so, and starts it again.
func (h *host) killOnce(what string, done func() bool) {
	h.t.Helper()
	must.Await(h.t, what, done)
	time.Sleep(rand.N(3 * time.Millisecond))
	h.agent.end(syscall.SIGKILL)
	h.start()
}

func TestAHealingNeedsNoRootAndOutlastsKilledAgents(t *testing.T) {
	s := found(t, 4)
	mail := s.addPair("p1")
	a, b := s.sidesOf("p1")
	s.healer.end(syscall.SIGTERM)
	modest := t.TempDir()
	for _, name := range []string{"ca.pem", "healer.pem", "clerk.pem", "endpoints"} {
		must.Succeed(t, os.Link(s.keys.Path(name), filepath.Join(modest, name)))
	}
	s.start("healer", s.command("fleet", "serve", "--no-admission", "--dir", modest))

	mail.under(func() {
		b.lose()
		var c *host
		must.Await(t, "an order", func() bool {
			o := s.order("p1")
			if c = s.hosts[o.Seed.Host]; o.Hosts[1] != b.name {
				c = s.hosts[o.Hosts[1]]
			}
			return c != nil
		})
		c.killOnce("a home", func() bool { return there(c.file("p1", "")) })
		c.killOnce("a configuration", func() bool { return there(c.file("p1", "twinbox.toml")) })
		c.killOnce("some mail", func() bool { return there(filepath.Join(c.volume, "p1", "seed")) || !there(c.file("p1", "seeding")) })
		c.killOnce("a side", func() bool { return !there(c.file("p1", "seeding")) })
		s.await(hosts.AllSafe(b.name))
		if c.read("p1", "pair.key") != a.read("p1", "pair.key") {
			t.Error("the new host has another key")
		}
		b.start()
		b.killOnce("a wipe", func() bool {
			place, err := os.ReadFile(b.file("p1", "place.json"))
			return err != nil || strings.Contains(string(place), "wiping")
		})
		s.awaitCopy(b, "p1", func(c healing.Copy) bool { return c.State == healing.None })
	})
	must.Await(t, "no trace of the pair", func() bool {
		return len(must.Value(os.ReadDir(filepath.Join(b.state, "sides")))) == 0 && !there(filepath.Join(b.volume, "p1"))
	})
}

func TestSidesStartFromTheirHostsDisksWhileTheDirectoryIsAway(t *testing.T) {
	s := found(t, 3)
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, b := s.sidesOf("p1")
	seat := s.board.View().Pairs["p1"].Entry.Seats[0].Services
	s.StopDirectory()
	for _, h := range s.hosts {
		h.stop()
	}
	for _, h := range s.hosts {
		h.start()
	}
	for _, h := range []*host{a, b} {
		must.Eventually(t, func() error {
			status := s.command("status", "--config", h.file("p1", "twinbox.toml"))
			status.Env = os.Environ()
			out, _ := status.CombinedOutput() // it warns of the directory
			if strings.Count(string(out), "linked for") != 2 || strings.Count(string(out), "at "+s.hosts[s.order("p1").StandIn].address) != 2 {
				return fmt.Errorf("%s", out)
			}
			return nil
		})
	}
	must.Succeed(t, mail.Fill(t.Context(), audit.Direct{LMTPAddress: seat.LMTP}, 50_000))
	must.Succeed(t, s.StartDirectory())
	mail.check()
}

func TestNothingIsStartedOrWipedWithoutItsVolumeOrItsWitness(t *testing.T) {
	s := found(t, 4)
	mail := s.addPair("p1")
	_, b := s.sidesOf("p1")
	b.lose()
	s.await(hosts.AllSafe(b.name))
	witness := b.read("p1", "own/witness")

	must.Succeed(t, os.Rename(b.volume, b.volume+".unmounted"))
	must.Succeed(t, os.Mkdir(b.volume, 0o755))
	b.start()
	s.await(hosts.AllAlive(4))
	must.Await(t, "a complaint", func() bool {
		return strings.Contains(string(must.Value(os.ReadFile(s.path(b.name+".log")))), "is not there: mount it")
	})
	r := s.board.View().Hosts[b.name].Report
	if len(must.Value(os.ReadDir(b.volume))) > 0 || b.read("p1", "own/witness") != witness || !r.Volumes[0].Dead || r.Copies["p1"].State != healing.Stopped {
		t.Errorf("without its volume, the host has done something, or reports %+v", r)
	}

	b.stop()
	must.Succeed(t, os.Remove(b.volume))
	must.Succeed(t, os.Rename(b.volume+".unmounted", b.volume))
	must.Succeed(t, os.RemoveAll(b.file("p1", "")))
	b.start()
	s.awaitCopy(b, "p1", func(c healing.Copy) bool {
		return c.State == healing.Dead && strings.Contains(c.Trouble, "its witness are gone")
	})
	mail.check()
	if !there(filepath.Join(b.volume, "p1", "meta")) {
		t.Error("mail that has given no receipt is gone")
	}
}

func TestSettingsAndANewStandInReachTheSides(t *testing.T) {
	s := found(t, 4)
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, b := s.sidesOf("p1")
	pids := func() string { return a.read("p1", "pid") + b.read("p1", "pid") }
	before := pids()
	for text, why := range map[string]string{"Data = 'x'": "from its host", "imap.listen = ':1'": "from its host", "keep_delted = '1d'": "keep_delted", "grace = '1ms'": "grace must", "peer.lease = '1h'": "peer.lease"} {
		s.refuses(why, "fleet", "settings", s.write("bad", text))
	}
	mail.under(func() {
		s.hosts[s.order("p1").StandIn].lose()
		s.do("fleet", "settings", s.write("settings", "services = ['pop3']\n"+s.do("fleet", "settings")))
		s.do("fleet", "settings", "--pair", "p1", s.write("settings", "log_level = 'debug'"))
		if !strings.Contains(a.read("p1", "log"), "applied=log_level") || !strings.Contains(b.read("p1", "log"), "keys=pop3.listen") {
			t.Error("the command has ended before the sides had read the settings")
		}
		s.awaitOK("p1")
		if pids() != before {
			t.Error("a side has restarted unasked")
		}
		s.do("fleet", "restart")
	})
	for _, seat := range s.board.View().Pairs["p1"].Entry.Seats {
		if seat.Services.POP3 == "" {
			t.Errorf("%s has no port for POP3", seat.Host)
		}
	}
}

func TestAPairThatWasSetUpByHandIsAdoptedAndThenHealed(t *testing.T) {
	s := found(t, 4)
	p := pairtest.New(t, pair.Options{Config: fmt.Sprintf("accounts = ''\npair = 'old'\nkeep_deleted = '3d'\ndirectory = {endpoints = ['https://%s'], ca_file = %q, cert_file = %q, key_file = %[3]q}",
		s.Member.Listen, s.keys.Path("ca.pem"), s.keys.Path("root.pem"))})
	both := func(a, b string) string {
		return a[strings.LastIndex(a, ":")+1:] + "," + b[strings.LastIndex(b, ":")+1:]
	}
	s.do("pair", "add", "old", "127.0.0.1", "127.0.0.1", "--imap", both(p.A.IMAP, p.B.IMAP), "--lmtp", both(p.A.LMTP, p.B.LMTP), "--admin", both(p.A.Admin, p.B.Admin))
	pairtest.Link(t, p)
	must.Await(t, "a record", func() bool { return strings.Count(s.tell("pair", "show", "old"), "has every account") == 2 })
	mail := s.fill("old")
	a, b := s.hosts["h1"], s.hosts["h2"]

	mail.under(func() {
		for i, h := range []*host{a, b} {
			side := p.Servers()[i]
			adopt := []string{"host", "adopt", "--state", h.state, "--config", side.ConfigFile}
			h.stop()
			s.refuses("stop the server first", adopt...)
			must.Succeed(t, side.Stop())
			if i == 0 {
				s.refuses("keep_deleted", adopt...)
				s.do("fleet", "settings", "--pair", "old", s.write("settings", "keep_deleted = '3d'"))
			}
			s.do(append(adopt, "--force")...) // the lab's pairs have settings of their own
			// Side a's adoption is put back to a crash before its last step, and side b's to one before the witness moved.
			draft := h.file("old+adopting", "")
			must.Succeed(t, os.Rename(h.file("old", ""), draft))
			if i == 1 {
				must.Succeed(t, os.Rename(filepath.Join(draft, "own", "witness"), must.Get(config.Load(side.ConfigFile+".adopted"))(t).Witness))
			}
			s.do(adopt...)
			s.refuses("has a copy of old already", adopt...)
			h.start()
			s.awaitCopy(h, "old", func(c healing.Copy) bool { return c.Peer == healing.Safe })
		}
		s.refuses("does not run side a", "pair", "adopt", "old", b.name, a.name)
		must.Eventually(t, func() error { return s.command("pair", "adopt", "old", a.name, b.name).Run() })
		s.awaitOK("old")
		s.do("host", "drain", b.name)
		s.await(hosts.AllSafe(b.name))
		s.awaitCopy(b, "old", func(c healing.Copy) bool { return c.State == healing.None })
	})
	if left, err := os.ReadDir(p.B.Data); err != nil || len(left) > 0 {
		t.Errorf("the drained side's own data folder should be there, and empty: %v, %v", left, err)
	}
}
