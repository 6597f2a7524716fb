package rebuild_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug KN18.
func TestAHoldIsListedBeforeItIsAnswered(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Inject(func(_ int, op errorfs.Op) error {
			if rig.IsSync(op) && strings.Contains(op.Path, ".legal-holds") {
				time.Sleep(time.Second)
			}
			return nil
		})
		r.Must(callSideA(r, r.T.Context(), "hold", struct {
			Account string
			Held    bool
		}{"u0", true}))
		if len(r.Files(r.Image(a, 0), "/state/*.legal-holds")) == 0 {
			t.Error("a power cut would leave no list")
		}
	})
}
