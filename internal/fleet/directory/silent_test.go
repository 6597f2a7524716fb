package directory_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// Bugs ET1, ET2 and ET7. Two ways to one member stand for two members.
func TestASilentMemberHoldsUpNoReadAndNoWatch(t *testing.T) {
	d := start(t)
	var ways []*wire.Wire
	var where config.Directory
	for range 2 {
		way := must.Get(wire.New(d.Options.Listen, d.Options.Listen))(t)
		t.Cleanup(way.Close)
		ways, where.Endpoints = append(ways, way), append(where.Endpoints, "http://"+way.Address(wire.A))
	}
	c := must.Get(directory.Open(where))(t)
	t.Cleanup(c.Close)
	f := &follower{Portion: c.Portion("p", "", slog.New(slog.DiscardHandler))}
	inBackground(t, f.Run)
	for i, name := range []string{"ann", "bob"} {
		f.awaitAnswer(t, name, auth.ErrUnknown)
		ways[i].Silence()
		add(t, d, name, "p")
		for range 4 {
			must.Get(c.Account(t.Context(), name))(t)
		}
		must.Await(t, "the change", func() bool {
			_, found := f.Account(name)
			return found
		})
		ways[i].Heal()
		must.Await(t, "the member's return", func() bool { return len(directory.MembersInUse(c)) == 2 })
	}
}

// Bug ET10.
func TestCatchingUpEndsWithTheConnection(t *testing.T) {
	d := start(t)
	portion := d.Portion("p", "", slog.New(slog.DiscardHandler))
	d.Stop()
	if err := directory.CatchUp(t.Context(), portion); err == nil || !strings.Contains(err.Error(), context.Canceled.Error()) {
		t.Errorf("clients wait until a request times out: %v", err)
	}
}

// Bug ET8.
func TestARouterSavesANameWithAPlusAtOnce(t *testing.T) {
	d, cache := start(t), t.TempDir()
	add(t, d, "ann", "p")
	atlas := d.Atlas(cache, slog.New(slog.DiscardHandler))
	directory.SetSavePause(atlas, time.Hour)
	inBackground(t, atlas.Run)
	awaitSaved := func(name string) {
		must.Await(t, name+" in the cache", func() bool {
			saved, _ := os.ReadFile(filepath.Join(cache, "places")) // there may be none yet
			return strings.Contains(string(saved), name)
		})
	}
	awaitSaved("ann")
	add(t, d, "ann+shop", "q")
	awaitSaved("ann+shop")
}
