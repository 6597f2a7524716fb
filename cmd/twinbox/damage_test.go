package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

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

// Bug K6. While one disk is being replaced, a flipped bit comes to light in the other's metadata. What lay behind it is left out of the
// salvage, and no peer has it. Nothing says that mail was lost: status is OK, and `twinbox loss` and `twinbox verify` find nothing.
func TestStatusIsNotOKAfterASalvageHasLeftMailOut(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		t.Run(map[bool]string{false: "control: no damage", true: "one bit of the manifest"}[damaged], func(t *testing.T) {
			t.Parallel()
			const messages = 20
			p := pairWithMail(t, messages)
			awaitCalm(t, p)
			must.Succeed(t, p.B.Stop())
			start(t, p.B)
			awaitCalm(t, p)
			time.Sleep(2 * time.Second) // for the outbox to drop what is confirmed
			must.Succeed(t, errors.Join(p.Stop(), p.A.Wipe()))
			if damaged {
				manifest := slices.Max(must.Get(filepath.Glob(filepath.Join(p.B.Data, "meta", "MANIFEST-*")))(t))
				data := must.Get(os.ReadFile(manifest))(t)
				data[len(data)/2] ^= 1
				must.Succeed(t, os.WriteFile(manifest, data, 0o600))
			}

			start(t, p.A, p.B)
			awaitStatus(t, p.A, "the sides have met", func(p status.Pair) bool { return p.State != status.Apart && p.State != status.Down })
			time.Sleep(5 * time.Second)
			if left := inbox(p.B.IMAP, pair.User(0), pair.Password); left != messages {
				if out, err := command(t, "status", "--config", p.B.ConfigFile).CombinedOutput(); err == nil {
					t.Errorf("%d messages of %d are left, and status says:\n%s", left, messages, out)
				}
			}
		})
	}
}
