package main

// The backup of a side whose disk is empty, or is being rebuilt, only warned. It was then "the newest", and a restore from the folder took it.

import (
	"errors"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/status"
)

func TestBugN8TheBackupOfAnEmptyDiskIsNotTheNewest(t *testing.T) {
	t.Parallel()
	p, root := pairWithMail(t, 3), t.TempDir()
	awaitCalm(t, p)
	expect(t, p.A, "backup "+root, 0)
	must.Succeed(t, errors.Join(p.Stop(), p.A.Wipe(), p.B.Wipe()))
	start(t, p.A)
	expect(t, p.A, "backup "+root, 1)
	for _, taken := range must.Get(filepath.Glob(filepath.Join(root, "*Z.*")))(t) {
		expect(t, p.A, "backup --check "+taken, 1, "is incomplete")
	}

	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	out := expect(t, p.A, "restore server "+root, 0)
	start(t, p.A, p.B)
	acknowledgeBothLost(t, p)
	awaitCalm(t, p)
	if n := inbox(p.A.IMAP, pair.User(0), pair.Password); n != 3 {
		t.Errorf("the restored inbox has %d messages of 3: %s", n, out)
	}
}

// acknowledgeBothLost is the operator's last step once a backup has taken the place of both disks.
func acknowledgeBothLost(t *testing.T, p *pair.Pair) {
	t.Helper()
	awaitStatus(t, p.A, "the sides have met", func(p status.Pair) bool { return p.State == status.Linked })
	expect(t, p.A, "loss acknowledge --yes", 0, "no sound disk")
}
