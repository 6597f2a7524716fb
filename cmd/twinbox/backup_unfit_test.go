package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func expectUnfitForBackup(t *testing.T, s *pair.Server) {
	t.Helper()
	root := t.TempDir()
	expect(t, s, "backup "+root, 1, "is incomplete")
	if whole := must.Get(filepath.Glob(filepath.Join(root, "*Z")))(t); len(whole) > 0 {
		t.Errorf("%v would be taken for the newest", whole)
	}
}

// Bug BK3.
func TestTheBackupOfAReplacedMachineIsNotTheNewest(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	awaitCalm(t, p)
	p.B.Kill()
	old := pairtest.CloneB(t, p, "")
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
	start(t, p.B)
	awaitCalm(t, p)
	start(t, old)
	awaitStatus(t, old, "it knows that it was replaced", func(p status.Pair) bool { return p.Sides[1].Replaced })
	expectUnfitForBackup(t, old)
}

// Bug BK5.
func TestABackupFromEarlyInARebuildIsNotTheNewest(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{})
	for range 100 {
		must.Succeed(t, deliver(p.B.LMTP, pair.User(0), fmt.Sprintf("large\r\n\r\n%x", bodytest.Noise(100<<10))))
	}
	awaitCalm(t, p)
	p.Wire.SetRate(256 << 10)
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	start(t, p.A)
	awaitStatus(t, p.A, "only bodies are left", func(p status.Pair) bool { return p.Sides[0].Current && !p.Sides[0].Refilling })
	p.B.Kill()
	p.Wire.Cut()
	expectUnfitForBackup(t, p.A)
}

// Bug BK5.
func TestARestoreTakesABackupThatLacksMailOnlyIfItIsNamed(t *testing.T) {
	t.Parallel()
	p, root := pairWithMail(t, 3), t.TempDir()
	awaitCalm(t, p)
	expect(t, p.A, "backup "+root, 0)
	must.Succeed(t, p.Stop())
	for _, segment := range must.Get(filepath.Glob(p.A.Data + "/bodies/*.seg"))(t) {
		must.Succeed(t, os.Remove(segment))
	}
	start(t, p.A)
	expect(t, p.A, "backup "+root, 1, "lacks 3 messages")
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))

	taken := must.Get(filepath.Glob(filepath.Join(root, "*Z")))(t)
	expect(t, p.A, "restore server "+root, 1, "newest whole backup is .*"+filepath.Base(taken[0]))
	expect(t, p.A, "restore server "+taken[len(taken)-1], 1, "Restored", "lacks 3 messages")
}

// Bug BH7.
func TestABackupFromBeforeTheHeldMailHasCrossedIsNotTheNewest(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{})
	awaitCalm(t, p)
	expect(t, p.B, "account set --legal-hold "+pair.User(0), 0)
	for range 100 {
		must.Succeed(t, deliver(p.B.LMTP, pair.User(0), fmt.Sprintf("large\r\n\r\n%x", bodytest.Noise(100<<10))))
	}
	awaitCalm(t, p)
	expect(t, p.B, "mail expunge --folder INBOX --every-message "+pair.User(0), 0)
	awaitCalm(t, p)
	p.Wire.SetRate(256 << 10)
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	start(t, p.A)
	awaitStatus(t, p.A, "only held mail is left", func(p status.Pair) bool { return p.Sides[0].Current && !p.Sides[0].Refilling })
	p.Wire.Cut()
	expectUnfitForBackup(t, p.A)
	p.A.Kill()
	start(t, p.A)
	expectUnfitForBackup(t, p.A)

	p.Wire.SetRate(0)
	p.Wire.Heal()
	awaitCalm(t, p)
	expect(t, p.A, "backup "+t.TempDir(), 0)
}
