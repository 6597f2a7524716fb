package moves_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// restore puts the account's record back to a move from the first pair to the second, and waits until that has ended or says why it can't.
func (s *scene) restore(owner int, phase directory.Phase) {
	s.t.Helper()
	_, err := s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair = fleet.PairName(owner)
		record.Move = &directory.Move{From: fleet.PairName(0), To: fleet.PairName(1), Phase: phase, Step: "long past"}
		return nil
	})
	s.must(err)
	s.eventually("the move's end, or its refusal", func() bool {
		record, err := s.directory.Account(s.ctx, s.account)
		return err == nil && (record.Move == nil || strings.Contains(record.Move.Trouble, "grow.md"))
	})
}

func (s *scene) command(i int, lines ...string) error {
	imap, err := client.DialIMAP(s.fleet.Pairs[i].A.IMAP, patience)
	if err != nil {
		return err
	}
	defer imap.Close()
	for err = imap.Login(s.account, pair.Password); err == nil && len(lines) > 0; lines = lines[1:] {
		_, err = imap.Do("%s", lines[0])
	}
	return err
}

// abandon moves the account to a pair, and gives up the removal of the other's copy.
func (s *scene) abandon(want int) {
	s.t.Helper()
	for {
		heal, to := s.catch(directory.Freeing, func(from, _ int) chaos.Repair { return s.lab(from).Cut() })
		if to == want {
			s.must(errors.Join(move.Cancel(s.ctx, s.directory, s.account), move.Cancel(s.ctx, s.directory, s.account)))
			s.arrives(s.account, to)
		}
		s.must(errors.Join(heal(), watch.AwaitSafe(s.ctx, s.fleet.Pairs[1-to].A.Admin)))
		if s.arrives(s.account, to); strings.Contains(s.holds(1-to), "Wrote") {
			return
		}
	}
}

// Bug F12. A user who fetches and deletes all mail still has folders, scripts and UIDs.
func TestARestoredDirectoryDropsNoAccountThatHasNoMessages(t *testing.T) {
	s := newScene(t)
	s.must(s.command(0, "CREATE Receipts", "SELECT Probe", `STORE 1:* +FLAGS (\Deleted)`, "CLOSE"))
	s.arrives(s.account, s.start(s.account))
	s.restore(0, directory.Preparing)
	s.run("account", "move", "--assume", s.account, fleet.PairName(1))
	s.arrives(s.account, 1)
	if err := s.command(1, "EXAMINE Receipts"); err != nil {
		t.Errorf("the account has been dropped: %v", err)
	}
}

// Bug F12.
func TestARestoredDirectoryDropsNoAccountThatHasComeBackSince(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	s.abandon(0)
	s.deliver(a)
	before := s.holds(0)
	s.restore(1, directory.Freeing)
	count := func(said string) string { return strings.Join(strings.Fields(said + " - -")[:2], " ") }
	if after := s.holds(0); count(after) != count(before) {
		t.Errorf("the pair that has the latest mail said %q, and now says %q", before, after)
	}
}

// Bug F12. The old pair has yet to drop its copy, and the restored directory names it as the owner.
func TestARestoredDirectoryHasNoOutdatedCopyServed(t *testing.T) {
	s := newScene(t)
	s.abandon(1)
	s.deliver(a)
	s.restore(0, directory.Copying)
	if s.command(0, "EXAMINE INBOX") == nil {
		t.Error("the old pair shows an INBOX that lacks the latest mail, and will give its UID to other mail")
	}
}

// Bug F12. The snapshot is from before the move, so no move is there to notice anything.
func TestAnOutdatedCopyIsNamedAndRefusedUntilItIsReopened(t *testing.T) {
	s := newScene(t)
	old := s.fleet.Pairs[0]
	s.abandon(1)
	s.deliver(a)
	latest, err := readInbox(s, s.fleet.Pairs[1].A)
	s.must(errors.Join(err, old.Stop()))
	s.run("account", "move", "--assume", s.account, fleet.PairName(0))
	s.must(errors.Join(old.Start(s.ctx), old.A.WaitReady(s.ctx), old.B.WaitReady(s.ctx)))
	s.eventually("the warning of both sides", func() bool {
		status, _ := exec.Command(pairtest.Program(t), "status", "--config", old.A.ConfigFile).CombinedOutput()
		return strings.Count(string(status), s.account+": this pair has given it away") == 2
	})
	for _, server := range old.Servers() {
		lmtp, err := client.DialLMTP(server.LMTP, patience)
		s.must(err)
		defer lmtp.Close()
		if reply, refused := errors.AsType[client.Reply](lmtp.Deliver(mail.Sender, s.account, s.NewMessage().Bytes)); !refused || !reply.Temporary() {
			t.Errorf("a delivery got %v", reply)
		}
		if _, err := readInbox(s, server); err == nil {
			t.Error("the outdated copy is shown")
		}
	}

	s.run("account", "move", "--reopen", s.account, fleet.PairName(0))
	s.eventually("the reopened account", func() bool { return s.command(0, "EXAMINE INBOX") == nil })
	if after, err := readInbox(s, old.A); err != nil || after.UIDValidity <= latest.UIDValidity || after.Messages != latest.Messages-1 {
		t.Errorf("the new pair showed %+v, and the old one shows %+v (%v)", latest.Folder, after.Folder, err)
	}
}

// Bug F12.
func TestASealedCopyThatTheNewPairStillMatchesIsMovedAgain(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	s.abandon(1)
	s.restore(0, directory.Copying)
	s.arrives(s.account, 1)
	s.finish()
}

