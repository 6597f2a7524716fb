package fleet_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Bug D85.
func TestAnOffSiteCopySaysThatItLacksTheAccounts(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	p, target := f.Pairs[0], t.TempDir()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	logged := make(chan []byte, 1)
	go func() {
		log, _ := p.A.Command(ctx, "backup", "--follow", target, "--every", "100ms", "--admin", p.A.Admin+","+p.B.Admin) // it is killed
		logged <- log
	}()
	must.Await(t, "a copy", func() bool { return len(must.Get(filepath.Glob(target+"/points/a-*"))(t)) > 0 })
	stop()
	said := map[string]string{"the follower": string(<-logged)}
	said["a check"] = string(must.Get(p.A.Command(t.Context(), "backup", "--check", target))(t))
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	said["a restore"] = string(must.Get(p.A.Command(t.Context(), "restore", "server", target))(t))
	for who, text := range said {
		if !strings.Contains(text, "the mail but not the accounts") {
			t.Errorf("%s said:\n%s", who, text)
		}
	}
}
