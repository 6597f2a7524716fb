package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/outbox"
)

func TestOneTicketCoversAllThatStepsAskFor(t *testing.T) {
	open := func(fs vfs.FS) *Store {
		s := must.Get(Open(Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
		t.Cleanup(func() { must.Succeed(t, s.Close()) })
		return s
	}
	fs := vfs.NewCrashableMem()
	s := open(fs)
	must.Await(t, "the outbox to be renewed", s.outbox.inStep.Load)
	key := []byte("fact")
	steps := []Step{{Keys: s.Account("ann")}, {Keys: s.Account("only reads")}, {Keys: s.Account("bob")}}
	for _, step := range steps {
		step.Keys.Begin()
		step.Keys.Get(key)
	}
	steps[0].Keys.Set(key, []byte("ann"))
	steps[2].Keys.Set(key, []byte("bob"))
	steps[2].Writes = protocol.Writes{Copy: &ledger.Unconfirmed{After: 1, Lines: []ledger.Change{{Own: true}}}, CopyDue: true}
	ticket := must.Get(s.Commit(steps...))(t)
	must.Succeed(t, s.Wait(ticket))

	after := fs.CrashClone(vfs.CrashCloneCfg{})
	frames := must.Get(outbox.Open(after.CrashClone(vfs.CrashCloneCfg{}), s.path(outboxDir), func(write func() error) error { return write() }))(t)
	var last frame
	must.Succeed(t, codec.Decode(must.Get(frames.Last())(t), &last))
	if len(last.copies) != 1 || last.copies[0].account != "bob" {
		t.Errorf("the outbox ends with %+v", last.copies)
	}
	restarted := open(after)
	for _, name := range []string{"ann", "bob"} {
		if got := string(restarted.Account(name).Get(key)); got != name {
			t.Errorf("after a crash %s has %q", name, got)
		}
	}
	if ticket := must.Get(s.Commit(steps[:2]...))(t); ticket != 0 {
		t.Errorf("steps that wrote nothing must wait for ticket %d", ticket)
	}
}