// restoreInPlace restores a directory, which is at about some revision, from a snapshot of this moment.
func restoreInPlace(t *testing.T, d *directorytest.Directory, revision int64) {
	d.Stop()
	must.Succeed(t, fleet.BumpRevision(d.Options.Dir, revision+1_000_000_000))
	d.Restart()
	must.Get(d.Pairs(t.Context()))(t) // a read waits for the new connection, where a write would fail
}

// Bugs F12 and ET5. A freeze that is ended lifts its seal, unless the directory has only been put back to it.
func TestOnlyAFreezeWithAnUnbrokenHistoryIsKnownToHaveChangedNothing(t *testing.T) {
	t.Parallel()
	d, ctx := directorytest.Start(t), t.Context()
	side := directory.Side{IMAP: "h:1", LMTP: "h:2", Admin: "h:3"}
	for _, name := range []string{"p", "q"} {
		must.Succeed(t, d.AddPair(ctx, directory.Pair{Name: name, Sides: [2]directory.Side{side, side}}, false))
	}
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	defer raw.Close()
	for name, end := range map[string]func(directory.Account) error{
		"thawed": func(a directory.Account) error {
			_, err := d.Take(ctx, "q", a.StepTo(directory.Copying))
			return err
		},
		"cancelled": func(a directory.Account) error { return move.Cancel(ctx, d.Client, a.Name) },
		"assumed":   func(a directory.Account) error { return move.Assume(ctx, d.Client, a.Name, "p") },
	} {
		must.Get(d.Add(ctx, auth.Record{Account: auth.Account{Name: name}}, "p"))(t)
		for _, step := range []string{"live", "restored"} {
			frozen := must.Get(d.Update(ctx, name, func(a *directory.Account) error {
				a.Move = &directory.Move{From: "p", To: "q", Phase: directory.Frozen, Step: step}
				return nil
			}))(t)
			must.Get(raw.Compact(ctx, must.Get(raw.Put(ctx, "later", ""))(t).Header.Revision))(t)
			if step == "restored" {
				restoreInPlace(t, d, frozen.Revision)
				must.Succeed(t, d.SetPassword(ctx, name, "{PLAIN}redone"))
			}
			must.Succeed(t, end(frozen))
			if a := must.Get(d.Account(ctx, name))(t); a.Stayed != "live" {
				t.Errorf("a %s freeze was %s, and the account has stayed through %q", step, name, a.Stayed)
			}
		}
	}
}

// refreeze puts the record back to its last freeze, as if the driver had sealed the copy and got no further.
func (s *scene) refreeze() {
	raw := must.Get(etcd.NewFromURLs([]string{s.fleet.Endpoint}))(s.t)
	defer raw.Close()
	var last directory.Account
	for revision := must.Get(s.directory.Account(s.ctx, s.account))(s.t).Revision; !last.In(directory.Frozen); revision-- {
		for _, kv := range must.Get(raw.Get(s.ctx, "/twinbox/1/share/"+fleet.PairName(0)+"/"+s.account, etcd.WithRev(revision)))(s.t).Kvs {
			s.must(json.Unmarshal(kv.Value, &last))
		}
	}
	must.Get(s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair, record.Move = last.Pair, last.Move
		return nil
	}))(s.t)
}

// Bug F12. The driver has sealed the copy and died. The other side must serve it with no help from any server.
func TestASealIsLiftedByTheEndOfItsFreezeAlone(t *testing.T) {
	s := newScene(t)
	s.abandon(1)
	old, home := s.fleet.Pairs[0], mailbox.Home(s.account)
	s.must(s.fleet.Pairs[1].Stop())
	s.must(old.Servers()[home].Stop())
	s.refreeze()
	s.eventually("the account on the side that is left", func() bool {
		_, err := readInbox(s, old.Servers()[1-home])
		return err == nil
	})
}

// Bug F12. No step of the move is left to take the seal away. A snapshot from before the move, or an earlier release's command, then loses the word that had lifted it.
func TestAMoveThatEndsInItsFreezeLeavesNoSealBehind(t *testing.T) {
	s := newScene(t)
	s.abandon(1)
	old := s.fleet.Pairs[0]
	s.must(old.Stop())
	s.refreeze()
	s.run("account", "move", "--assume", s.account, fleet.PairName(0))
	s.must(old.Start(s.ctx))
	s.eventually("the end of the seal", func() bool {
		log, _ := os.ReadFile(old.Servers()[mailbox.Home(s.account)].LogFile)
		return strings.Contains(string(log), "lifted the seal")
	})
	must.Get(s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Stayed = ""
		return nil
	}))(t)
	for _, server := range old.Servers() {
		s.eventually("the record without that word", func() bool {
			return !strings.Contains(string(must.Get(os.ReadFile(server.Witness+".share"))(t)), `"stayed":`)
		})
		s.eventually("the account", func() bool {
			_, err := readInbox(s, server)
			return err == nil
		})
	}
}

// Bug L7.
func TestAnErasureReachesTheCopyThatASecondCancelLeft(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	s.abandon(1)
	s.run("account", "remove", s.account)
	s.run("account", "restore", s.account)
	s.run("account", "remove", s.account)
	if listed := s.run("account", "list", "--removed"); strings.Count(listed, "\n") != 1 {
		t.Errorf("the removed accounts are %q", listed)
	}
	said := s.run("account", "erase", s.account)
	if left := s.holds(0); strings.Contains(left, "Wrote") {
		t.Errorf("`account erase` says %q, and an export from the old pair %q", said, left)
	}
}
