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
	expect(t, p.A, "backup --check "+must.Get(filepath.Glob(filepath.Join(root, "*.incomplete")))(t)[0], 1)

	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	out := expect(t, p.A, "restore server "+root, 0)
	start(t, p.A, p.B)
	awaitStatus(t, p.A, "the sides have met", func(p status.Pair) bool { return p.State == status.Linked })
	if n := inbox(p.A.IMAP, pair.User(0), pair.Password); n != 3 {
		t.Errorf("the restored inbox has %d messages of 3: %s", n, out)
	}
}
