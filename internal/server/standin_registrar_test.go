package server

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/registrar"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/replication/standin/standintest"
)

// withStandIn returns a server that has only what its stand-ins need.
func withStandIn(t *testing.T, disk vfs.FS) *Server {
	key := strings.Repeat("k", 43)
	address, _ := standintest.Start(t, disk, key)
	c := &config.Config{StandIn: []string{address}}
	c.Peer.Address, c.Peer.KeyFile = "127.0.0.1:7070", filepath.Join(t.TempDir(), "pair.key")
	must.Succeed(t, os.WriteFile(c.Peer.KeyFile, []byte(key), 0o600))
	s := &Server{config: c, log: slog.New(slog.DiscardHandler)}
	s.keys = must.Get(access.OpenKeyFiles(c, s.log))(t)
	s.latest.Store(c)
	return s
}

// Bug LX5.
func TestARaiseDoesNotWaitBehindAnAppend(t *testing.T) {
	held, released := make(chan struct{}), make(chan struct{})
	hold := sync.OnceFunc(func() { close(held) })
	places, limits, closeAll := withStandIn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".stream") {
			hold()
			<-released
		}
		return nil
	}))).connectStandIns()
	defer closeAll()
	defer close(released)
	wait := places.Machines[0].Keeper.Begin(t.Context(), standin.Batch{Stream: "a-1", Entries: [][]byte{[]byte("head")}})
	go wait()
	<-held
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Get(limits.Registrars[0].Ask(ctx, protocol.Petition{Errand: protocol.ToRaise}))(t)
}

// Bug LG12.
func TestTheRegistrarsNameFollowsAReload(t *testing.T) {
	s := withStandIn(t, vfs.NewMem())
	_, limits, closeAll := s.connectStandIns()
	defer closeAll()
	next, _ := standintest.Start(t, vfs.NewMem(), "another key")
	for _, addresses := range [][]string{s.config.StandIn, {next}, nil} {
		s.latest.Store(&config.Config{StandIn: addresses})
		if s.moveStandIns(); !slices.Equal(registrar.Names(limits.Registrars), addresses) {
			t.Errorf("with %q it offers %q", addresses, registrar.Names(limits.Registrars))
		}
	}
}
