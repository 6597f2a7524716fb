package moves_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// wrote reports whether a server's store has lately written some text.
func wrote(server *pair.Server, text string) bool {
	logs, _ := filepath.Glob(filepath.Join(server.Data, "meta", "*.log")) // the pattern is sound
	return slices.ContainsFunc(logs, func(path string) bool {
		log, _ := os.ReadFile(path) // the store may have just deleted it
		return bytes.Contains(log, []byte(text))
	})
}

// failFreeze cuts the first pair's link in a freeze, once cutNow says so, and cancels the move.
// The link is slow meanwhile, so that the cut comes in time. It reports whether the account has stayed, and leaves the link cut if so.
func (s *scene) failFreeze(cutNow func(freeze string) bool) (freeze string, stayed bool) {
	old := s.fleet.Pairs[0]
	old.Wire.SetDelay(100 * time.Millisecond)
	s.start(s.account)
	s.eventually("the moment, or the move's end", func() bool {
		record, _ := s.portions[0].Account(s.account)
		if record.In(directory.Frozen) {
			freeze = record.Move.Step
			return cutNow(freeze)
		}
		return record.Pair != fleet.PairName(0)
	})
	old.Wire.Cut()
	old.Wire.SetDelay(0)
	s.must(move.Cancel(s.ctx, s.directory, s.account))
	record, err := s.directory.Account(s.ctx, s.account)
	if s.must(err); record.Pair == fleet.PairName(0) {
		return freeze, true
	}
	old.Wire.Heal()
	s.arrives(s.account, 1)
	s.arrives(s.account, s.start(s.account))
	return "", false
}

// Bug F12. The directory remembers only the last freeze that an account has stayed through.
func TestALateDisksSealOfAnEarlierFreezeLocksNobodyOut(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	old, side := s.fleet.Pairs[0], mailbox.Home(s.account)
	home, other := old.Servers()[side], old.Servers()[side.Peer()]
	start := func() {
		s.must(errors.Join(home.Start(), home.WaitReady(s.ctx), watch.AwaitSafe(s.ctx, other.Admin)))
	}
	for ready := false; !ready; {
		first, stayed := s.failFreeze(func(freeze string) bool { return wrote(home, freeze) })
		if !stayed {
			continue
		}
		home.Kill()
		unheard := !wrote(other, first)
		s.must(errors.Join(home.Snapshot("sealed"), home.Wipe()))
		old.Wire.Heal()
		start()
		s.arrives(s.account, 0)

		if second, stayed := s.failFreeze(func(string) bool { return true }); stayed {
			ready = unheard && !wrote(home, second)
			old.Wire.Heal()
			s.arrives(s.account, 0)
		}
	}
	before, err := readInbox(s, other)
	s.must(err)

	s.must(errors.Join(watch.AwaitSafe(s.ctx, other.Admin), home.Stop(), home.Restore("sealed")))
	start()
	for _, server := range old.Servers() {
		var after inboxState
		must.Eventually(t, func() (err error) {
			after, err = readInbox(s, server)
			return err
		})
		if after.UIDValidity != before.UIDValidity || after.Messages != before.Messages {
			t.Errorf("side %v showed %+v, and now %+v", server.Side, before.Folder, after.Folder)
		}
	}
}

// Nobody can end this freeze. The MTA is told in time to try again, and its retry is taken afterwards.
func TestAFreezeThatLastsHoldsNoDeliveryForTwoSeconds(t *testing.T) {
	s := newScene(t)
	old, home := s.fleet.Pairs[0], mailbox.Home(s.account)
	other := old.Servers()[home.Peer()]
	old.Servers()[home].Kill()
	_, err := s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Move = &directory.Move{From: record.Pair, To: fleet.PairName(1), Phase: directory.Frozen, Step: "its driver is dead"}
		return nil
	})
	s.must(err)
	s.eventually("the move in the server's copy", func() bool {
		portion, _ := os.ReadFile(other.Witness + ".share") // it may have none yet
		return bytes.Contains(portion, []byte(`"move":`))
	})
	s.fleet.StopDirectory()

	side, m := history.Side(other.Side.String()), s.NewMessage()
	s.eventually("an answer in time, as a busy machine adds to some", func() bool {
		began := time.Now()
		err := s.Deliver(side, s.account, inbox, m)
		if reply, _ := errors.AsType[client.Reply](err); err != nil && !reply.Temporary() {
			t.Fatal(err)
		}
		return time.Since(began) < 2*time.Second
	})
	s.must(s.fleet.StartDirectory())
	s.must(s.Relay(s.ctx, side, s.account, inbox, m))
}
