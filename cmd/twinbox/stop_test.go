package main

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug G1. A command whose change waits for room on the disk can't be cut off, and a stop waited for it for ever.
func TestAStopEndsThoughACommandWaitsForRoom(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a disk that can be filled needs root")
	}
	p := pairtest.New(t, pair.Options{})
	unmount, err := chaos.MountDisks(p, "")
	if err != nil {
		t.Skip(err)
	}
	defer unmount()
	defer p.B.Kill()
	defer p.A.Kill()
	pairtest.Link(t, p)
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "one of many"))
	c := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
	defer c.Close()
	must.Succeed(t, c.Login(pair.User(0), pair.Password))
	must.Get(c.Do("SELECT INBOX"))(t)
	for range 13 {
		must.Get(c.Do("COPY 1:* INBOX"))(t)
	}
	awaitCalm(t, p)

	// A tmpfs that is no larger than what it holds, and a program that takes what is freed.
	disk := filepath.Dir(p.A.Data)
	hog := must.Get(os.Create(filepath.Join(disk, "hog")))(t)
	defer hog.Close()
	must.Eventually(t, func() error {
		var stat unix.Statfs_t
		must.Succeed(t, unix.Statfs(disk, &stat))
		return unix.Mount("", disk, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", stat.Blocks-stat.Bfree))
	})
	go func() {
		for block := make([]byte, 1<<20); t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = hog.Write(block) // it fails nearly always
		}
	}()
	var answered atomic.Int32
	go func() {
		var err error
		for n := 0; err == nil; n++ {
			_, err = c.Do("STORE 1:* %cFLAGS.SILENT (%s)", "+-"[n%2], strings.Repeat("k", 40))
			answered.Add(1)
		}
	}()
	answers := func(s *pair.Server, want int) func() bool {
		return func() bool {
			r, err := http.Get("http://" + s.Admin + "/readyz?own")
			return err == nil && r.Body.Close() == nil && r.StatusCode == want
		}
	}
	// It takes about four commands to use up the reserves, and each may be slow on a loaded machine. So each has a wait of its own.
	for left := false; !left; {
		before := answered.Load()
		if before > 15 {
			t.Fatalf("a keeps its clients after %d changes on a full disk", before)
		}
		must.Await(t, "a answers a command, or leaves its clients to b", func() bool {
			left = answers(p.A, http.StatusServiceUnavailable)()
			return left || answered.Load() > before
		})
	}
	must.Succeed(t, p.B.Stop())
	must.Await(t, "a is ready, as the only side", answers(p.A, http.StatusOK))

	if err := p.A.Stop(); err != nil && !strings.Contains(p.A.Log(), "gave up waiting for the disk") {
		t.Error(err)
	}
}

// Bug G1. A pipe in place of the accounts file stands for a disk that hangs.
func TestAStopEndsThoughALoginFromPostfixHangs(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	defer p.B.Kill()
	defer p.A.Kill()
	config := must.Get(os.ReadFile(p.A.ConfigFile))(t)
	must.Succeed(t, os.WriteFile(p.A.ConfigFile, fmt.Appendf(nil, "sasl.listen = '%s'\n%s", p.A.POP3, config), 0o600))
	pairtest.Link(t, p)
	conn := must.Get(net.Dial("tcp", p.A.POP3))(t)
	defer conn.Close()

	must.Succeed(t, unix.Mkfifo(p.Accounts+".pipe", 0o600))
	pipe := must.Get(os.OpenFile(p.Accounts+".pipe", os.O_RDWR, 0))(t)
	defer pipe.Close()
	must.Succeed(t, os.Rename(p.Accounts+".pipe", p.Accounts))

	// The challenge of the first login shows that the server has read the second.
	login := base64.StdEncoding.EncodeToString([]byte("\x00nobody@example.test\x00secret"))
	must.Get(fmt.Fprintf(conn, "AUTH\t1\tLOGIN\tservice=smtp\nAUTH\t2\tPLAIN\tservice=smtp\tresp=%s\n", login))(t)
	for in := bufio.NewReader(conn); !strings.HasPrefix(must.Get(in.ReadString('\n'))(t), "CONT"); {
	}

	if err := p.A.Stop(); err != nil && !strings.Contains(p.A.Log(), "gave up waiting for the disk") {
		t.Error(err)
	}
}

