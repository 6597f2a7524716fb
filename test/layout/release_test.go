package layout_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug N4. The architecture has no compiler, so a toolchain that is accepted stops the script at its next check, before it has touched dist.
func TestAReleaseRefusesAGoWithKnownFlaws(t *testing.T) {
	for version, refused := range map[string]bool{"go1.25.12": true, "go1.26.8": true, "go1.27.2": true, "go1.28rc1": true,
		"go1.26.10": false, "go1.27.3": false, "go1.27.11 X:nodwarf5": false, "go1.28.0": false} {
		script := filepath.Join(t.TempDir(), "go.sh")
		must.Succeed(t, os.WriteFile(script, []byte("echo '"+version+"'\n"), 0o600))
		release := exec.Command("sh", "../../packaging/release.sh", "0", "no-such-arch")
		release.Env = append(os.Environ(), "GO=sh "+script)
		out, err := release.CombinedOutput()
		if err == nil || strings.Contains(string(out), "known flaws") != refused {
			t.Errorf("%s: %v: %s", version, err, out)
		}
	}
}
