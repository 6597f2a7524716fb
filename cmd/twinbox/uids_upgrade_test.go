package main

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	upgradeLease   = "peer.lease = '2s'\n"
	leastAllowance = "uids.least_allowance = 32768\n"
)

// fillInbox gives the first user 1,024 messages there, and one in Trash.
func fillInbox(t *testing.T, p *pair.Pair) {
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "the first"))
	c := imapSession(t, p.A, pair.User(0), "SELECT INBOX")
	for range 10 {
		must.Get(c.Do("COPY 1:* INBOX"))(t)
	}
	must.Get(c.Do("COPY 1 Trash"))(t)
	awaitRebuilt(t, p)
}

// pourIntoTrash shows more UIDs there than lie below the ceiling of a quiet folder, and returns the last that it has shown under each UIDVALIDITY.
func pourIntoTrash(t *testing.T, s *pair.Server) map[uint32]uint32 {
	c, shown := imapSession(t, s, pair.User(0), "SELECT INBOX"), map[uint32]uint32{}
	for range 34 {
		must.Get(c.Do("COPY 1:1024 Trash"))(t)
		now := trash(t, c)
		shown[now.UIDValidity] = now.UIDNext
	}
	return shown
}

func trash(t *testing.T, c *client.IMAP) client.Folder {
	return must.Get(c.Do("STATUS Trash (UIDNEXT UIDVALIDITY)"))(t).Folder()
}

func awaitRebuilt(t *testing.T, p *pair.Pair) {
	t.Helper()
	for _, s := range p.Servers() {
		awaitStatus(t, s, "the sides are in step", func(p status.Pair) bool {
			return p.State == status.Linked && p.Sides[0].Backlog.Accounts+p.Sides[1].Backlog.Accounts == 0
		})
	}
}

func TestALossAtEachStepOfAnUpgradeUsesNoUIDAgain(t *testing.T) {
	t.Parallel()
	old := pairtest.LastRelease(t)
	run := func(t *testing.T, s *pair.Server, program, config string) {
		s.Program = program
		must.Succeed(t, errors.Join(s.Stop(), s.Configure(upgradeLease+config)))
		start(t, s)
	}
	upgrade := func(t *testing.T, s *pair.Server) { run(t, s, "", leastAllowance) }
	steps := []struct {
		name string
		take func(*testing.T, *pair.Pair)
	}{
		{"a is upgraded", func(t *testing.T, p *pair.Pair) { upgrade(t, p.A); awaitRebuilt(t, p) }},
		{"b is upgraded while apart", func(t *testing.T, p *pair.Pair) { p.Wire.Cut(); upgrade(t, p.B) }},
		{"they have just met", func(t *testing.T, p *pair.Pair) { p.Wire.Heal(); awaitRebuilt(t, p) }},
		{"each relies on the other", func(t *testing.T, p *pair.Pair) {
			awaitStatus(t, p.A, "jumps are small", func(p status.Pair) bool { return p.Sides[0].UIDGap > 0 && p.Sides[1].UIDGap > 0 })
		}},
		{"b is back on the last release", func(t *testing.T, p *pair.Pair) {
			must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe()))
			run(t, p.B, old, "")
			awaitRebuilt(t, p)
		}},
	}
	for last, step := range steps {
		for side := range 2 {
			t.Run(fmt.Sprintf("%s, and %c is lost", step.name, 'a'+side), func(t *testing.T) {
				t.Parallel()
				p := pairtest.New(t, pair.Options{Config: upgradeLease})
				p.A.Program, p.B.Program = old, old
				must.Succeed(t, p.Start(t.Context()))
				awaitRebuilt(t, p)
				fillInbox(t, p)
				for _, step := range steps[:last+1] {
					step.take(t, p)
				}

				lost, survivor := p.Servers()[side], p.Servers()[1-side]
				p.Wire.Cut()
				shown := pourIntoTrash(t, lost)
				lost.Kill()
				must.Succeed(t, errors.Join(lost.Wipe(), os.Remove(lost.Witness)))
				awaitStatus(t, survivor, "it is alone", func(p status.Pair) bool { return !p.Sides[1-side].Linked })
				expect(t, survivor, "declare-gone --yes", 0)
				goesOn := func(when string, s *pair.Server) {
					if now := trash(t, imapSession(t, s, pair.User(0))); now.UIDNext < shown[now.UIDValidity] {
						t.Errorf("%s, Trash is %+v, and the lost side has shown %v", when, now, shown)
					}
				}
				goesOn("after the declaration", survivor)
				p.Wire.Heal()
				upgrade(t, lost)
				awaitRebuilt(t, p)
				goesOn("after the rebuild", lost)
			})
		}
	}
}
