package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/status"
)

func TestAServerRecoversFromDamagedMetadataByItself(t *testing.T) {
	t.Parallel()
	const messages = 200
	for name, running := range map[string]bool{"at the start": false, "while running": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := patientPair(t)
			must.Succeed(t, p.A.Stop())
			for i := range messages {
				must.Succeed(t, deliver(p.B.LMTP, pair.User(0), fmt.Sprint(i)))
			}
			restart := func() {
				must.Succeed(t, p.B.Stop())
				must.Succeed(t, p.B.Start())
			}
			restart() // which makes a table
			must.Succeed(t, p.B.WaitReady(t.Context()))
			if !running { // before the table is chosen, as Pebble may rewrite it just after a start
				must.Succeed(t, p.B.Stop())
			}
			tables, _ := filepath.Glob(filepath.Join(p.B.Data, "meta", "*.sst"))
			data, err := os.ReadFile(tables[0])
			must.Succeed(t, err)
			if running {
				must.Succeed(t, os.Truncate(tables[0], int64(len(data)/2)))
				_ = command(t, "verify", "--config", p.B.ConfigFile).Run() // the server restarts under it
			} else {
				data[len(data)/20] ^= 1
				must.Succeed(t, os.WriteFile(tables[0], data, 0o600))
				must.Succeed(t, p.B.Start())
			}

			awaitStatus(t, p.B, "it has recovered", func(p status.Pair) bool { return p.Sides[1].MetadataDamaged })
			expect(t, p.B, "status", 2, "side b has set its damaged metadata aside")
			if log := p.B.Log(); !strings.Contains(log, "the metadata is damaged") || !strings.Contains(log, fmt.Sprint("unconfirmed_messages=", messages)) {
				t.Error("the log doesn't say what happened")
			}
			must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "afterwards"))
			must.Succeed(t, p.A.Start())
			awaitCalm(t, p)
			for _, s := range p.Servers() {
				if n := inbox(s.IMAP, pair.User(0), pair.Password); n != messages+1 {
					t.Errorf("side %v shows %d messages", s.Side, n)
				}
			}
			expect(t, p.A, "verify", 0, "whole and the same\n")
			awaitStatus(t, p.B, "the damage is remembered", func(p status.Pair) bool { return p.Sides[1].MetadataSetAside })
			must.Succeed(t, os.RemoveAll(filepath.Join(p.B.Data, "meta-damaged")))
			awaitStatus(t, p.B, "it is forgotten", func(p status.Pair) bool { return !p.Sides[1].MetadataSetAside })
			must.Succeed(t, p.B.Stop())
		})
	}
}

func TestAServerThatIsStuckOnItsDiskObeysSIGTERM(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	must.Succeed(t, p.B.Stop())
	// A read of a pipe lasts for as long as its writer says nothing.
	must.Succeed(t, os.Remove(p.B.Witness))
	must.Succeed(t, syscall.Mkfifo(p.B.Witness, 0o600))
	must.Succeed(t, p.B.Start())
	pipe, err := os.OpenFile(p.B.Witness, os.O_WRONLY, 0)
	must.Succeed(t, err)
	defer pipe.Close()
	must.Succeed(t, p.B.Stop())
}
