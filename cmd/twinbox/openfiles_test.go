package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug N22.
func TestSessionsLeaveFilesForMail(t *testing.T) {
	const files = 600
	p := pairtest.New(t, pair.Options{})
	p.A.Program = filepath.Join(t.TempDir(), "limited")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", files, pairtest.Program(t))
	must.Succeed(t, os.WriteFile(p.A.Program, []byte(script), 0o755))
	t.Parallel() // only now, or another test's child could inherit the script while it is open, and keep it from running
	must.Succeed(t, p.Start(t.Context()))

	for range files / 2 { // silent strangers, who must make way
		stranger := must.Get(net.Dial("tcp", p.A.IMAP))(t)
		defer stranger.Close()
	}
	var sessions []*client.IMAP
	logIn := func() bool {
		c, err := client.DialIMAP(p.A.IMAP, patience)
		if err != nil {
			return false
		}
		t.Cleanup(func() { c.Close() })
		must.Succeed(t, c.Login(pair.User(0), pair.Password))
		sessions = append(sessions, c)
		return true
	}
	must.Await(t, "sessions have half of the files", func() bool {
		for len(sessions) < files/2 && logIn() {
		}
		return len(sessions) == files/2
	})
	if logIn() {
		t.Fatal("a session was given a file of the reserve")
	}
	must.Await(t, "the log says what to do", func() bool { return strings.Contains(p.A.Log(), "raise the limit on open files") })

	mta := must.Get(client.DialLMTP(p.A.LMTP, patience))(t)
	defer mta.Close()
	must.Succeed(t, mta.Deliver("a@example.test", pair.User(0), []byte("Subject: full\r\n\r\nstill here\r\n")))
	must.Get(sessions[0].Do("SELECT INBOX"))(t)
	got := must.Get(sessions[0].Do("FETCH 1 BODY.PEEK[TEXT]"))(t).Messages()
	if len(got) != 1 || string(got[0].Body) != "still here\r\n" {
		t.Errorf("fetched %v", got)
	}
	sessions[1].Close()
	must.Await(t, "another session takes its place", logIn)
}
