package catchup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/replica"
)

var (
	firstTale = flag.Int("first-tale", 0, "the seed of the first random story about a stream of bodies")
	tales     = flag.Int("tales", 8, "how many of those to tell")
)

var taleAccounts = []string{"ann", "bob", "cy", "team"}

// tale is a random story of what clients do, and what breaks, while a backlog's bodies cross.
type tale struct {
	*rig.Rig
	*rand.Rand
	sent int
}

func (s *tale) account() string { return taleAccounts[s.IntN(len(taleAccounts))] }

func (s *tale) deliver(side int) {
	s.sent++
	_ = s.Send(side, s.account(), fmt.Sprint("letter ", s.sent), streamedSize) // it may be deferred
}

// act runs a command that fetches no body for the client, and that may be refused.
func (s *tale) act(side int) {
	status := s.Sides[side].Status()
	if !status.Ready || !status.Linked && (status.Rebuilding || status.Backlog.Refilling > 0) {
		return
	}
	commands := []string{"COPY %d Trash", "MOVE %d Junk", "MOVE %d " + rig.Teams + "Junk", "COPY %d " + rig.Teams + "Junk", `STORE %d +FLAGS (\Deleted)`, "FETCH %d BODY[]<0.1>"}
	account, command := s.account(), fmt.Sprintf(commands[s.IntN(len(commands))], 1+s.IntN(4))
	c := rig.Dial(s.Rig, side)
	defer c.Close()
	s.T.Logf("%s side %d, %s: %s", time.Now().Format("04:05.000"), side, account, command)
	for _, line := range []string{"LOGIN " + account + " secret", "SELECT INBOX", command, "EXPUNGE"} {
		c.Ask(line)
	}
}

func (s *tale) bustle(deliveries, commands int) {
	for range deliveries {
		s.deliver(s.IntN(2))
	}
	for range commands {
		s.act(s.IntN(2))
	}
}

// strike leaves the sides apart.
func (s *tale) strike(loser int, backup **vfs.MemFS) {
	side, fault := s.IntN(2), s.IntN(8)
	s.T.Logf("%s fault %d, side %d or %d", time.Now().Format("04:05.000"), fault, side, loser)
	s.Wire.Cut()
	switch fault {
	case 0, 1:
		s.Restart(side, s.Image(side, 30))
	case 2:
		s.Restart(loser, vfs.NewCrashableMem())
		*backup = nil
	case 3:
		rig.RecoverSide(s.Rig, loser)
	case 4:
		if *backup != nil {
			s.Restore(loser, *backup)
			s.Start(loser)
			*backup = nil
		}
	}
	s.Part()
}

// setAside has bugs strike in some steps. "Caught up" leaves out their accounts, so it waits until status counts nothing of those.
func (s *tale) setAside() {
	for range 1 + s.IntN(5) {
		time.Sleep(time.Duration(s.IntN(30+s.IntN(2)*2000)) * time.Millisecond)
		_ = s.Sides[s.IntN(2)].Change(s.T.Context(), s.account(), func(replica.Editor) error { panic("a bug") })
	}
	s.Await("those accounts", func() bool {
		return !slices.ContainsFunc(s.Sides[:], func(side *rig.Server) bool {
			status := side.Status()
			return len(status.Aside) > 0 || status.Backlog.Messages > 0
		})
	})
}

// checkEach passes check the records of each account on each side, and its messages, posts and handoffs.
func (s *tale) checkEach(check func(side int, account string, head ledger.Head, messages []*ledger.Message)) {
	for side := range s.Sides {
		for _, account := range taleAccounts {
			var head ledger.Head
			var messages []*ledger.Message
			s.Must(s.Sides[side].Peek(account, func(l *ledger.Ledger) {
				head, messages = l.Head, l.MessagesWhere(func(m *ledger.Message) bool { return !m.Gone && !m.Lost() })
			}))
			check(side, account, head, messages)
		}
	}
}

func (s *tale) canRead(side int, m *ledger.Message) bool {
	opened, err := s.Sides[side].Read(s.T.Context(), m.Content)
	return err == nil && opened.Close() == nil
}

// checkBodies is for sides that are apart. A body that neither has went with a lost disk.
func (s *tale) checkBodies(side int, account string, _ ledger.Head, messages []*ledger.Message) {
	for _, m := range messages {
		if !s.canRead(side, m) && s.canRead(1-side, m) {
			s.T.Errorf("the pair was safe, and side %d lacks a body of %s", side, account)
		}
	}
}

func (s *tale) checkAtRest(side int, account string, head ledger.Head, messages []*ledger.Message) {
	unsafe := slices.ContainsFunc(messages, func(m *ledger.Message) bool { return m.Origin > head.Safe })
	if unsafe || head.Refilling || head.Handoffs > 0 {
		s.T.Errorf("side %d has settled, and %s is still waiting: %+v", side, account, head)
	}
}

func (s *tale) tell() {
	s.Pair()
	rig.RunCommands(s.Rig, a, "team", "SETACL Junk ann lrswite", "SETACL Junk bob lrswite", "SETACL Junk cy lrswite").Close()
	s.bustle(8, 0)
	s.Settle()
	s.Part()
	s.Wire.Limit(streamRate)
	var backup *vfs.MemFS
	loser := s.IntN(2)
	for range 1 + s.IntN(4) {
		s.bustle(s.IntN(80), s.IntN(10))
		s.Rejoin()
		time.Sleep(time.Duration(s.IntN(1500)) * time.Millisecond)
		s.bustle(s.IntN(4), s.IntN(8))
		if backup == nil {
			backup = s.Image(loser, 0)
		}
		time.Sleep(time.Duration(s.IntN(3000)) * time.Millisecond)
		s.strike(loser, &backup)
	}
	s.bustle(s.IntN(4), s.IntN(16))
	s.Rejoin()
	if s.IntN(3) == 0 {
		s.setAside()
	}
	cutOnceSafe(s.Rig)
	s.checkEach(s.checkBodies)
	s.RejoinAtFullSpeed()
	s.Settle()
	time.Sleep(10 * time.Second)
	s.checkEach(s.checkAtRest)
}

func TestSafeMeansOnBothDisksWhateverClientsDoInMidStream(t *testing.T) {
	t.Parallel()
	for seed := *firstTale; seed < *firstTale+*tales; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) { (&tale{Rig: r, Rand: rand.New(rand.NewPCG(uint64(seed), 0))}).tell() })
		})
	}
}
