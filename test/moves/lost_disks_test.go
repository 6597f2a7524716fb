package moves_test

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/storage/store"
)

// backUp returns what stops a pair, and gives it that backup and an empty disk in place of its own.
func (s *scene) backUp(i int) (loseBothDisks func()) {
	p, dir := s.fleet.Pairs[i], s.t.TempDir()
	s.must(watch.AwaitSafe(s.ctx, p.A.Admin))
	s.run("backup", "--config", p.A.ConfigFile, dir)
	return func() {
		s.must(errors.Join(p.Stop(), p.A.Wipe(), p.B.Wipe()))
		s.run("restore", "server", "--config", p.A.ConfigFile, dir)
	}
}

// Bug T6. Both pairs have all the mail, until the one that is the owner loses its disks.
func TestAMoveDropsNoCopyOfAnAccountWhoseOwnerHasLostBothDisks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		owner int
		move  directory.Move
	}{
		"the new pair":                {1, directory.Move{Phase: directory.Freeing}},
		"the old pair":                {0, directory.Move{Phase: directory.Copying}},
		"the old pair, and cancelled": {0, directory.Move{Phase: directory.Freeing, Cancelled: true}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.deliver(a)
			loseBothDisks := s.backUp(c.owner)
			latest := s.deliver(a).Bytes
			s.abandon(1)
			loseBothDisks()
			_, err := s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
				c.move.From, c.move.To, c.move.Step = fleet.PairName(0), fleet.PairName(1), "when the disks were lost"
				record.Pair, record.Move = fleet.PairName(c.owner), &c.move
				return nil
			})
			s.must(errors.Join(err, s.fleet.Pairs[c.owner].Start(s.ctx)))
			var why string
			s.eventually("the move's end, or its refusal", func() bool {
				record, err := s.directory.Account(s.ctx, s.account)
				if record.Move != nil {
					why = record.Move.Trouble
				}
				return err == nil && (record.Move == nil || strings.Contains(why, "the only copy"))
			})
			if !s.exports(1-c.owner, latest) {
				t.Fatal("the only copy of the latest message is gone")
			}
			if !strings.Contains(why, "lost both disks") {
				t.Errorf("the move says %q", why)
			}

			dir := t.TempDir()
			s.run("backup", "--config", s.fleet.Pairs[1-c.owner].A.ConfigFile, dir)
			s.must(watch.AwaitSafe(s.ctx, s.fleet.Pairs[c.owner].A.Admin))
			s.run("restore", "account", "--config", s.fleet.Pairs[c.owner].A.ConfigFile, dir, s.account)
			end := 1
			if c.move.Cancelled {
				end = 0
				s.run("account", "move", "--cancel", s.account)
			} else {
				s.run("account", "move", "--discard", s.account, fleet.PairName(1))
			}
			s.arrives(s.account, end)
			if found, err := readInbox(s, s.fleet.Pairs[end].B); err != nil || found.Messages != 2 || !s.exports(end, latest) {
				t.Errorf("the owner shows %+v (%v)", found.Folder, err)
			}
		})
	}
}

// Bug T6. The record is what the servers find if both of the new pair's machines are rolled back, witnesses and all.
// Bug FL0. That pair's INBOX then has another UIDVALIDITY, as it would after losing both disks.
func TestAMoveDropsNoCopyOfAnAccountWhoseNewPairWasRolledBack(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*scene){"to before the move": func(*scene) {}, "to its first pass": (*scene).stallOnceCopied} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			before(s)
			latest := s.deliver(a).Bytes
			if s.restore(1, directory.Freeing); !s.exports(0, latest) {
				t.Fatal("the only copy of the latest message is gone")
			}
			s.run("account", "move", "--assume", s.account, fleet.PairName(0))
			s.eventually("the account on the old pair", func() bool { return s.command(0, "EXAMINE INBOX") == nil })
		})
	}
}

// Bug T6. Both of the old pair's machines go back by less than the directory's witness can tell. The move's copy is all that is left of the latest mail.
func TestAMoveDropsNoCopyOfAnAccountWhoseOldPairWasRolledBack(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"in a pass", "and the move cancelled", "with the directory, after the freeze"} {
		t.Run(when, func(t *testing.T) {
			s := newScene(t)
			p, witnesses := s.fleet.Pairs[0], map[string][]byte{}
			s.deliver(a)
			s.must(watch.AwaitSafe(s.ctx, p.A.Admin))
			for _, side := range p.Servers() {
				witnesses[side.Witness] = must.Get(os.ReadFile(side.Witness))(t)
			}
			s.must(errors.Join(p.A.Snapshot("earlier"), p.B.Snapshot("earlier")))
			latest := s.deliver(a).Bytes
			if when == "with the directory, after the freeze" {
				s.arrives(s.account, s.start(s.account))
			} else {
				s.stallOnceCopied()
			}
			if !s.exports(1, latest) {
				t.Fatal("the move has not copied the latest message")
			}
			p.A.Kill()
			p.B.Kill()
			raw := must.Get(etcd.NewFromURLs([]string{s.fleet.Endpoint}))(t)
			defer raw.Close()
			must.Get(raw.Delete(s.ctx, "/twinbox/1/witness/"+fleet.PairName(0)+"/", etcd.WithPrefix()))(t) // a side may have just written there
			for _, side := range p.Servers() {
				s.must(errors.Join(side.Restore("earlier"), os.WriteFile(side.Witness, witnesses[side.Witness], 0o600)))
			}
			must.Get(s.directory.Update(s.ctx, pair.User(1), func(record *directory.Account) error {
				record.Move = nil // the stall ends
				return nil
			}))(t)
			switch when {
			case "and the move cancelled":
				s.must(move.Cancel(s.ctx, s.directory, s.account))
			case "with the directory, after the freeze":
				must.Get(s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
					record.Pair, record.Arrived = fleet.PairName(0), ""
					record.Move = &directory.Move{From: record.Pair, To: fleet.PairName(1), Phase: directory.Copying, Step: "long past"}
					return nil
				}))(t)
			}
			s.must(p.Start(s.ctx))
			s.eventually("the move's end, or its refusal", func() bool {
				record, err := s.directory.Account(s.ctx, s.account)
				return err == nil && (record.Move == nil || strings.Contains(record.Move.Trouble, "the only copy"))
			})
			if !s.exports(1, latest) {
				t.Fatal("the only copy of the latest message is gone")
			}

			dir, end := t.TempDir(), 1
			s.run("backup", "--config", s.fleet.Pairs[1].A.ConfigFile, dir)
			s.must(watch.AwaitSafe(s.ctx, p.A.Admin))
			s.run("restore", "account", "--config", p.A.ConfigFile, dir, s.account)
			if when == "and the move cancelled" {
				end = 0
				s.run("account", "move", "--cancel", s.account)
			} else {
				s.run("account", "move", "--discard", s.account, fleet.PairName(1))
			}
			s.arrives(s.account, end)
			if found, err := readInbox(s, s.fleet.Pairs[end].B); err != nil || found.Messages != 2 || !s.exports(end, latest) {
				t.Errorf("the owner shows %+v (%v)", found.Folder, err)
			}
		})
	}
}

