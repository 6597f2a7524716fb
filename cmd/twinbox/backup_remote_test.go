package main

import (
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug C12.
func TestABackupFromAnotherMachineNeedsNoConfiguration(t *testing.T) {
	t.Parallel()
	p, dir := pairWithMail(t, 3), t.TempDir()
	awaitCalm(t, p)
	save := func(what string) string {
		file := filepath.Join(dir, what)
		must.Succeed(t, os.WriteFile(file, must.Get(command(t, "config", what, "--config", p.A.ConfigFile).Output())(t), 0o600))
		return file
	}
	backups := filepath.Join(dir, "backups")
	line := []string{"backup", backups, "--config", filepath.Join(dir, "absent"), "--admin", p.A.Admin, "--token-file", save("token")}
	refuses(t, "--certificate", line...)
	succeeds(t, "", append(line, "--certificate", save("certificate"))...)
	succeeds(t, "", "backup", "--check", backups)
}
