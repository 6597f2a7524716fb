package moves_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug K8. A directory that is restored from a snapshot names the old pair as the owner of an account that has moved since. That
// pair has marked the account as vacated, so it knows better. But it serves it: an empty INBOX under the same UIDVALIDITY, whose UIDs
// start from 1 again. A client deletes its whole cache, or finds another message under a UID that it has cached.

type inboxState struct {
	client.Folder
	bodies map[uint32]string
}

func readInbox(s *scene, server *pair.Server) (found inboxState, err error) {
	c, err := client.DialIMAP(server.IMAP, patience)
	s.must(err)
	defer c.Close()
	if err := c.Login(s.account, pair.Password); err != nil {
		return found, err
	}
	selected, err := c.Do("EXAMINE INBOX")
	if err != nil {
		return found, err
	}
	fetched, err := c.Do("UID FETCH 1:* (BODY.PEEK[])")
	found = inboxState{selected.Folder(), map[uint32]string{}}
	for _, m := range fetched.Messages() {
		found.bodies[m.UID] = string(m.Body)
	}
	return found, err
}

// Bug K8.
func TestAPairThatHasGivenAnAccountAwayGivesNoneOfItsUIDsToOtherMail(t *testing.T) {
	s := newScene(t)
	old := s.fleet.Pairs[0].A
	for range 3 {
		s.deliver(a)
	}
	before, err := readInbox(s, old)
	s.must(err)
	s.arrives(s.account, s.start(s.account))

	// This is what a snapshot of etcd from before the move says.
	_, err = s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair, record.Move = fleet.PairName(0), nil
		return nil
	})
	s.must(err)
	time.Sleep(2 * time.Second) // for the servers to hear of it

	lmtp, err := client.DialLMTP(old.LMTP, patience)
	s.must(err)
	defer lmtp.Close()
	if reply, refused := errors.AsType[client.Reply](lmtp.Deliver(mail.Sender, s.account, s.NewMessage().Bytes)); refused && !reply.Temporary() {
		t.Errorf("a delivery got %v", reply)
	}
	after, err := readInbox(s, old)
	if err != nil || after.UIDValidity != before.UIDValidity {
		return // it refuses the account, or tells clients to forget their UIDs
	}
	if after.UIDNext < before.UIDNext {
		t.Errorf("under UIDVALIDITY %d, UIDNEXT went from %d to %d, and the messages from %d to %d", before.UIDValidity, before.UIDNext, after.UIDNext, before.Messages, after.Messages)
	}
	for uid, body := range after.bodies {
		if was, cached := before.bodies[uid]; cached && was != body {
			t.Errorf("under UIDVALIDITY %d, UID %d names another message now", before.UIDValidity, uid)
		}
	}
}

// Bug K8.
func TestAPairThatHasGivenAnAccountAwayExportsNoEmptyOne(t *testing.T) {
	s := newScene(t)
	old := s.fleet.Pairs[0].A
	s.deliver(a)
	s.arrives(s.account, s.start(s.account))
	_, err := s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair, record.Move = fleet.PairName(0), nil // as a snapshot from before the move says
		return nil
	})
	s.must(err)
	s.eventually("the old pair has heard of it", func() bool {
		_, err := s.fleet.Run(s.ctx, "", "quota", "--config", old.ConfigFile, s.account)
		return err == nil
	})
	for _, what := range []string{s.account, "--all"} {
		if out, err := s.fleet.Run(s.ctx, "", "export", "--config", old.ConfigFile, what, t.TempDir()); err == nil {
			t.Errorf("export %s exits with 0: %s", what, out)
		}
	}
}

// Bug L7. A move waits in `freeing`, as a side of the old pair is down. grow.md says that --cancel removes the other pair's copy, and that only a
// second one gives that up. But the first does, in silence. All the mail stays on the old pair, and `account erase` later says that it is erased.
func TestOneCancelLeavesNoCopyThatAnErasureMisses(t *testing.T) {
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
	cancel := s.fleet.Command(s.ctx, "account", "move", "--cancel", s.account)
	s.must(cancel.Start())
	time.Sleep(time.Second)
	s.must(heal())
	s.must(cancel.Wait())
	s.must(watch.AwaitSafe(s.ctx, s.fleet.Pairs[1-to].A.Admin))
	s.arrives(s.account, to)

	s.run("account", "remove", s.account)
	said := s.run("account", "erase", s.account)
	if left := s.holds(1 - to); strings.Contains(left, "Wrote") {
		t.Errorf("`account erase` says %q, and an export from the old pair %q", said, left)
	}
}
