package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/status"
)

func expectInboxes(t *testing.T, p *pair.Pair, want int) {
	t.Helper()
	for _, s := range []*pair.Server{p.A, p.B} {
		if got := inbox(s.IMAP, pair.User(0), pair.Password); got != want {
			t.Errorf("side %s has %d messages, want %d", s.Side, got, want)
		}
	}
}

func TestByDefaultALostDiskLosesNothingAndItsAlarmEnds(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	must.Succeed(t, p.A.Stop())
	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "alone"))
	expect(t, p.B, "status", 1, `second copy when alone +\? +on the data's own device\n`)
	_, metrics := page(t, "GET", "http://"+p.B.Admin+"/metrics")
	for _, line := range []string{`twinbox_second_copy{where="folder"} 1`, "twinbox_lodged_answers_total 1"} {
		if !strings.Contains(metrics, "\n"+line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
	awaitStatus(t, p.B, "its stand-in has it all", func(p status.Pair) bool { return !p.Sides[1].StandIn.Exposed })
	p.B.Kill()
	must.Succeed(t, p.B.Wipe())
	start(t, p.A, p.B)
	awaitCalm(t, p)
	expectInboxes(t, p, 2)
}

func TestWhatADrillHasLodgedIsAdmittedOrDiscarded(t *testing.T) {
	t.Parallel()
	for flag, want := range map[string]int{"--drop-changes": 3, "--discard": 2} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			p, copied := pairWithMail(t, 1), t.TempDir()
			must.Succeed(t, errors.Join(p.B.Stop(), exec.Command("cp", "-a", p.B.Data, p.B.Witness, copied).Run()))
			start(t, p.B)
			must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "real"))
			awaitCalm(t, p)
			must.Succeed(t, errors.Join(p.A.Stop(), p.B.Stop(), os.RemoveAll(p.B.Data)))
			must.Succeed(t, exec.Command("cp", "-a", copied+"/.", filepath.Dir(p.B.Data)).Run())
			start(t, p.B)
			must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "drill"))
			must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe(), os.Remove(p.B.Witness)))
			start(t, p.A, p.B)
			awaitStatus(t, p.A, "side a keeps the stream", func(p status.Pair) bool { return p.Sides[1].CaughtUp && len(p.Sides[0].StandIn.Kept) == 1 })
			expect(t, p.A, "status", 2, "keeps 1 change, with 1 message", "twinbox admit --discard [0-9a-f]{8}")
			expectInboxes(t, p, 2)
			expect(t, p.A, "admit --yes "+flag, 0, "had lodged with a stand-in")
			awaitCalm(t, p)
			expectInboxes(t, p, want)
		})
	}
}
