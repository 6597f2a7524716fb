package pair

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestOnlyAVolumesSyncsAreSlowed(t *testing.T) {
	bodies := filepath.Join(t.TempDir(), "bodies")
	must.Succeed(t, os.Mkdir(bodies, 0o700))
	for path, volume := range map[string]time.Duration{bodies: 200 * time.Millisecond, filepath.Dir(bodies): time.Hour} {
		began := time.Now()
		p := must.Get(startProcess(exec.Command("sync", path), false, nil, SlowSyncs{Volume: volume}))(t)
		if <-p.ended; !p.state.Success() || path == bodies && time.Since(began) < volume {
			t.Errorf("a sync of %s took %v, and ended with %v", path, time.Since(began), p.state)
		}
	}
}
