package pair_test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

const patience = time.Minute

func deliver(t *testing.T, s *pair.Server, subject string) {
	t.Helper()
	c, err := client.DialLMTP(s.LMTP, patience)
	must.Succeed(t, err)
	defer c.Close()
	must.Succeed(t, c.Deliver("sender@example.org", pair.User(1), []byte("Subject: "+subject+"\r\n\r\nHello.\r\n")))
}

func messages(t *testing.T, s *pair.Server) int {
	t.Helper()
	c, err := client.DialIMAP(s.IMAP, patience)
	must.Succeed(t, err)
	defer c.Close()
	must.Succeed(t, c.Login(pair.User(1), pair.Password))
	result, err := c.Do("EXAMINE INBOX")
	must.Succeed(t, err)
	return int(result.Folder().Messages)
}

func TestPairReplicatesThroughAKill(t *testing.T) {
	for name, dovecot := range map[string]bool{"dovecot": true} {
		t.Run(name, func(t *testing.T) {
			p := pairtest.Start(t, pair.Options{Dovecot: dovecot})
			deliver(t, p.A, "first")
			must.Await(t, "b has the first", func() bool { return messages(t, p.B) == 1 })
			before := p.B.Usage()
			if before.CPU == 0 || before.RSS == 0 || p.Wire.Bytes() == 0 {
				t.Errorf("b has used %+v, and the wire has carried %d bytes", before, p.Wire.Bytes())
			}

			p.B.Kill()
			deliver(t, p.A, "second")
			must.Succeed(t, p.B.Start())
			must.Succeed(t, p.B.WaitReady(t.Context()))
			must.Succeed(t, p.Kick(t.Context()))
			must.Await(t, "b has the second", func() bool { return messages(t, p.B) == 2 })

			must.Succeed(t, p.Stop())
			if after := p.B.Usage(); after.CPU < before.CPU || after.PeakRSS < before.PeakRSS || after.RSS != 0 {
				t.Errorf("b's usage went from %+v to %+v", before, after)
			}
		})
	}
}

// scripted returns a pair whose program is a shell script, with a's data folder in $DATA.
func scripted(t *testing.T, script string) *pair.Pair {
	dir := t.TempDir()
	program := filepath.Join(dir, "program")
	must.Succeed(t, os.WriteFile(program, []byte("#!/bin/sh\n"+script), 0o755))
	return pairtest.New(t, pair.Options{Dir: dir, Program: program, Env: []string{"DATA=" + filepath.Join(dir, "a", "data")}})
}

func TestEndingByItselfIsAnError(t *testing.T) {
	p := scripted(t, "echo the disk is on fire; exit 3")
	if err := p.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "the disk is on fire") {
		t.Errorf("Start says %v", err)
	}
	if err := p.A.Stop(); err == nil || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("Stop says %v", err)
	}
}

func TestPauseAndDisks(t *testing.T) {
	a := scripted(t, `trap 'exit 0' TERM; while :; do echo >>"$DATA/count"; done`).A
	count := func() int {
		text, _ := os.ReadFile(filepath.Join(a.Data, "count"))
		return len(text)
	}
	must.Succeed(t, a.Start())
	must.Await(t, "it counts", func() bool { return count() > 0 })
	a.Pause()
	paused := count()
	must.Succeed(t, a.Snapshot("early"))
	if count() != paused {
		t.Error("it counts while paused")
	}
	a.Resume()
	must.Await(t, "it counts again", func() bool { return count() > paused })
	if a.Restore("early") == nil || a.Wipe() == nil || a.Start() == nil {
		t.Error("a running server was replaced, or its disk")
	}
	a.Pause()
	must.Succeed(t, a.Stop())
	must.Succeed(t, a.Restore("early"))
	if count() != paused {
		t.Errorf("the snapshot has %d, not %d", count(), paused)
	}
	must.Succeed(t, a.Wipe())
	if count() != 0 {
		t.Error("wiping left data")
	}
}

func TestExtraConfigurationJoinsTheTables(t *testing.T) {
	p := pairtest.New(t, pair.Options{Program: "unused", Config: "top = 1\n[peer]\nmore = 2"})
	text, err := os.ReadFile(p.B.ConfigFile)
	must.Succeed(t, err)
	var got struct {
		Side string
		Top  int
		Peer struct {
			Address string
			More    int
		}
	}
	must.Succeed(t, toml.Unmarshal(text, &got))
	if got.Side != "b" || got.Top != 1 || got.Peer.More != 2 || got.Peer.Address != p.Wire.Address(wire.B) {
		t.Errorf("wrote:\n%s", text)
	}
}

// The test runs itself again, as the parent that gets killed.
func TestServersDieWithTheirParent(t *testing.T) {
	const variable = "PAIR_TEST_PARENT_IN"
	if dir := os.Getenv(variable); dir != "" {
		p := pairtest.Start(t, pair.Options{Dir: dir, Dovecot: true})
		fmt.Println(p.A.IMAP, p.A.LMTP, p.A.Peer)
		time.Sleep(patience)
		return
	}
	dir := filepath.Dir(pairtest.New(t, pair.Options{Dovecot: true}).Accounts)
	parent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), variable+"="+dir)
	out, err := parent.StdoutPipe()
	must.Succeed(t, err)
	must.Succeed(t, parent.Start())
	line, _ := bufio.NewReader(out).ReadString('\n')
	parent.Process.Kill()
	parent.Wait()
	if !strings.HasPrefix(line, "127.0.0.1:") {
		t.Fatalf("the parent says %q", line)
	}
	for address := range strings.FieldsSeq(line) {
		must.Await(t, "nothing listens at "+address, func() bool {
			c, err := net.Dial("tcp", address)
			if err == nil {
				c.Close()
			}
			return err != nil
		})
	}
}