// Bug T6. The owner's other side has all that a pass has read, so one lost disk is no reason to wait.
func TestAMoveGoesOnAfterTheOldPairHasLostOneDisk(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	s.deliver(b)
	s.stallOnceCopied()
	for _, side := range s.fleet.Pairs[0].Servers() {
		side.Kill()
		s.must(errors.Join(side.Wipe(), side.Start(), side.WaitReady(s.ctx), watch.AwaitSafe(s.ctx, side.Admin)))
	}
	s.must(move.Cancel(s.ctx, s.directory, s.account))
	s.arrives(s.account, 0)
}

// Bug T6. A side of an earlier release noted no changes by epoch, so a home that is rebuilt from it has all the mail, and less of that record.
func TestAMoveGoesOnAfterHomeIsRebuiltFromAnUpgradedPeer(t *testing.T) {
	s := newScene(t)
	sides := s.fleet.Pairs[0].Servers()
	home, peer := sides[mailbox.Home(s.account)], sides[mailbox.Home(s.account).Peer()]
	s.deliver(a)
	s.deliver(b)
	s.must(errors.Join(watch.AwaitSafe(s.ctx, home.Admin), watch.AwaitSafe(s.ctx, peer.Admin), peer.Stop()))
	s.editLedger(0, mailbox.Home(s.account).Peer(), (*ledger.Ledger).ForgetHeard)
	s.must(errors.Join(peer.Start(), peer.WaitReady(s.ctx), watch.AwaitSafe(s.ctx, peer.Admin)))

	s.stallOnceCopied()
	home.Kill()
	s.must(errors.Join(home.Wipe(), home.Start(), home.WaitReady(s.ctx), watch.AwaitSafe(s.ctx, home.Admin)))
	s.cancelEnds()
}

// editLedger changes the account on the disk of a side that is stopped.
func (s *scene) editLedger(i int, side mailbox.Side, edit func(*ledger.Ledger)) {
	server := s.fleet.Pairs[i].Servers()[side]
	meta := must.Get(store.Open(store.Options{FS: vfs.Default, Dir: server.Data, Witness: server.Witness, Side: side, Log: slog.New(slog.DiscardHandler)}))(s.t)
	kv := meta.Account(s.account)
	l := ledger.Open(kv, 0)
	edit(l)
	l.Flush()
	must.Get(kv.Commit())(s.t)
	s.must(errors.Join(meta.Sync(), meta.Close()))
}

// cancelEnds cancels the move, which must then end with no word of a copy that it has to keep.
func (s *scene) cancelEnds() {
	s.must(move.Cancel(s.ctx, s.directory, s.account))
	s.eventually("the move's end", func() bool {
		record, err := s.directory.Account(s.ctx, s.account)
		if record.Move != nil && strings.Contains(record.Move.Trouble, "the only copy") {
			s.t.Fatal(record.Move.Trouble)
		}
		return err == nil && record.Move == nil
	})
}

// Bug T11.
func TestABetterDiskDoublesNoMailThatWasRestoredMeanwhile(t *testing.T) {
	s := newScene(t)
	p, later := s.fleet.Pairs[0], t.TempDir()
	loseBothDisks := s.backUp(0)
	s.deliver(a)
	s.run("backup", "--config", p.A.ConfigFile, later)
	loseBothDisks()
	s.must(errors.Join(p.Start(s.ctx), watch.AwaitSafe(s.ctx, p.A.Admin), watch.AwaitSafe(s.ctx, p.B.Admin)))
	s.run("restore", "account", "--config", p.A.ConfigFile, later, s.account)

	s.must(errors.Join(watch.AwaitSafe(s.ctx, p.A.Admin), p.A.Stop(), p.A.Wipe()))
	s.run("restore", "server", "--config", p.A.ConfigFile, later)
	s.must(errors.Join(p.A.Start(), p.A.WaitReady(s.ctx), watch.AwaitSafe(s.ctx, p.A.Admin)))
	if found, err := readInbox(s, p.A); err != nil || found.Messages != 1 {
		t.Errorf("INBOX has %d messages (%v)", found.Messages, err)
	}
}
