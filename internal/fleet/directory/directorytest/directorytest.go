// Package directorytest gives a test a real directory that it can stop and start.
package directorytest

import (
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/lab/ports"
)

// Directory is an etcd member, and a client of it.
type Directory struct {
	*directory.Client
	Config  config.Directory
	Options embedded.Options

	t      testing.TB
	server *embedded.Server
}

// Start starts an empty directory, which ends with the test.
func Start(t testing.TB) *Directory {
	t.Helper()
	address, err := ports.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	d := &Directory{t: t, Config: config.Directory{Endpoints: []string{"http://" + address}},
		Options: embedded.Options{Dir: filepath.Join(t.TempDir(), "etcd"), Listen: address}}
	d.Restart()
	t.Cleanup(d.Stop)
	if d.Client, err = directory.Open(d.Config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Close)
	return d
}

// Stop takes the directory away.
func (d *Directory) Stop() {
	if d.server != nil {
		d.server.Close()
		d.server = nil
	}
}

// Restart starts the member from Options, after stopping it if need be.
func (d *Directory) Restart() {
	d.t.Helper()
	d.Stop()
	var err error
	if d.server, err = embedded.Restart(d.Options); err != nil {
		d.t.Fatal(err)
	}
}
