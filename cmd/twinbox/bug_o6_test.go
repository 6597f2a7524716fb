package main

// "The newest" backup is the one whose name sorts last, and names come from the clock. After one run by a clock that was ahead, that backup
// is the newest until its date comes: `backup --check` reads no later one, and a restore from the folder lacks all mail that has come since.

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestBugO6TheNewestBackupIsTheLastThatWasTaken(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for name, years := range map[string]int{"control: the clock is right": 0, "the clock was a year ahead, once": 1} {
		t.Run(name, func(t *testing.T) {
			p, root := pairtest.Start(t, pair.Options{}), t.TempDir()
			must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "first"))
			awaitCalm(t, p)
			expect(t, p.A, "backup "+root, 0)
			taken := must.Get(filepath.Glob(filepath.Join(root, "2*Z")))(t)[0]
			must.Succeed(t, os.Rename(taken, filepath.Join(root, time.Now().UTC().AddDate(years, 0, 0).Format("20060102T150405.000Z"))))

			must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "second"))
			awaitCalm(t, p)
			if command(t, "backup", root, "--config", p.A.ConfigFile).Run() != nil {
				return // the operator is told
			}
			must.Succeed(t, errors.Join(p.Stop(), p.A.Wipe(), p.B.Wipe()))
			out := expect(t, p.A, "restore server "+root, 0)
			start(t, p.A, p.B)
			awaitCalm(t, p)
			if n := inbox(p.A.IMAP, pair.User(0), pair.Password); n != 2 {
				t.Errorf("the last backup has 2 messages, and the restored inbox %d: %s", n, out)
			}
		})
	}
}
