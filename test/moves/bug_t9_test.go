package moves_test

import (
	"errors"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/must"
)

// The snapshot is from when the move waited for a server, and the old pair's backup too.
func TestBugT9ARestoredDirectoryDoesNotRepeatADiscard(t *testing.T) {
	s := newScene(t)
	loseBothDisks := s.backUp(0)
	s.arrives(s.account, s.start(s.account))
	latest := s.deliver(a).Bytes
	loseBothDisks()
	_, err := s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair = fleet.PairName(0)
		record.Move = &directory.Move{From: record.Pair, To: fleet.PairName(1), Phase: directory.Preparing, Step: "long past", Discard: true}
		return nil
	})
	raw := must.Get(etcd.NewFromURLs([]string{s.fleet.Endpoint}))(t)
	defer raw.Close()
	must.Get(raw.Compact(s.ctx, must.Get(raw.Put(s.ctx, "bump", ""))(t).Header.Revision))(t)
	s.must(errors.Join(err, s.fleet.Pairs[0].Start(s.ctx)))
	s.eventually("the move's end, or its refusal", func() bool {
		record, err := s.directory.Account(s.ctx, s.account)
		return err == nil && (record.Move == nil || strings.Contains(record.Move.Trouble, "still holds"))
	})
	if !s.exports(1, latest) {
		t.Fatal("the only copy of the latest message is gone")
	}
	s.run("account", "move", "--discard", s.account, fleet.PairName(1))
}
