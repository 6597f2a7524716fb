// Package offsite_test runs `twinbox backup --follow`, and restores from what it has written, on real processes.
package offsite_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	patience = time.Minute
	users    = 4
)

// A site is a pair, and the place where its copy is kept.
type site struct {
	*pair.Pair
	t                *testing.T
	target           string
	program          string // of commands and the follower, if not this tree's
	env              []string
	writing, reading []string // more flags
}

func newSite(t *testing.T, config string) *site {
	return &site{Pair: pairtest.Start(t, pair.Options{Users: users, Config: config}), t: t, target: filepath.Join(t.TempDir(), "copy")}
}

func (s *site) encrypt() {
	//lint:ignore SA1019 This is what age-keygen makes by default.
	key := must.Get(age.GenerateX25519Identity())(s.t)
	s.writing, s.reading = []string{"--encrypt-to", key.Recipient().String()}, []string{"--identity", s.file(key.String())}
}

func (s *site) file(text string) string {
	path := filepath.Join(s.t.TempDir(), "file")
	must.Succeed(s.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (s *site) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, cmp.Or(s.program, pairtest.Program(s.t)), args...)
	cmd.Env = append([]string{"GORACE=atexit_sleep_ms=0", "TMPDIR=" + os.TempDir(), pair.NoDiskWarning}, s.env...) // and no credentials of whoever runs this
	return cmd
}

func (s *site) run(on *pair.Server, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*patience)
	defer cancel()
	out, err := s.command(ctx, append(args, "--config", on.ConfigFile)...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("twinbox %s: %w\n%s", args, err, out)
	}
	return string(out), err
}

func (s *site) do(on *pair.Server, args ...string) string {
	s.t.Helper()
	return must.Get(s.run(on, args...))(s.t)
}

// read is do for a command that reads the copy.
func (s *site) read(on *pair.Server, args ...string) string {
	s.t.Helper()
	return s.do(on, append(args, s.reading...)...)
}

func (s *site) refuses(why string, on *pair.Server, args ...string) {
	s.t.Helper()
	out, err := s.run(on, args...)
	if err == nil || !strings.Contains(out, why) {
		s.t.Errorf("twinbox %s: got %v, want a failure with %q\n%s", args, err, why, out)
	}
}

func says(t *testing.T, out, want string) {
	t.Helper()
	if !strings.Contains(out, want) {
		t.Errorf("found no %q in\n%s", want, out)
	}
}

// asFollower returns the flags of a machine that has only the backup token and the certificate.
func (s *site) asFollower() []string {
	return []string{"--token-file", s.file(s.do(s.A, "config", "token", "--backup")), "--certificate", s.file(s.do(s.A, "config", "certificate"))}
}

func (s *site) bothSides() string { return s.B.Admin + "," + s.A.Admin }

// spawn starts a process that can't outlive the tests.
func spawn(t *testing.T, cmd *exec.Cmd) (ended chan struct{}) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, ended := make(chan error), make(chan struct{})
	go func() {
		defer close(ended)
		runtime.LockOSThread() // the signal comes when this thread ends
		started <- cmd.Start()
		_ = cmd.Wait() // most are killed
	}()
	must.Succeed(t, <-started)
	return ended
}

type follower struct {
	*os.Process
	ended chan struct{}
	log   func() string
}

func (f follower) kill() {
	_ = f.Kill() // it may have ended
	<-f.ended
}

func (s *site) follow(flags ...string) follower {
	cmd := s.command(context.Background(), "backup", "--follow", s.target, "--config", "/absent", "--every", "100ms", "--admin", s.bothSides())
	cmd.Args = append(append(append(cmd.Args, s.asFollower()...), s.writing...), flags...)
	log := must.Get(os.Create(s.file("")))(s.t)
	defer log.Close()
	cmd.Stderr = log
	f := follower{ended: spawn(s.t, cmd), log: func() string { return string(must.Get(os.ReadFile(log.Name()))(s.t)) }}
	f.Process = cmd.Process
	s.t.Cleanup(func() {
		f.kill()
		if s.t.Failed() || strings.Contains(f.log(), "DATA RACE") || strings.Contains(f.log(), "panic") {
			s.t.Errorf("the follower's log:\n%s", f.log())
		}
	})
	return f
}

func statusOf(on *pair.Server) (p status.Pair, _ error) {
	answer, err := http.Get("http://" + on.Admin + "/api/status")
	if err != nil {
		return p, err
	}
	defer answer.Body.Close()
	err = json.NewDecoder(answer.Body).Decode(&p)
	return p, err
}

// awaitCopy returns once some sides say that the copy has all that they had when it was called.
func (s *site) awaitCopy(sides ...*pair.Server) {
	s.t.Helper()
	began := time.Now()
	for _, side := range sides {
		must.Await(s.t, "the copy to catch up", func() bool {
			since := time.Since(began).Seconds()
			p, _ := statusOf(side)
			behind := p.Sides[side.Side].OffsiteBehind
			return behind != nil && float64(*behind) < since
		})
	}
}

func (s *site) awaitLink() {
	s.t.Helper()
	must.Await(s.t, "the pair to catch up", func() bool {
		p, _ := statusOf(s.A)
		return p.State == status.Linked && p.Sides[1].Error == ""
	})
}

