package moves_test

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug K8.
func TestAnAccountThatWasGivenAwayIsNamedAndRefusedUntilItIsReopened(t *testing.T) {
	s := newScene(t)
	old := s.fleet.Pairs[0]
	s.deliver(a)
	before, err := readInbox(s, old.A)
	s.must(err)
	s.arrives(s.account, s.start(s.account))
	s.must(errors.Join(old.B.Stop(), old.B.Start(), old.B.WaitReady(s.ctx))) // so that it must find the account on its disk
	s.run("account", "move", "--assume", s.account, fleet.PairName(0))

	deliver := func(to *pair.Server) error {
		lmtp, err := client.DialLMTP(to.LMTP, patience)
		s.must(err)
		defer lmtp.Close()
		return lmtp.Deliver(mail.Sender, s.account, s.NewMessage().Bytes)
	}
	s.eventually("the warning of both sides", func() bool {
		status, _ := exec.Command(pairtest.Program(t), "status", "--config", old.A.ConfigFile).CombinedOutput()
		return strings.Contains(string(status), "side a: "+s.account+": this pair has given it away") &&
			strings.Contains(string(status), "side b: "+s.account+": this pair has given it away")
	})
	for _, server := range old.Servers() {
		if reply, refused := errors.AsType[client.Reply](deliver(server)); !refused || !reply.Temporary() {
			t.Errorf("a delivery got %v", reply)
		}
		if _, err := readInbox(s, server); err == nil {
			t.Error("the empty account is shown")
		}
	}

	s.run("account", "move", "--reopen", s.account, fleet.PairName(0))
	for _, server := range old.Servers() {
		s.must(deliver(server))
		if after, err := readInbox(s, server); err != nil || after.UIDValidity <= before.UIDValidity {
			t.Errorf("UIDVALIDITY was %d, and is %d (%v)", before.UIDValidity, after.UIDValidity, err)
		}
	}

	// The other pair's mail is still there, even if a move that knows nothing of it is cancelled.
	_, err = s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Move = &directory.Move{From: record.Pair, To: fleet.PairName(1), Phase: directory.Preparing, Step: "new"}
		return nil
	})
	s.must(err)
	s.eventually("the refusal", func() bool {
		record, _ := s.portions[0].Account(s.account)
		return record.Move != nil && strings.Contains(record.Move.Trouble, "still holds")
	})
	s.run("account", "move", "--cancel", s.account)
	if held := s.holds(1); !strings.Contains(held, "Wrote") {
		t.Errorf("the pair that had the account says %q", held)
	}
}