// Bug I6. `twinbox sessions end` and a new password only ask an IMAP session to stop after its current command. Somebody who has
// stolen a password, and is downloading the mailbox with one FETCH, therefore gets all the rest of it, for as long as he likes,
// though the operator has been told that the session is ended.
func TestAnEndedSessionGetsNoMoreMail(t *testing.T) {
	t.Parallel()
	const doublings, all = 7, 1 << 7 // of a megabyte each, which is far more than the sockets' buffers hold
	ann := pair.User(0)
	for name, end := range map[string]func(t *testing.T, s *pair.Server){
		"sessions end": func(t *testing.T, s *pair.Server) {
			t.Log(succeeds(t, "", "sessions", "end", ann, "--config", s.ConfigFile))
		},
		"a new password": func(t *testing.T, s *pair.Server) {
			t.Log(succeeds(t, "another one\n", "account", "passwd", ann, "--config", s.ConfigFile))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, pair.Options{Users: 1})
			awaitLink(t, p)
			must.Get(imapSession(t, p.A, ann).Append("INBOX", "", []byte("Subject: private\r\n\r\n"+strings.Repeat("x", 1<<20))))(t)
			idle := imapSession(t, p.A, ann, append([]string{"SELECT INBOX"}, slices.Repeat([]string{"COPY 1:* INBOX"}, doublings)...)...)

			thief := must.Get(net.Dial("tcp", p.A.IMAP))(t)
			defer thief.Close()
			must.Succeed(t, thief.SetDeadline(time.Now().Add(patience)))
			fmt.Fprintf(thief, "a LOGIN %s %s\r\nb EXAMINE INBOX\r\nc FETCH 1:* BODY.PEEK[]\r\nd LOGOUT\r\n", ann, pair.Password)
			in := bufio.NewReader(thief)
			for !strings.HasPrefix(must.Get(in.ReadString('\n'))(t), "Subject: private") {
			}

			end(t, p.A)
			must.Await(t, "an idle session to end", func() bool { _, err := idle.Do("NOOP"); return err != nil })
			time.Sleep(10 * time.Second) // for any time of grace
			rest, _ := io.ReadAll(in)
			if got := strings.Count(string(rest), "Subject: private"); got > all/2 {
				t.Errorf("ten seconds after its end, the session was still sent %d of the %d messages", got, all)
			}
		})
	}
}

// Bug O8. A side whose disk hangs leaves the link, and status is critical. But its /readyz goes on saying "ready, alone", which is all that HAProxy
// and a fleet's router go by. So clients are never failed over: they wait on that side for as long as the disk hangs, beside a healthy peer.
func TestASideWhoseDiskHangsIsNotReady(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a disk that can be hung needs root")
	}
	p := pairtest.New(t, pair.Options{})
	if err := p.A.MountVolume(); err != nil {
		t.Skip(err)
	}
	must.Succeed(t, p.A.Configure(""))
	pairtest.Link(t, p)
	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "before"))
	awaitCalm(t, p)
	opens := func(s *pair.Server) error {
		c := must.Get(client.DialIMAP(s.IMAP, 10*time.Second))(t)
		defer c.Close()
		if err := c.Login(pair.User(0), pair.Password); err != nil {
			return err
		}
		_, err := c.Do("SELECT INBOX")
		return err
	}
	must.Succeed(t, opens(p.A))

	must.Succeed(t, p.A.Volume.Hang(true))
	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "meanwhile"))
	awaitStatus(t, p.A, "status tells of the disk", func(p status.Pair) bool { return p.Health == status.Critical && p.Sides[0].Stalled > 10 })
	must.Succeed(t, opens(p.B))
	failure := opens(p.A)
	for _, path := range []string{"/readyz", "/readyz?own"} {
		r := must.Get(http.Get("http://" + p.A.Admin + path))(t)
		said, _ := io.ReadAll(r.Body)
		if r.Body.Close(); r.StatusCode == http.StatusOK && failure != nil {
			t.Errorf("a can't open a mailbox (%v), and its %s says %d %q", failure, path, r.StatusCode, said)
		}
	}
}