// burnDown replaces the pair with two new machines, which have no accounts, and are not running.
func (s *site) burnDown(config string) {
	s.A.Kill()
	s.B.Kill()
	must.Succeed(s.t, errors.Join(s.A.Wipe(), s.B.Wipe()))
	s.Pair = pairtest.New(s.t, pair.Options{Config: config})
	must.Succeed(s.t, os.Remove(s.Accounts))
	for _, side := range s.Servers() {
		must.Succeed(s.t, side.Configure(fmt.Sprintf("accounts = %q\n%s", filepath.Join(side.Dir, "accounts"), config)))
	}
}

// restoreBoth follows the runbook.
func (s *site) restoreBoth(flags ...string) {
	s.t.Helper()
	for _, side := range s.Servers() {
		s.read(side, append([]string{"restore", "server", s.target}, flags...)...)
	}
	pairtest.Link(s.t, s.Pair)
	s.awaitLink()
	s.do(s.A, "loss", "acknowledge", "--yes")
}

// letter returns a new one, which takes at least so many bytes on disk.
func letter(size int) []byte {
	text, line := fmt.Appendf(nil, "Subject: %s\r\n\r\n", rand.Text()), make([]byte, 33)
	for range size / len(line) {
		rand.Read(line)
		text = append(hex.AppendEncode(text, line), "\r\n"...)
	}
	return text
}

func deliver(to *pair.Server, user int, text []byte) error {
	c, err := client.DialLMTP(to.LMTP, patience)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.Deliver("s@sender.test", pair.User(user), text)
}

func (s *site) deliver(to *pair.Server, user int, sizes ...int) (texts [][]byte) {
	s.t.Helper()
	for _, size := range sizes {
		texts = append(texts, letter(size))
		must.Eventually(s.t, func() error { return deliver(to, user, texts[len(texts)-1]) })
	}
	return texts
}

// imap returns the result of each command.
func imap(on *pair.Server, user int, commands ...string) (results []client.Result, _ error) {
	c, err := client.DialIMAP(on.IMAP, patience)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	err = c.Login(pair.User(user), pair.Password)
	for i := 0; i < len(commands) && err == nil; i++ {
		results = append(results, client.Result{})
		results[i], err = c.Do("%s", commands[i])
	}
	return results, err
}

func (s *site) imap(on *pair.Server, user int, commands ...string) (results []client.Result) {
	s.t.Helper()
	must.Eventually(s.t, func() (err error) {
		results, err = imap(on, user, commands...)
		return err
	})
	return results
}

func (s *site) emptyInbox(on *pair.Server, user int) {
	s.imap(on, user, "SELECT INBOX", `UID STORE 1:* +FLAGS (\Deleted)`, "EXPUNGE")
}

// inbox returns how often each text is there, and the UIDVALIDITY.
func (s *site) inbox(on *pair.Server, user int) (map[string]int, uint32) {
	results, texts := s.imap(on, user, "EXAMINE INBOX", "UID FETCH 1:* BODY.PEEK[]"), map[string]int{}
	for _, m := range results[1].Messages() {
		if m.Body != nil {
			texts[string(m.Body[bytes.Index(m.Body, []byte("Subject: ")):])]++
		}
	}
	return texts, results[0].Folder().UIDValidity
}

func (s *site) expectInbox(user int, want [][]byte) {
	s.t.Helper()
	for _, side := range s.Servers() {
		got, _ := s.inbox(side, user)
		for _, text := range want {
			if got[string(text)] != 1 {
				s.t.Errorf("side %v has %.36q %d times", side.Side, text, got[string(text)])
			}
		}
		if len(got) != len(want) {
			s.t.Errorf("side %v has %d messages, want %d", side.Side, len(got), len(want))
		}
	}
}

// objects returns the paths in one of a folder target's folders, and their size.
func (s *site) objects(pattern string) (paths []string, size int64) {
	paths = must.Get(filepath.Glob(filepath.Join(s.target, pattern)))(s.t)
	for _, path := range paths {
		info, err := os.Stat(path)
		if !errors.Is(err, fs.ErrNotExist) {
			size += must.Get(info, err)(s.t).Size()
		}
	}
	return paths, size
}

// A load delivers as an MTA would, to whichever side answers, and changes flags.
type load struct {
	stop  func()
	mu    sync.Mutex
	acked [users]map[string]time.Time // zero for one that has only been tried
}

func (s *site) startLoad() *load {
	ctx, cancel := context.WithCancel(s.t.Context())
	var senders sync.WaitGroup
	l, sides := &load{stop: func() { cancel(); senders.Wait() }}, s.Servers()
	s.t.Cleanup(l.stop)
	for user := range users {
		l.acked[user] = map[string]time.Time{}
		senders.Go(func() {
			text := letter(3 << 20)
			for n := 0; ctx.Err() == nil; n++ {
				l.note(user, text, time.Time{})
				if deliver(sides[n%2], user, text) == nil {
					l.note(user, text, time.Now())
					text = letter(n % 7 * 2000)
				}
				if n%5 == 0 {
					_, _ = imap(sides[n%2], user, "SELECT INBOX", `STORE * +FLAGS (\Seen)`) // the side may be down
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	return l
}

func (l *load) note(user int, text []byte, acked time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acked[user][string(text)] = acked
}

func (l *load) count() (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, texts := range l.acked {
		n += len(texts)
	}
	return n
}

func (l *load) awaitMore(t *testing.T) {
	before := l.count()
	must.Await(t, "more mail", func() bool { return l.count() > before+40 })
}
