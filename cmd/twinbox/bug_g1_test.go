package main

// A command whose change waits for room on the disk can't be cut off, and a stop waited for it for ever.

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestBugG1AStopEndsThoughACommandWaitsForRoom(t *testing.T) {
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
	go func() {
		var err error
		for n := 0; err == nil; n++ {
			_, err = c.Do("STORE 1:* %cFLAGS.SILENT (%s)", "+-"[n%2], strings.Repeat("k", 40))
		}
	}()
	answers := func(s *pair.Server, want int) func() bool {
		return func() bool {
			r, err := http.Get("http://" + s.Admin + "/readyz?own")
			return err == nil && r.Body.Close() == nil && r.StatusCode == want
		}
	}
	must.Await(t, "a leaves its clients to b", answers(p.A, http.StatusServiceUnavailable))
	must.Succeed(t, p.B.Stop())
	must.Await(t, "a is ready, as the only side", answers(p.A, http.StatusOK))

	if err := p.A.Stop(); err != nil && !strings.Contains(p.A.Log(), "gave up waiting for the disk") {
		t.Error(err)
	}
}

// A pipe in place of the accounts file stands for a disk that hangs.
func TestBugG1AStopEndsThoughALoginFromPostfixHangs(t *testing.T) {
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
