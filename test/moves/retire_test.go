package moves_test

import (
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bugs L5 and FL3.
func TestMailThatALateDiskBringsToAnEmptiedPairIsNotGivenUp(t *testing.T) {
	s, expect := keepingDeleted(t)
	p, old, late := s.fleet.Pairs[0], fleet.PairName(0), s.NewMessage().Bytes
	start := func() { s.must(errors.Join(p.B.Start(), p.B.WaitReady(s.ctx), watch.AwaitSafe(s.ctx, p.A.Admin))) }
	s.must(watch.AwaitSafe(s.ctx, p.A.Admin))
	pairtest.Part(t, p)
	lmtp := must.Get(client.DialLMTP(p.B.LMTP, patience))(t)
	s.must(lmtp.Deliver(mail.Sender, s.account, late))
	lmtp.Close()
	p.B.Kill()
	s.must(errors.Join(p.B.Snapshot("first"), p.B.Wipe(), p.B.WipeStandIn()))
	p.Wire.Heal()
	start()
	s.acknowledgeLoss(p.B)
	for _, account := range s.Accounts {
		s.arrives(account, s.start(account))
	}
	p.B.Kill()
	s.must(p.B.Restore("first"))
	start()
	s.eventually("the late mail", func() bool { return s.exports(0, late) })
	if out, err := s.fleet.Run(s.ctx, "", "pair", "remove", old); err == nil || !strings.Contains(out, "still has mail of "+s.account) {
		t.Fatalf("removing the pair: %v\n%s", err, out)
	}

	expect("is under a legal hold", "account", "set", "--legal-hold")
	s.must(move.Start(s.ctx, s.directory, s.account, old, true))
	s.eventually("the refusal of --discard", func() bool {
		record := must.Get(s.directory.Account(s.ctx, s.account))(t)
		return record.Move == nil || strings.Contains(record.Move.Trouble, "legal hold")
	})
	if !s.exports(0, late) {
		t.Fatal("--discard has dropped mail under a legal hold")
	}
	s.run("account", "set", "--release-legal-hold", "--pair", old, "--config", p.A.ConfigFile, s.account)
	s.arrives(s.account, 0)
	expect("legal hold", "quota")
}
