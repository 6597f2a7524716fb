package runner

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestAChildIsStartedAgainAndIsAwaitedByTheNextRunner(t *testing.T) {
	// The first run fails. The second lingers after its lifeline has closed.
	p := Process{Name: "p", Home: t.TempDir(), Memory: 7}
	p.Args = []string{"-c", `cd "$0"; [ -e ran ] || { touch ran; exit 1; }; echo "began $TWINBOX_MEMORY"; cat; sleep 0.2; echo ended`, p.Home}
	log := func() string {
		text, _ := os.ReadFile(filepath.Join(p.Home, LogFile))
		return string(text)
	}
	first, next := &Children{Program: "sh", Log: slog.New(slog.DiscardHandler)}, new(Children)
	defer first.Close()
	must.Succeed(t, first.Start(t.Context(), p))
	must.Await(t, "the second run", func() bool { return strings.Contains(log(), "began 7") })
	first.find(p.Name).stop()
	if must.Succeed(t, next.Stop(t.Context(), p)); log() != "began 7\nended\n" {
		t.Errorf("Stop has returned with the log at %q", log())
	}
}
