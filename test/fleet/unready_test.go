package fleet_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Bug RB3.
func TestASideWithNoCopyOfTheDirectoryIsCritical(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	p := f.Pairs[0]
	must.Succeed(t, p.B.Stop())
	f.StopDirectory()
	must.Succeed(t, errors.Join(os.Remove(p.B.Witness+".share"), p.B.Start()))
	must.Eventually(t, func() error {
		out, _ := f.Run(t.Context(), "", "status", "--config", p.A.ConfigFile)
		if !strings.HasPrefix(out, "CRITICAL") || !strings.Contains(out, "a first copy of the directory") {
			return errors.New(out)
		}
		return nil
	})
	metrics := must.Get(http.Get("http://" + p.B.Admin + "/metrics"))(t)
	defer metrics.Body.Close()
	if !strings.Contains(string(must.Get(io.ReadAll(metrics.Body))(t)), "\ntwinbox_ready 0\n") {
		t.Error("its gauge says that it is ready")
	}
}

// Bug RB5.
func TestAFleetWhoseDirectoryIsEmptyIsNotOK(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	f.StopDirectory()
	must.Succeed(t, os.RemoveAll(filepath.Join(f.Pairs[0].A.Dir, "..", "..", "directory")))
	must.Succeed(t, f.StartDirectory())
	if out, err := f.Run(t.Context(), "", "status", "--fleet"); err == nil || !strings.Contains(out, "the directory has no pair") {
		t.Errorf("status says %q (%v)", out, err)
	}
}
