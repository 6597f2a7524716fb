package moves_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// exports reports whether an export from a pair has a message.
func (s *scene) exports(i int, message []byte) (found bool) {
	dir := s.t.TempDir()
	_, _ = s.fleet.Run(s.ctx, "", "export", "--config", s.fleet.Pairs[i].A.ConfigFile, "--pair", fleet.PairName(i), s.account, dir) // it may have no such account
	files, err := filepath.Glob(filepath.Join(dir, "[cn]??", "*"))
	s.must(err)
	for _, file := range files {
		text, err := os.ReadFile(file)
		s.must(err)
		found = found || bytes.Contains(text, message)
	}
	return found
}

// acknowledgeLoss gives up what a side's lost disk alone had. No account leaves the pair before that.
func (s *scene) acknowledgeLoss(side *pair.Server) {
	s.eventually("the loss to be acknowledged", func() bool {
		_, err := s.fleet.Run(s.ctx, "", "loss", "acknowledge", "--yes", "--config", side.ConfigFile)
		return err == nil
	})
}

// Bug L5.
func TestADiskThatTurnsUpInAMovesLastPhasesLosesNothing(t *testing.T) {
	t.Parallel()
	for _, phase := range []directory.Phase{directory.Frozen, directory.Freeing} {
		t.Run(string(phase), func(t *testing.T) {
			s := newScene(t)
			p, late := s.fleet.Pairs[0], s.NewMessage().Bytes
			start := func() { s.must(errors.Join(p.B.Start(), p.B.WaitReady(s.ctx), watch.AwaitSafe(s.ctx, p.A.Admin))) }
			s.must(watch.AwaitSafe(s.ctx, p.A.Admin))
			pairtest.Part(t, p)
			lmtp, err := client.DialLMTP(p.B.LMTP, patience)
			s.must(err)
			s.must(lmtp.Deliver(mail.Sender, s.account, late))
			lmtp.Close()
			p.B.Kill()
			s.must(errors.Join(p.B.Snapshot("first"), p.B.Wipe(), p.B.WipeStandIn()))
			p.Wire.Heal()
			start()
			s.acknowledgeLoss(p.B)

			putBack, _ := s.catch(phase, func(int, int) chaos.Repair {
				p.B.Kill()
				return func() error { return p.B.Restore("first") }
			})
			s.must(putBack())
			start()
			s.eventually("the move's end, or its refusal", func() bool {
				record, err := s.directory.Account(s.ctx, s.account)
				return err == nil && (record.Move == nil || strings.Contains(record.Move.Trouble, "turned up late") || strings.Contains(record.Move.Trouble, "the only copy"))
			})
			if !s.exports(0, late) && !s.exports(1, late) {
				t.Error("the late disk's mail is on neither pair")
			}
		})
	}
}

// Bug A2.
func TestAMoveBackSaysThatALateDiskHoldsItUp(t *testing.T) {
	s := newScene(t)
	p, late := s.fleet.Pairs[0], s.NewMessage().Bytes
	start := func() { s.must(errors.Join(p.B.Start(), p.B.WaitReady(s.ctx), watch.AwaitSafe(s.ctx, p.A.Admin))) }
	s.must(watch.AwaitSafe(s.ctx, p.A.Admin))
	pairtest.Part(t, p)
	lmtp, err := client.DialLMTP(p.B.LMTP, patience)
	s.must(err)
	s.must(lmtp.Deliver(mail.Sender, s.account, late))
	lmtp.Close()
	p.B.Kill()
	s.must(errors.Join(p.B.Snapshot("first"), p.B.Wipe(), p.B.WipeStandIn()))
	p.Wire.Heal()
	start()
	s.acknowledgeLoss(p.B)
	s.arrives(s.account, s.start(s.account))
	p.B.Kill()
	s.must(p.B.Restore("first"))
	start()
	s.eventually("the late mail", func() bool { return s.exports(0, late) })

	// This is where a move back gets to if that mail comes after its first phase.
	_, err = s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Move = &directory.Move{From: record.Pair, To: fleet.PairName(0), Phase: directory.Preparing, Step: "again", Restarted: true}
		return nil
	})
	s.must(err)
	var why string
	s.eventually("the refusal", func() bool {
		if record, _ := s.portions[1].Account(s.account); record.Move != nil {
			why = record.Move.Trouble
		}
		return strings.Contains(why, "the only copy")
	})
	if !strings.Contains(why, "turned up late") || !strings.Contains(why, "--discard") {
		t.Errorf("the move says %q", why)
	}
	s.eventually("an export of the late mail", func() bool { return s.exports(0, late) })
	s.run("account", "move", "--discard", s.account, fleet.PairName(0))
	s.arrives(s.account, 0)
}
