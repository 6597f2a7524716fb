package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

const hashedUser = "ann@example.test"

func pairWithAHash(t *testing.T, config string) *pair.Pair {
	p := pairtest.Start(t, pair.Options{Config: config})
	awaitLink(t, p)
	succeeds(t, "old\n", "account", "add", hashedUser, "--config", p.A.ConfigFile)
	return p
}

func loginCounts(t *testing.T, s *pair.Server, remembered, hashes int) error {
	_, metrics := page(t, "GET", "http://"+s.Admin+"/metrics")
	for _, want := range []string{fmt.Sprintln("twinbox_remembered_logins", remembered), fmt.Sprintln("twinbox_password_hashes_total", hashes)} {
		if !strings.Contains(metrics, want) {
			return fmt.Errorf("side %v's metrics lack %s", s.Side, want)
		}
	}
	return nil
}

func TestALoginIsHashedOnceThroughRestartsOfBothSidesInTurn(t *testing.T) {
	t.Parallel()
	p := pairWithAHash(t, "")
	want := func(s *pair.Server, password string, letIn bool) {
		t.Helper()
		if got := inbox(s.IMAP, hashedUser, password) == 0; got != letIn {
			t.Errorf("side %v has let the %s password in: %v", s.Side, password, got)
		}
	}
	want(p.A, "old", true)
	must.Eventually(t, func() error { return loginCounts(t, p.B, 1, 0) })
	for _, s := range p.Servers() {
		s.Kill()
		start(t, s)
		must.Eventually(t, func() error { return loginCounts(t, s, 1, 0) })
		want(s, "old", true)
		must.Succeed(t, loginCounts(t, s, 1, 0))
	}

	succeeds(t, "new\n", "account", "passwd", hashedUser, "--config", p.A.ConfigFile)
	for _, s := range p.Servers() {
		want(s, "old", false)
		must.Eventually(t, func() error { return loginCounts(t, s, 0, 1) })
	}
	want(p.B, "new", true)
	must.Eventually(t, func() error { return loginCounts(t, p.A, 1, 1) })
}

func TestALoginIsRememberedOnThePeerUntilItsSessionHasEnded(t *testing.T) {
	t.Parallel()
	const remember = 6 * time.Second
	p := pairWithAHash(t, fmt.Sprintf("login.remember = %q", remember))
	session := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
	defer session.Close()
	must.Succeed(t, session.Login(hashedUser, "old"))
	time.Sleep(remember + remember/4)
	must.Succeed(t, loginCounts(t, p.B, 1, 0))
	session.Close()
	must.Eventually(t, func() error { return loginCounts(t, p.B, 0, 0) })
}
