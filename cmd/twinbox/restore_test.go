package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Bug D83.
func TestABackupPlacedByHandIsReadBeforeItCountsAsSafe(t *testing.T) {
	t.Parallel()
	p, root := pairWithMail(t, 3), t.TempDir()
	awaitCalm(t, p)
	expect(t, p.B, "backup "+root, 0)
	taken := os.DirFS(must.Get(backup.Find(root))(t).Dir)
	must.Succeed(t, errors.Join(p.Stop(), p.B.Wipe(), os.CopyFS(p.B.Data, taken)))
	for _, path := range must.Get(filepath.Glob(filepath.Join(p.B.Data, "bodies", "*.seg")))(t) {
		mail := must.Get(os.ReadFile(path))(t)
		mail[64] ^= 1 // within the first message
		must.Succeed(t, os.WriteFile(path, mail, 0o600))
	}

	start(t, p.B)
	awaitStatus(t, p.B, "it has found the damage", func(s status.Pair) bool { return s.Sides[1].LostBodies > 0 })
	p.B.Kill()
	start(t, p.B)
	awaitStatus(t, p.B, "it goes on checking", func(s status.Pair) bool { return s.Sides[1].Checking })
	start(t, p.A)
	awaitStatus(t, p.B, "it is safe", func(s status.Pair) bool { return s.Sides[1].CaughtUp })
	must.Succeed(t, p.A.Stop())
	expect(t, p.B, "export --apart "+pair.User(0)+" "+filepath.Join(t.TempDir(), "mail"), 0, "3 messages")
}
