package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// startWithFiles starts a pair whose side a may open so many files. It makes the test parallel.
func startWithFiles(t *testing.T, files int, o pair.Options) *pair.Pair {
	p := pairtest.New(t, o)
	p.A.Program = filepath.Join(t.TempDir(), "limited")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", files, pairtest.Program(t))
	must.Succeed(t, os.WriteFile(p.A.Program, []byte(script), 0o755))
	t.Parallel() // only now, or another test's child could inherit the script while it is open, and keep it from running
	must.Succeed(t, p.Start(t.Context()))
	return p
}

// Bug N22.
func TestSessionsLeaveFilesForMail(t *testing.T) {
	const files = 600
	p := startWithFiles(t, files, pair.Options{})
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

// stall logs in, sends the text, and reads no further than a line that has one of the words, which it returns.
func stall(t *testing.T, s *pair.Server, user int, text string, words ...string) (net.Conn, string) {
	conn := must.Get(net.Dial("tcp", s.IMAP))(t)
	t.Cleanup(func() { conn.Close() })
	must.Succeed(t, conn.SetDeadline(time.Now().Add(patience)))
	must.Get(fmt.Fprintf(conn, "a LOGIN %s %s\r\n%s", pair.User(user), pair.Password, text))(t)
	for lines := bufio.NewReader(conn); ; {
		line := must.Get(lines.ReadString('\n'))(t)
		for _, word := range words {
			if strings.Contains(line, word) {
				return conn, line
			}
		}
	}
}

// unbufferable returns a message that is too large for a socket's buffers, and for a spool's.
func unbufferable() string {
	var large strings.Builder
	for large.WriteString("Subject: large\r\n\r\n"); large.Len() < 12<<20; {
		large.WriteString(rand.Text() + "\r\n")
	}
	return large.String()
}

// Bug N22.
func TestADownloadThatGetsNoFileIsOnlyPutOff(t *testing.T) {
	const files = 160
	p, large := startWithFiles(t, files, pair.Options{}), unbufferable()
	mta := must.Get(client.DialLMTP(p.A.LMTP, patience))(t)
	defer mta.Close()
	must.Succeed(t, mta.Deliver("a@example.test", pair.User(0), []byte(large)))
	var stalled []net.Conn
	var answer string
	begins := func() bool {
		conn, line := stall(t, p.A, 0, "b SELECT INBOX\r\nc FETCH 1 BODY.PEEK[]\r\n", "FETCH", "BYE", "c NO", "c BAD")
		stalled, answer = append(stalled, conn), line
		return strings.HasPrefix(line, "* 1 FETCH (BODY[] {")
	}
	for len(stalled) < files/4 && begins() {
	}
	if !strings.HasPrefix(answer, "* BYE [UNAVAILABLE]") {
		t.Fatalf("download %d got %q", len(stalled), answer)
	}
	for _, conn := range stalled {
		conn.Close()
	}
	for range len(stalled) - 1 { // as many as before, since the sessions that have ended make some room too
		must.Await(t, "the files have come back, and the message is still there", begins)
	}
}

// Bugs N23 and N24.
func TestStalledTransfersLeaveFilesForOtherAccounts(t *testing.T) {
	const files = 160
	large := unbufferable()
	for name, transfer := range map[string]func(*testing.T, *pair.Server){
		"downloads": func(t *testing.T, s *pair.Server) {
			stall(t, s, 0, "b SELECT INBOX\r\nc FETCH 1 BODY.PEEK[]\r\n", "FETCH", "BYE")
		},
		"uploads": func(t *testing.T, s *pair.Server) {
			conn, _ := stall(t, s, 0, "", "a OK")
			must.Get(fmt.Fprintf(conn, "b APPEND INBOX {%d+}\r\n%s", 5<<20, large[:5<<20-1]))(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startWithFiles(t, files, pair.Options{Users: 2})
			mta := must.Get(client.DialLMTP(p.A.LMTP, patience))(t)
			defer mta.Close()
			must.Succeed(t, mta.Deliver("a@example.test", pair.User(0), []byte(large)))
			other := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
			defer other.Close()
			must.Succeed(t, other.Login(pair.User(1), pair.Password))
			for range 66 {
				transfer(t, p.A)
			}
			must.Succeed(t, mta.Deliver("a@example.test", pair.User(1), []byte("X: y\r\n"+large)))
			must.Get(other.Do("SELECT INBOX"))(t)
			got := must.Get(other.Do("FETCH 1 BODY.PEEK[]"))(t).Messages()
			if len(got) != 1 || !strings.HasSuffix(string(got[0].Body), large) {
				t.Error("the other account didn't get its message")
			}
		})
	}
}

// Bug L49.
func TestACrowdThatJustFitsLosesNobody(t *testing.T) {
	const files, together = 160, 20
	p := startWithFiles(t, files, pair.Options{})
	for range files/2 - together - 2 { // the start's probes may still hold a file
		stall(t, p.A, 0, "", "a OK")
	}
	var crowd []*client.IMAP
	for range together {
		c := client.LenientIMAP(must.Get(net.Dial("tcp", p.A.IMAP))(t).(*net.TCPConn), patience)
		defer c.Close()
		crowd = append(crowd, c)
	}
	for _, c := range slices.Backward(crowd) {
		must.Succeed(t, c.Greeting())
		must.Succeed(t, c.Login(pair.User(0), pair.Password))
	}
}
