// Package clients tests a pair of real processes with the mail programs that people use.
package clients

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	patience = time.Minute
	user     = "u0@example.test"

	// stayLinked is for tests without faults, whose link a busy machine must not break.
	stayLinked = "[peer]\nlease = \"30s\"\n"
)

// startWithTLS starts a pair that has a certificate, and returns the certificate's file.
func startWithTLS(t *testing.T, config string) (p *pair.Pair, certFile string) {
	p = pairtest.New(t, pair.Options{})
	certFile, keyFile := pairtest.Certificate(t)
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(config+fmt.Sprintf("[imap]\nlisten_tls = %q\n[tls]\ncert_file = %q\nkey_file = %q\n", s.IMAPS, certFile, keyFile)))
	}
	pairtest.Link(t, p)
	return p, certFile
}

// letter returns a message that its subject tells from all others.
func letter(subject string) []byte {
	return fmt.Appendf(nil, "From: ann@example.test\r\nSubject: %s\r\nMessage-ID: <%[1]s@example.test>\r\n\r\nAbout %[1]s.\r\n", subject)
}

func subjectOf(message []byte) string {
	_, rest, _ := strings.Cut(string(message), "Subject: ")
	subject, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(subject)
}

func deliver(t *testing.T, s *pair.Server, subjects ...string) {
	t.Helper()
	c := must.Get(client.DialLMTP(s.LMTP, patience))(t)
	defer c.Close()
	for _, subject := range subjects {
		must.Succeed(t, c.Deliver("ann@example.test", user, letter(subject)))
	}
}

type session struct {
	*client.IMAP
	t *testing.T
}

func login(t *testing.T, s *pair.Server, name string) session {
	t.Helper()
	c := must.Get(client.DialIMAP(s.IMAP, patience))(t)
	t.Cleanup(func() { c.Close() })
	must.Succeed(t, c.Login(name, pair.Password))
	return session{c, t}
}

func (s session) do(format string, args ...any) client.Result {
	s.t.Helper()
	result, err := s.Do(format, args...)
	if err != nil {
		s.t.Fatalf("%s: %v", fmt.Sprintf(format, args...), err)
	}
	return result
}

// mail is a message as a client sees it.
type mail struct{ Subject, Flags string }

type folder struct {
	client.Folder
	Mail map[uint32]mail // by UID
}

// contents returns each message as "subject flags", sorted.
func (f folder) contents() (list []string) {
	for _, m := range f.Mail {
		list = append(list, strings.TrimSpace(m.Subject+" "+m.Flags))
	}
	slices.Sort(list)
	return list
}

func (f folder) uidOf(subject string) uint32 {
	for uid, m := range f.Mail {
		if m.Subject == subject {
			return uid
		}
	}
	return 0
}

// look reads a folder from scratch.
func look(c *client.IMAP, name string) (folder, error) {
	selected, err := c.Do("EXAMINE %s (CONDSTORE)", client.Quote(name))
	if err != nil {
		return folder{}, err
	}
	fetched, err := c.Do("UID FETCH 1:* (FLAGS BODY.PEEK[HEADER])")
	f := folder{selected.Folder(), map[uint32]mail{}}
	for _, m := range fetched.Messages() {
		f.Mail[m.UID] = mail{subjectOf(m.Body), strings.Join(m.Flags, " ")}
	}
	return f, err
}

// survey reads all of an account's folders.
func survey(s *pair.Server, name string) (map[string]folder, error) {
	c, err := client.DialIMAP(s.IMAP, patience)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if err := c.Login(name, pair.Password); err != nil {
		return nil, err
	}
	listed, err := c.Do(`LIST "" *`)
	folders := map[string]folder{}
	for _, line := range listed.Untagged {
		selectable := !slices.ContainsFunc(line.Fields.At(0).List, func(v client.Value) bool { return v.String() == `\Noselect` })
		if name := line.Fields.At(2).String(); selectable && err == nil {
			folders[name], err = look(c, name)
		}
	}
	return folders, err
}

// converged waits until both sides show the same, numbers included, and returns it.
func converged(t *testing.T, p *pair.Pair, name string) map[string]folder {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		a, errA := survey(p.A, name)
		b, errB := survey(p.B, name)
		if errA == nil && errB == nil && reflect.DeepEqual(a, b) {
			return a
		}
		if time.Now().After(deadline) {
			t.Fatalf("the sides still differ:\na: %v, %v\nb: %v, %v", a, errA, b, errB)
		}
	}
}

// awaitSafe waits until status says that all mail is on both disks. Reading it on
// both sides doesn't show that: on a link, a side that lacks a body reads it from its peer.
func awaitSafe(t *testing.T, p *pair.Pair) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	must.Succeed(t, watch.AwaitSafe(ctx, p.A.Admin))
}

// withoutPeer stops a side's peer for a check.
func withoutPeer(t *testing.T, p *pair.Pair, s *pair.Server, check func()) {
	t.Helper()
	peer := p.Servers()[s.Side.Other()]
	awaitSafe(t, p)
	must.Succeed(t, peer.Stop())
	check()
	must.Succeed(t, peer.Start())
	awaitSafe(t, p)
}

func expect(t *testing.T, what string, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("%s holds %q, want %q", what, got, want)
	}
}

// run runs a program with dir as its home, and returns what it printed.
func run(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Env = dir, []string{"HOME=" + dir, "PATH=" + os.Getenv("PATH"), "TERM=vt100", "LANG=C.UTF-8"}
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, out)
	}
	return string(out)
}

func write(t *testing.T, dir, name, text string) {
	t.Helper()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
}
