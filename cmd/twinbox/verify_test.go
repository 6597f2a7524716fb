package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// damagedPair has one message, which is damaged on the disk of side b. That side is stopped.
func damagedPair(t *testing.T) *pair.Pair {
	p := patientPair(t)
	// Noise is stored as it is, so it can be found.
	noise := string(config.NewKey()[:40])
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), noise))
	awaitCalm(t, p)
	expect(t, p.A, "verify", 0, "side b: 1 account compared, 0 skipped", "whole and the same\n")

	must.Succeed(t, p.B.Stop())
	segments, _ := filepath.Glob(filepath.Join(p.B.Data, "*", "*.seg"))
	for _, path := range segments {
		data, err := os.ReadFile(path)
		must.Succeed(t, err)
		must.Succeed(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte(noise), make([]byte, len(noise))), 0o600))
	}
	return p
}

func TestVerifyRepairsTheOtherSide(t *testing.T) {
	t.Parallel()
	p := damagedPair(t)
	expect(t, p.A, "verify", 1, "side b: not checked")
	must.Succeed(t, p.B.Start())
	awaitCalm(t, p)
	expect(t, p.A, "verify", 0, "side b: .* 1 body repaired, 0 lost")
	expect(t, p.B, "verify --json", 0, `"side":"b".*"repaired_bodies":0`)
}

func TestTheScrubRepairsWhatNobodyReads(t *testing.T) {
	t.Parallel()
	p := damagedPair(t)
	// With the peer away the first scrub can only find the damage, so it takes a later one to repair it.
	p.Wire.Cut()
	must.Succeed(t, p.B.Configure("peer.lease = \"4s\"\nscrub_interval = \"200ms\""))
	must.Succeed(t, p.B.Start())
	must.Await(t, "a scrub finds the damage", func() bool { return strings.Contains(p.B.Log(), "the scrub found trouble") })
	p.Wire.Heal()
	must.Await(t, "a scrub has repaired it", func() bool {
		_, metrics := page(t, "GET", "http://"+p.B.Admin+"/metrics")
		return strings.Contains(metrics, "\ntwinbox_repaired_bodies_total 1\n") && strings.Contains(metrics, "\ntwinbox_lost_bodies 0\n")
	})
}

func TestResumingAVerifyThatEndedReadsEverythingAgain(t *testing.T) {
	t.Parallel()
	p := damagedPair(t)
	must.Succeed(t, p.B.Start())
	awaitCalm(t, p)
	expect(t, p.A, "status", 0, "scrub +last pass .* ago +last pass .* ago")
	expect(t, p.A, "verify --resume", 0, "side b: .* 1 body repaired, 0 lost")
}
