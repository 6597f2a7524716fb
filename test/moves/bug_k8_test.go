package moves_test

// A directory that is restored from a snapshot names the old pair as the owner of an account that has moved since. That
// pair has marked the account as vacated, so it knows better. But it serves it: an empty INBOX under the same UIDVALIDITY, whose UIDs
// start from 1 again. A client deletes its whole cache, or finds another message under a UID that it has cached.

import (
	"errors"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

type k8Inbox struct {
	client.Folder
	bodies map[uint32]string
}

func k8Read(s *scene, server *pair.Server) (found k8Inbox, err error) {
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
	found = k8Inbox{selected.Folder(), map[uint32]string{}}
	for _, m := range fetched.Messages() {
		found.bodies[m.UID] = string(m.Body)
	}
	return found, err
}

func TestBugK8APairThatHasGivenAnAccountAwayGivesNoneOfItsUIDsToOtherMail(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	s := newScene(t)
	old := s.fleet.Pairs[0].A
	for range 3 {
		s.deliver(a)
	}
	before, err := k8Read(s, old)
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
	after, err := k8Read(s, old)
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
