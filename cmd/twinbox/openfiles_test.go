package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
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

// stall logs in, sends the text, and reads no further than a line that has one of the words.
func stall(t *testing.T, s *pair.Server, user int, text string, words ...string) net.Conn {
	conn := must.Get(net.Dial("tcp", s.IMAP))(t)
	t.Cleanup(func() { conn.Close() })
	must.Succeed(t, conn.SetDeadline(time.Now().Add(patience)))
	must.Get(fmt.Fprintf(conn, "a LOGIN %s %s\r\n%s", pair.User(user), pair.Password, text))(t)
	for lines := bufio.NewReader(conn); ; {
		line := must.Get(lines.ReadString('\n'))(t)
		for _, word := range words {
			if strings.Contains(line, word) {
				return conn
			}
		}
	}
}

// Bugs N23 and N24.
func TestStalledTransfersLeaveFilesForOtherAccounts(t *testing.T) {
	const files = 160
	var large strings.Builder // too large for a socket's buffers, and for a spool's
	for large.WriteString("Subject: large\r\n\r\n"); large.Len() < 12<<20; {
		large.WriteString(rand.Text() + "\r\n")
	}
	for name, transfer := range map[string]func(*testing.T, *pair.Server){
		"downloads": func(t *testing.T, s *pair.Server) {
			stall(t, s, 0, "b SELECT INBOX\r\nc FETCH 1 BODY.PEEK[]\r\n", "FETCH", "BYE")
		},
		"uploads": func(t *testing.T, s *pair.Server) {
			conn := stall(t, s, 0, "", "a OK")
			must.Get(fmt.Fprintf(conn, "b APPEND INBOX {%d+}\r\n%s", 5<<20, large.String()[:5<<20-1]))(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startWithFiles(t, files, pair.Options{Users: 2})
			mta := must.Get(client.DialLMTP(p.A.LMTP, patience))(t)
			defer mta.Close()
			must.Succeed(t, mta.Deliver("a@example.test", pair.User(0), []byte(large.String())))
			other := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
			defer other.Close()
			must.Succeed(t, other.Login(pair.User(1), pair.Password))
			for range 66 {
				transfer(t, p.A)
			}
			must.Succeed(t, mta.Deliver("a@example.test", pair.User(1), []byte("X: y\r\n"+large.String())))
			must.Get(other.Do("SELECT INBOX"))(t)
			got := must.Get(other.Do("FETCH 1 BODY.PEEK[]"))(t).Messages()
			if len(got) != 1 || !strings.HasSuffix(string(got[0].Body), large.String()) {
				t.Error("the other account didn't get its message")
			}
		})
	}
}
