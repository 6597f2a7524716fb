package main

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

// These tests lose a machine after its facts have crossed, and before its bodies have.

const quickLease = `peer.lease = "1s"`

// awaitStranded narrows the link, runs begin, and waits until a side lists a large message that it has no body for.
func awaitStranded(t *testing.T, p *pair.Pair, side int, begin func()) {
	t.Helper()
	p.Wire.SetRate(256 << 10)
	begin()
	awaitStatus(t, p.Servers()[side], "the facts have crossed", func(p status.Pair) bool {
		return p.Sides[0].Current && p.Sides[1].Current && p.Sides[side].Awaited > 0 && !p.Sides[side].Refilling && p.Sides[1-side].Backlog.Changes == 0
	})
}

func TestAReplacedMachineHandsOverBodiesThatHadNotCrossed(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: quickLease})
	awaitCalm(t, p)
	awaitStranded(t, p, 0, func() {
		must.Succeed(t, deliver(p.B.LMTP, pair.User(0), noise(8<<20)))
		must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "its answer waits for a sync, which covers what b has heard"))
	})
	must.Succeed(t, p.B.Stop())
	old := pairtest.CloneB(t, p, quickLease)
	must.Succeed(t, errors.Join(p.B.Wipe(), p.B.WipeStandIn(), os.Remove(p.B.Witness)))
	p.Wire.SetRate(0)
	start(t, p.B)
	awaitStatus(t, p.A, "the message is lost", func(p status.Pair) bool { return p.Sides[0].LostBodies > 0 && p.Sides[1].LostBodies > 0 })

	start(t, old)
	must.Await(t, "it may be switched off", func() bool {
		out, _ := command(t, "status", "--config", old.ConfigFile).Output()
		return bytes.Contains(out, []byte("switch it off"))
	})
	must.Succeed(t, old.Stop())
	awaitCalm(t, p)
	if got := inbox(p.B.IMAP, pair.User(0), pair.Password); got != 2 {
		t.Errorf("the successor has %d messages", got)
	}
}

func TestResumeServesWhatARebuildHadCopiedWhenItsSourceWasLost(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: quickLease})
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), noise(8<<20)))
	awaitCalm(t, p)
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe()))
	awaitStranded(t, p, 1, func() { must.Succeed(t, p.B.Start()) })
	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "during the rebuild"))
	p.A.Kill()
	awaitStatus(t, p.B, "the sides are apart", func(p status.Pair) bool { return !p.Sides[1].Linked })

	expect(t, p.B, "status", 2, "1 account.*twinbox resume")
	expect(t, p.B, "resume --yes", 0, "Its mail is on one disk")
	expect(t, p.B, "resume --yes", 0, "needs no override")
	if got := inbox(p.B.IMAP, pair.User(0), pair.Password); got < 1 {
		t.Errorf("it shows %d messages", got)
	}

	// The peer was not gone after all.
	p.Wire.SetRate(0)
	start(t, p.A)
	awaitCalm(t, p)
	if got := inbox(p.B.IMAP, pair.User(0), pair.Password); got != 2 {
		t.Errorf("in the end it has %d messages", got)
	}
}
