package moves_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// Bug F12. The directory is restored from a snapshot that was taken during a move. Since then the owner has changed and has taken
// mail, but the old pair has yet to drop its copy. If the operator misses that account, "the real copy is not removed".
// But the move goes on, finds that the new pair differs, allows itself --discard, and deletes that mail.
func TestARestoredDirectoryDoesNotDiscardWhatTheNewOwnerHasTaken(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	var heal chaos.Repair
	var to int
	for { // until the old pair's link is cut before it has dropped its copy
		heal, to = s.catch(directory.Freeing, func(from, _ int) chaos.Repair { return s.lab(from).Cut() })
		if time.Sleep(3 * time.Second); strings.Contains(s.holds(1-to), "Wrote 2 messages") { // with the link's probe
			break
		}
		s.must(heal())
		s.arrives(s.account, to)
	}
	s.deliver(a)
	if held := s.holds(to); !strings.Contains(held, "Wrote 3 messages") {
		t.Fatalf("the new owner has %s", held)
	}

	_, err := s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair = fleet.PairName(1 - to)
		record.Move = &directory.Move{From: record.Pair, To: fleet.PairName(to), Phase: directory.Copying, Step: "long past"}
		return nil
	})
	s.must(err)
	s.must(heal())
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.must(watch.AwaitCurrent(ctx, s.fleet.Pairs[1-to].A.Admin))
	time.Sleep(5 * time.Second) // the move ends in that time, or says why it waits
	if held := s.holds(to); !strings.Contains(held, "Wrote 3 messages") {
		t.Errorf("a delivery that got its 250 is on neither pair: the new one has %q, and the old one %q", held, s.holds(1-to))
	}
}

// servesOutdated delivers to the first pair, and puts the record back to an earlier stay on the second. It reports whether that then serves its copy.
func (s *scene) servesOutdated() bool {
	s.deliver(a)
	must.Get(s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair, record.Move, record.Quota = fleet.PairName(1), nil, 123456789
		record.Stayed, record.Arrived, record.Assumed = "", "", 0
		return nil
	}))(s.t)
	if p := s.fleet.Pairs[1]; !p.A.Running() {
		s.must(p.Start(s.ctx))
		s.must(watch.AwaitSafe(s.ctx, p.A.Admin))
	}
	s.awaitInCopy(s.fleet.Pairs[1].A, "123456789")
	return s.command(1, "EXAMINE INBOX") == nil
}

func (s *scene) awaitInCopy(server *pair.Server, text string) {
	s.eventually(text+" in the server's copy", func() bool {
		portion, _ := os.ReadFile(server.Witness + ".share") // it may have none yet
		return strings.Contains(string(portion), text)
	})
}

// stallOnceCopied starts a move that waits, once it has copied the account, for a partner that gets nowhere.
func (s *scene) stallOnceCopied() {
	s.must(s.command(0, "SETACL INBOX "+pair.User(1)+" lr"))
	must.Get(s.directory.Update(s.ctx, pair.User(1), func(record *directory.Account) error {
		record.Move = &directory.Move{From: record.Pair, To: fleet.PairName(1), Phase: "stuck", Step: "for good"}
		return nil
	}))(s.t)
	s.start(s.account)
	s.eventually("the copy", func() bool {
		record, _ := s.portions[0].Account(s.account)
		return record.Move != nil && record.Move.Ready
	})
}

// Bug T10.
func TestARestoredDirectoryHasNoUnfinishedCopyServed(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	s.stallOnceCopied()
	if s.servesOutdated() {
		t.Error("the pair shows an INBOX that lacks the latest mail, and will give its UID to other mail")
	}
}

// freezeWithNoDriver leaves the account in a freeze that has had its pass, and the first pair stopped. It returns the second pair's home side, which has that freeze.
func (s *scene) freezeWithNoDriver() *pair.Server {
	s.abandon(1)
	s.must(s.fleet.Pairs[0].Stop())
	s.refreeze()
	home := s.fleet.Pairs[1].Servers()[mailbox.Home(s.account)]
	s.awaitInCopy(home, `"move":`)
	return home
}

