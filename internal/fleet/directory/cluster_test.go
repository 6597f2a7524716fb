package directory_test

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug K295.
func TestAnEndpointOfAnEmptyEtcdIsNotBelieved(t *testing.T) {
	own, empty := directorytest.Start(t), directorytest.Start(t)
	empty.Options.Dir, empty.Options.Token = t.TempDir(), "another"
	t.Cleanup(empty.Stop)
	empty.Restart()
	side := directory.Side{IMAP: "h:1", LMTP: "h:2", Admin: "h:3"}
	must.Succeed(t, own.AddPair(t.Context(), directory.Pair{Name: "p1", Sides: [2]directory.Side{side, side}}, false))
	c := must.Get(directory.Open(config.Directory{Endpoints: slices.Concat(own.Config.Endpoints, empty.Config.Endpoints)}))(t)
	defer c.Close()
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	atlas := c.Atlas("", slog.New(slog.DiscardHandler))
	following.Go(func() { atlas.Run(ctx) })
	must.Await(t, "the pair", func() bool { return len(atlas.Pairs()) == 1 })
	for i := range 20 {
		for range i % 2 { // or the endpoints, which take turns, would each get the same requests
			_, _ = c.Counts(t.Context(), []directory.Pair{{Name: "p1"}})
		}
		if pairs, err := c.Pairs(t.Context()); err == nil && len(pairs) == 0 {
			t.Fatal("the directory has no pair")
		}
	}
}
