package clients

import (
	"errors"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugT1ABackupDoesNotShareAFileThatWasCopiedWithDamage(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, ""), t.TempDir()
	deliver(t, p.A, "precious")
	awaitSafe(t, p)
	must.Succeed(t, p.B.Stop()) // so that nothing is repaired
	sound := map[string][]byte{}
	spoil(t, p.A, "precious", func(path string, data []byte) error {
		sound[path] = data
		return rot(path, data)
	})
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	says(t, fails(t, p.A, "backup", backups), "lacks 1 message")

	// The fault passes, and the operator does as the backup has said.
	must.Succeed(t, p.A.Stop())
	for path, data := range sound {
		must.Succeed(t, os.WriteFile(path, data, 0o600))
	}
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	_, _ = twinbox(t, p.A, "", "verify") // it may complain that the peer is away
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	must.Get(twinbox(t, p.A, "", "backup", "--check", backups))(t)
}