// Bug T10. No driver reaches the new pair again after the freeze, so its copy is as it would be had the owner changed.
func TestARestoredDirectoryHasNoCopyOfAFailedFreezeServed(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"by the new pair", "by the operator"} {
		t.Run(end, func(t *testing.T) {
			s := newScene(t)
			home := s.freezeWithNoDriver()
			if end == "by the operator" {
				s.run("account", "move", "--assume", s.account, fleet.PairName(0))
			}
			s.eventually("the seal", func() bool {
				log, _ := os.ReadFile(home.LogFile) // it is read again
				return strings.Contains(string(log), "sealed the copy")
			})
			s.run("account", "move", "--assume", s.account, fleet.PairName(0))
			s.must(errors.Join(watch.AwaitSafe(s.ctx, home.Admin), s.fleet.Pairs[0].Start(s.ctx)))
			s.arrives(s.account, 0)
			if s.servesOutdated() {
				t.Error("the pair shows an INBOX that lacks the latest mail, and will give its UID to other mail")
			}
		})
	}
}

// Bug T10. The directory may have forgotten that the owner did change. The operator then names the new pair, which must serve.
func TestNoFreezeCountsAsFailedAfterARestore(t *testing.T) {
	t.Parallel()
	d, ctx := directorytest.Start(t), t.Context()
	side := directory.Side{IMAP: "h:1", LMTP: "h:2", Admin: "h:3"}
	for _, name := range []string{"p", "q"} {
		must.Succeed(t, d.AddPair(ctx, directory.Pair{Name: name, Sides: [2]directory.Side{side, side}}, false))
	}
	for name, end := range map[string]func(name string) error{
		"cancelled": func(name string) error { return move.Cancel(ctx, d.Client, name) },
		"left":      func(name string) error { return move.Assume(ctx, d.Client, name, "p") },
		"arrived":   func(name string) error { return move.Assume(ctx, d.Client, name, "q") },
	} {
		must.Get(d.Add(ctx, auth.Record{Account: auth.Account{Name: name}}, "p"))(t)
		for _, step := range []string{"live", "restored"} {
			frozen := must.Get(d.Update(ctx, name, func(a *directory.Account) error {
				a.Pair, a.Move = "p", &directory.Move{From: "p", To: "q", Phase: directory.Frozen, Step: step}
				return nil
			}))(t)
			if step == "restored" {
				restoreInPlace(t, d, frozen.Revision)
			}
			must.Succeed(t, end(name))
			if failed := must.Get(d.FreezeFailed(ctx, "q", frozen))(t); failed != (step == "live" && name != "arrived") {
				t.Errorf("a %s freeze, and the account has %s: failed is %v", step, name, failed)
			}
		}
	}
}

// killInFreeze kills all four servers in a freeze that has finished its copy. The old pair's link is slow, so that this comes in time.
func (s *scene) killInFreeze() (frozen directory.Account) {
	old, next := s.fleet.Pairs[0], s.fleet.Pairs[1]
	for {
		var freeze string
		old.Wire.SetDelay(100 * time.Millisecond)
		s.start(s.account)
		s.eventually("the old pair's seal, or the move's end", func() bool {
			record, _ := s.portions[0].Account(s.account)
			if record.In(directory.Frozen) {
				freeze = record.Move.Step
				return wrote(old.Servers()[mailbox.Home(s.account)], freeze)
			}
			return record.Pair != fleet.PairName(0)
		})
		for _, server := range []*pair.Server{old.A, old.B, next.A, next.B} {
			server.Kill()
		}
		old.Wire.SetDelay(0)
		if frozen = must.Get(s.directory.Account(s.ctx, s.account))(s.t); frozen.In(directory.Frozen) && frozen.Move.Step == freeze {
			return frozen
		}
		s.must(errors.Join(old.Start(s.ctx), next.Start(s.ctx)))
		s.arrives(s.account, 1)
		s.arrives(s.account, s.start(s.account))
	}
}

