package router_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

var logIn = "a LOGIN " + pair.User(0) + " " + pair.Password

func (s *site) idle() *talk {
	c := dial(s.t, elsewhere, s.at["imap"])
	expect(s.t, "a login", c.say(logIn, "a "), "a OK")
	c.say("b SELECT INBOX\r\nc IDLE", "+")
	return c
}

// rest returns what comes until the connection is closed.
func (c *talk) rest() string {
	c.t.Helper()
	said, err := io.ReadAll(c.in)
	if os.IsTimeout(err) {
		c.t.Fatalf("the session is still open, after %q", said)
	}
	return string(said)
}

func TestClientsLeaveASideThatFreezesDiesOrStops(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, pair.Options{Users: 1, Config: behind})
	s.route()
	home := s.home(0)
	atHome := func() (c *talk) {
		must.Await(t, "the account to be at home", func() bool {
			address, _ := s.router.IMAP(pair.User(0))
			return address == home.IMAP
		})
		return s.idle()
	}

	idler := atHome()
	home.Pause()
	s.idle().Close() // its login has gone to the frozen side first
	idler.rest()
	home.Resume()

	idler = atHome()
	home.Kill()
	s.idle().Close()
	idler.rest()
	must.Succeed(t, home.Start())

	idler = atHome()
	must.Succeed(t, home.Stop())
	if said := idler.rest(); !strings.Contains(said, "* BYE [UNAVAILABLE]") {
		t.Errorf("a side that stops has not been left to say so: %q", said)
	}
	s.idle()
}

// plainRouter has only a home folder for its cache.
func (s *site) plainRouter(home string) *exec.Cmd {
	cmd := s.Command(s.t.Context(), "route", "--socketmap", s.at["quota"], "--http", s.at["sieve"], "--imap", s.at["imap"]) // any ports will do
	cmd.Env = append(cmd.Env, "HOME="+home, "XDG_CACHE_HOME=", "STATE_DIRECTORY=")
	return cmd
}

func TestARouterRestartsFromItsDefaultCacheAndSharesNoPortWithAStranger(t *testing.T) {
	t.Parallel()
	s, home := newSite(t, 1, pair.Options{Users: 1, Config: behind}), t.TempDir()
	run := func(home string, meanwhile func()) {
		router := s.plainRouter(home)
		must.Succeed(t, router.Start())
		defer router.Wait()
		defer router.Process.Signal(syscall.SIGTERM)
		must.Eventually(t, func() error {
			c, err := client.DialIMAP(s.at["imap"], patience)
			if err != nil {
				return err
			}
			defer c.Close()
			return c.Login(pair.User(0), pair.Password)
		})
		meanwhile()
	}
	run("", func() {}) // with no home there is no cache, as in 1.2.0
	run(home, func() {
		if said, err := s.plainRouter(t.TempDir()).CombinedOutput(); err == nil || !strings.Contains(string(said), "address already in use") {
			t.Errorf("a router with another cache: %v\n%s", err, said)
		}
	})
	s.StopDirectory()
	run(home, func() {})
}

func TestARouterIsReplacedWithoutAFailedLogin(t *testing.T) {
	t.Parallel()
	s, cache := newSite(t, 1, pair.Options{Users: 1, Config: behind}), t.TempDir()
	s.route("--cache", cache)
	old, idler, slow := s.router, s.idle(), dial(t, elsewhere, s.at["imap"])
	uploader := dial(t, elsewhere, s.at["imap"])
	uploader.say(logIn+"\r\nb APPEND INBOX {100000}", "+")
	slow.say("", "* OK")
	sent := 0
	trickling, stop := context.WithCancel(t.Context())
	var trickle sync.WaitGroup
	trickle.Go(func() { // a session that carries something is not ended
		for sleep.For(trickling, 20*time.Millisecond) {
			n, _ := uploader.Write([]byte("x"))
			sent += n
		}
	})

	s.route("--cache", cache)
	must.Succeed(t, old.Signal(syscall.SIGTERM))
	s.router, old = old, s.router
	must.Await(t, "it to stop", func() bool { return strings.Contains(s.page("/readyz"), "stopping") })
	s.router = old
	expect(t, "one who had connected", slow.say(logIn, "a "), "a OK")
	for range 20 {
		s.idle().Close()
	}
	idler.rest()
	stop()
	trickle.Wait()
	expect(t, "an upload", uploader.say(strings.Repeat("x", 100000-sent), "b "), "b OK")
}

func TestARouterHasACertificateForEachName(t *testing.T) {
	t.Parallel()
	s, certs := newSite(t, 1, pair.Options{Users: 1, Config: behind}), t.TempDir()
	add := func(name string) []byte {
		cert, key := pairtest.Certificate(t)
		der := must.Get(tls.LoadX509KeyPair(cert, key))(t).Certificate[0]
		must.Succeed(t, os.Mkdir(filepath.Join(certs, name), 0o700))
		must.Succeed(t, os.Rename(cert, filepath.Join(certs, name, "fullchain.pem")))
		must.Succeed(t, os.Rename(key, filepath.Join(certs, name, "privkey.pem")))
		return der
	}
	shown := func(name string) []byte {
		c := must.Get(tls.Dial("tcp", s.at["pop3s"], &tls.Config{ServerName: name, InsecureSkipVerify: true}))(t)
		defer c.Close()
		return c.ConnectionState().PeerCertificates[0].Raw
	}
	first := add("mail.one.test")
	s.route("--certs", certs)
	idler := s.idle()
	if !bytes.Equal(shown("mail.one.test"), first) || bytes.Equal(shown("mail.two.test"), first) {
		t.Error("a name has the wrong certificate")
	}
	second := add("mail.two.test")
	must.Succeed(t, s.router.Signal(syscall.SIGHUP))
	must.Await(t, "the new name", func() bool { return bytes.Equal(shown("mail.two.test"), second) })
	expect(t, "after the reload", idler.say("DONE", "c "), "c OK")
}
