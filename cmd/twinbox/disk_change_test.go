package main

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug O1. Side b is rebooted while it is rebuilding a's new disk, and its own disk is not mounted. The operator mounts it, as the runbook says.
// But the bare mount point has met a meanwhile, so the disk counts as old, and is emptied of all that had not crossed.
// Status, `twinbox loss` and `twinbox verify` say that all is well.
func TestADiskThatWasNotMountedDuringThePeersRebuildKeepsItsMail(t *testing.T) {
	t.Parallel()
	const users = 1500
	p := pairtest.Start(t, pair.Options{Users: users, Config: "mail_log = false"})
	c := must.Get(client.DialLMTP(p.B.LMTP, patience))(t)
	defer c.Close()
	for i := range users {
		must.Succeed(t, c.Deliver("s@sender.test", pair.User(i), fmt.Appendf(nil, "Subject: %d\r\n\r\n", i)))
	}
	awaitCalm(t, p)

	p.Wire.SetRate(64 << 10) // so that the records take some seconds, as a large pair's do
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	start(t, p.A)
	awaitStatus(t, p.A, "the rebuild has begun", func(p status.Pair) bool { return p.Sides[0].Linked })
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Snapshot("real"), p.B.Wipe()))
	p.Wire.SetRate(0)
	start(t, p.B)
	time.Sleep(5 * time.Second)
	t.Logf("on the bare mount point: %s", headlineOf(t, p.B, "status"))

	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Restore("real")))
	start(t, p.B)
	awaitCalm(t, p)
	left := 0
	for i := range users {
		left += inbox(p.B.IMAP, pair.User(i), pair.Password)
	}
	if left < users {
		t.Errorf("b's disk came back with all %d messages, and %d are left", users, left)
		for _, verb := range []string{"status", "loss", "verify"} {
			t.Logf("twinbox %s: %s", verb, headlineOf(t, p.B, verb))
		}
	}
}

// headlineOf returns the start of what a command prints, whatever it exits with.
func headlineOf(t *testing.T, s *pair.Server, verb string) string {
	out, _ := command(t, verb, "--config", s.ConfigFile).Output()
	return fmt.Sprintf("%.260q", out)
}

// Bug O2. The runbook's planned change of a disk loses acknowledged mail, with no fault at all. Status says OK, and that a new disk "keeps every UID",
// while a message that has had its 250 is still crossing. The stop waits for no body, exits with 0 and logs nothing of it, and the next
// step gives up the only copy.
func TestAPlannedChangeOfDiskLosesNoMail(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"control: a small message": 10 << 10, "a large message": 20 << 20} {
		t.Run(name, func(t *testing.T) {
			p := pairtest.Start(t, pair.Options{})
			p.Wire.SetRate(50_000_000 / 8)
			mayStop := func(p status.Pair) bool { return p.Health == status.OK && p.Sides[1].WitnessClear }
			awaitStatus(t, p.B, "b may be stopped", mayStop)

			// b has no IMAP clients, but Postfix uses both sides.
			c := must.Get(client.DialLMTP(p.B.LMTP, patience))(t)
			must.Succeed(t, c.Deliver("s@sender.test", pair.User(0), append([]byte("Subject: scans\r\n\r\n"), noisyLines(size)...)))
			c.Close()

			awaitStatus(t, p.B, "b may be stopped", mayStop)
			if p.B.Stop() != nil {
				return // the operator is told
			}
			must.Succeed(t, errors.Join(p.B.Wipe(), p.B.Start()))
			awaitStatus(t, p.A, "the rebuild is over", func(p status.Pair) bool {
				return p.State == status.Linked && p.Sides[1].Error == "" && !p.Sides[0].Checking
			})
			if n := inbox(p.A.IMAP, pair.User(0), pair.Password); n != 1 {
				s, _ := admin.Client{Address: p.A.Admin}.Status(t.Context())
				t.Errorf("the delivery got its 250, and the inbox has %d messages. Status now says %s", n, s.Headline())
			}
		})
	}
}

// noisyLines returns lines that don't compress.
func noisyLines(size int) []byte {
	noise := bodytest.Noise(size)
	for i, c := range noise {
		if c == '\r' || c == '\n' || c == 0 {
			noise[i] = ' '
		}
	}
	var text bytes.Buffer
	for ; len(noise) > 900; noise = noise[900:] {
		text.Write(noise[:900])
		text.WriteString("\r\n")
	}
	return text.Bytes()
}
