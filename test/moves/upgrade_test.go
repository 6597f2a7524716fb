package moves_test

import (
	"os"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Bug DF5.
func TestAnAccountMovesFromAndToAPairWithTheLastRelease(t *testing.T) {
	last := pairtest.LastRelease(t)
	s := newScene(t)
	old := s.fleet.Pairs[1]
	s.deliver(a)
	s.must(old.Stop())
	for _, server := range old.Servers() { // it can't read what this release has written
		s.must(server.Wipe())
		s.must(os.Remove(server.Witness))
		server.Program = last
	}
	raw := must.Get(etcd.NewFromURLs([]string{s.fleet.Endpoint}))(t)
	defer raw.Close()
	must.Get(raw.Delete(s.ctx, "/twinbox/1/witness/"+fleet.PairName(1)+"/", etcd.WithPrefix()))(t)
	s.run("pair", "vacate", fleet.PairName(1), "a", "b", "--force")
	s.must(old.Start(s.ctx))
	for range 2 {
		s.arrives(s.account, s.start(s.account))
	}
}
