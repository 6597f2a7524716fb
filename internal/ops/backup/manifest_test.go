package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/migrate"
)

// Bug OT9.
func TestABackupOfNewerDataIsRefused(t *testing.T) {
	if FormatFor(7) != 1 || FormatFor(migrate.Format) == 1 {
		t.Error("1.3.0 must read a backup of its own data, and no later one")
	}
	for dataFormat, refused := range map[int]bool{0: false, migrate.Format: false, migrate.Format + 1: true} {
		dir := t.TempDir()
		must.Succeed(t, os.WriteFile(filepath.Join(dir, manifestFile), fmt.Appendf(nil, `{"format": 1, "data_format": %d}`, dataFormat), 0o600))
		if _, err := Find(dir); refused != (err != nil && strings.Contains(err.Error(), "run a newer release")) {
			t.Errorf("disk format %d: %v", dataFormat, err)
		}
	}
}