// Bug T10. The new pair is down from the freeze until the restore.
func TestARestoredDirectoryHasNoCopyServedWhoseFreezeFailedUnseen(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	s.killInFreeze()
	s.run("account", "move", "--assume", s.account, fleet.PairName(0))
	s.must(s.fleet.Pairs[0].Start(s.ctx))
	s.arrives(s.account, 0)
	if s.servesOutdated() {
		t.Error("the pair shows an INBOX that lacks the latest mail, and will give its UID to other mail")
	}
}

// Bug T10. A finished copy needs no --reopen, and no server of the old pair.
func TestAFinishedCopyIsServedOnceItsPairIsNamed(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"the driver", "the operator, after a restore", "the move, after a restore"} {
		t.Run(by, func(t *testing.T) {
			s := newScene(t)
			s.deliver(a)
			before := must.Get(readInbox(s, s.fleet.Pairs[0].A))(t)
			frozen := s.killInFreeze()
			if strings.HasSuffix(by, "after a restore") {
				s.must(errors.Join(s.fleet.SnapshotDirectory(), s.fleet.RestoreDirectory()))
			} else {
				must.Get(s.directory.Take(s.ctx, fleet.PairName(0), frozen.StepTo(directory.Freeing)))(t)
			}
			switch by {
			case "the driver": // and the old pair is gone for good
				s.must(errors.Join(move.Cancel(s.ctx, s.directory, s.account), move.Cancel(s.ctx, s.directory, s.account)))
			case "the operator, after a restore":
				s.run("account", "move", "--assume", s.account, fleet.PairName(1))
				s.run("pair", "excuse", fleet.PairName(0)) // which may have had a legal hold
			case "the move, after a restore":
				s.must(s.fleet.Pairs[0].Start(s.ctx))
			}
			s.must(s.fleet.Pairs[1].Start(s.ctx))
			for _, server := range s.fleet.Pairs[1].Servers() {
				var after inboxState
				s.eventually("the account on the new pair", func() bool {
					var err error
					after, err = readInbox(s, server)
					return err == nil
				})
				if after.UIDValidity != before.UIDValidity || after.Messages != before.Messages {
					t.Errorf("the old pair showed %+v, and side %v shows %+v", before.Folder, server.Side, after.Folder)
				}
			}
		})
	}
}

// Bug T7. The directory and the old pair are both from before the move, so nothing there knows of it.
func TestAPairNamesAnAccountThatARestoredDirectoryHasTakenFromIt(t *testing.T) {
	s := newScene(t)
	p := s.fleet.Pairs[1]
	named := func(account string) int {
		status, _ := s.fleet.Run(s.ctx, "", "status", "--config", p.A.ConfigFile) // a warning makes it fail
		return strings.Count(status, account+": its mail is on this pair")
	}
	removed := pair.User(1)
	s.arrives(removed, s.start(removed))
	s.run("account", "remove", removed)

	loseBothDisks := s.backUp(0)
	s.deliver(a)
	s.arrives(s.account, s.start(s.account))
	loseBothDisks()
	s.must(errors.Join(p.B.Stop(), s.fleet.Pairs[0].Start(s.ctx)))
	s.run("pair", "excuse", fleet.PairName(1)) // one side can't tell of its legal holds
	s.run("account", "move", "--assume", s.account, fleet.PairName(0))
	s.must(errors.Join(p.A.Stop(), p.Start(s.ctx)))
	s.eventually("the warning of both sides, for that account alone", func() bool { return named(s.account) == 2 })

	s.run("account", "move", "--assume", s.account, fleet.PairName(1))
	s.eventually("the end of the warning", func() bool { return named(s.account)+named(removed) == 0 })
}

// Bug T9. The snapshot is from when the move waited for a server, and the old pair's backup too.
func TestARestoredDirectoryDoesNotRepeatADiscard(t *testing.T) {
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
