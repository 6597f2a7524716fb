package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// examine returns the state of the first user's inbox.
func examine(s *pair.Server) (f client.Folder, err error) {
	c, err := client.DialIMAP(s.IMAP, patience)
	if err != nil {
		return f, err
	}
	defer c.Close()
	if err := c.Login(pair.User(0), pair.Password); err != nil {
		return f, err
	}
	result, err := c.Do("EXAMINE INBOX")
	if err != nil {
		return f, err
	}
	return result.Folder(), nil
}

func start(t *testing.T, servers ...*pair.Server) {
	t.Helper()
	for _, s := range servers {
		must.Succeed(t, errors.Join(s.Start(), s.WaitReady(t.Context())))
	}
}

func expectOutOfService(t *testing.T, s *pair.Server) {
	t.Helper()
	shown := make(chan error)
	go func() {
		_, err := examine(s)
		shown <- err
	}()
	if err := deliver(s.LMTP, pair.User(0), "stranded"); err == nil || !strings.Contains(err.Error(), "451") {
		t.Errorf("side %v answers a delivery with %v", s.Side, err)
	}
	if <-shown == nil {
		t.Errorf("side %v shows a mailbox", s.Side)
	}
}

func TestDisksThatAreNotMountedCostNothing(t *testing.T) {
	t.Parallel()
	for name, sides := range map[string]int{"both": 2, "one, with the peer away": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, pair.Options{Config: `peer.lease = "1s"`})
			must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "kept"))
			awaitCalm(t, p)
			before := must.Get(examine(p.A))(t)
			must.Succeed(t, p.Stop())
			servers, witnesses := p.Servers(), [2][]byte{}
			for i, s := range servers[:sides] {
				witnesses[i] = must.Get(os.ReadFile(s.Witness))(t)
				must.Succeed(t, errors.Join(s.Snapshot("real"), s.Wipe()))
				start(t, s)
			}
			if sides == 2 {
				awaitStatus(t, p.A, "the sides have met", func(p status.Pair) bool { return strings.Contains(p.Sides[0].Trouble, "both data folders are empty") })
			}
			expectOutOfService(t, servers[sides-1])
			expect(t, p.A, "status", 2, "^CRITICAL: side a .* data folder is empty .* mount its disk")
			must.Succeed(t, p.Stop())
			for i, s := range servers[:sides] {
				if !bytes.Equal(witnesses[i], must.Get(os.ReadFile(s.Witness))(t)) {
					t.Errorf("side %v's witness has changed", s.Side)
				}
				must.Succeed(t, s.Restore("real"))
			}
			start(t, p.A)
			if after, err := examine(p.A); err != nil || after.Messages != 1 || after.UIDNext != before.UIDNext || after.UIDValidity != before.UIDValidity {
				t.Errorf("the inbox was %+v, and is %+v (%v)", before, after, err)
			}
		})
	}
}

func TestResumeGivesUpBothDisks(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	before := must.Get(examine(p.A))(t)
	must.Succeed(t, errors.Join(p.Stop(), p.A.Wipe(), p.B.Wipe(), p.Start(t.Context())))
	expect(t, p.B, "resume --yes", 0, "Side b is serving")
	awaitCalm(t, p)
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "new"))
	if after := must.Get(examine(p.B))(t); after.Messages != 1 || after.UIDValidity <= before.UIDValidity {
		t.Errorf("the inbox was %+v, and is %+v", before, after)
	}
}

func TestAReplacedMachineOnlyHandsOverItsMail(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: `peer.lease = "1s"`})
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "on both"))
	awaitCalm(t, p)
	p.Wire.Cut()
	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "only on the old machine"+strings.Repeat("\r\n and long", 60_000)))
	p.B.Kill()
	old := pairtest.CloneB(t, p, `peer.lease = "1s"`)
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
	p.Wire.Heal()
	start(t, p.B)
	awaitCalm(t, p)
	before := must.Get(examine(p.B))(t)

	// Its peer is linked to the successor all the while.
	start(t, old)
	awaitStatus(t, old, "it has handed over", func(p status.Pair) bool { return p.Sides[1].HandedOver && p.Sides[1].Backlog.Changes == 0 })
	expect(t, old, "status", 2, "^CRITICAL: this machine was replaced as side b.* switch it off")
	expect(t, old, "resume --yes", 1, "twinbox reinstate")
	expectOutOfService(t, old)
	awaitCalm(t, p)
	if after := must.Get(examine(p.B))(t); after.Messages != 2 || after.UIDNext > before.UIDNext+4096 {
		t.Errorf("the successor's inbox was %+v, and is %+v", before, after)
	}

	// It remembers without being told again, and leaves the link to the successor even when that is away.
	must.Succeed(t, errors.Join(old.Stop(), p.Stop()))
	start(t, old)
	expect(t, old, "status", 2, "^CRITICAL: this machine was replaced")
	start(t, p.A)
	expectOutOfService(t, old)

	expect(t, p.A, "reinstate", 1, "has not been replaced")
	expect(t, old, "reinstate", 0, "is side b again")
	awaitCalm(t, p)
	if got := inbox(old.IMAP, pair.User(0), pair.Password); got != 2 {
		t.Errorf("back in service, it has %d messages", got)
	}
	start(t, p.B)
	awaitStatus(t, p.B, "the successor is the replaced one", func(p status.Pair) bool { return p.Sides[1].Replaced })
}

// Bug O1. The successor is down, so only side a's disk takes the mail, and that is then lost.
func TestAReplacedMachineIsNeededUntilBothDisksHaveItsMail(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: quickLease})
	awaitCalm(t, p)
	pairtest.Part(t, p)
	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), noise(1<<20)))
	p.B.Kill()
	old := pairtest.CloneB(t, p, quickLease)
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
	p.Wire.Heal()
	start(t, p.B)
	awaitCalm(t, p)
	must.Succeed(t, p.B.Stop())

	start(t, old)
	awaitStatus(t, old, "side a has taken the mail", func(p status.Pair) bool { return p.Sides[1].Replaced && p.Sides[1].Backlog.Changes == 0 })
	expect(t, old, "status", 2, "^CRITICAL: this machine was replaced as side b.* leave it running")

	p.A.Kill()
	must.Succeed(t, p.A.Wipe())
	start(t, p.B)
	start(t, p.A)
	awaitStatus(t, old, "it may be switched off", func(p status.Pair) bool { return strings.Contains(p.Headline(), "switch it off") })
	old.Kill()
	p.A.Kill()
	must.Await(t, "the successor alone can show the mail", func() bool { return inbox(p.B.IMAP, pair.User(0), pair.Password) == 1 })
}

// Bug O1. Each of these accounts always has a change on its way, and a round trip for each would take too long.
func TestAReplacedMachineIsLetGoByABusyPair(t *testing.T) {
	t.Parallel()
	const users = 100
	p := pairtest.Start(t, pair.Options{Users: users})
	awaitCalm(t, p)
	p.B.Kill()
	old := pairtest.CloneB(t, p, "")
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
	start(t, p.B)
	awaitCalm(t, p)
	p.Wire.SetDelay(200 * time.Millisecond)

	ctx, stop := context.WithCancel(t.Context())
	var senders, begun sync.WaitGroup
	defer senders.Wait()
	defer stop()
	for sender := range 2 * users {
		begun.Add(1)
		senders.Go(func() {
			for i, pause := 0, time.Duration(sender)*2*time.Millisecond; sleep.For(ctx, pause); i, pause = i+1, time.Millisecond {
				if _ = deliver(p.A.LMTP, pair.User(sender%users), fmt.Sprint(sender, " ", i)); i == 0 {
					begun.Done()
				}
			}
		})
	}
	begun.Wait()
	start(t, old)
	awaitStatus(t, old, "it may be switched off", func(p status.Pair) bool { return p.Sides[1].HandedOver })
}

// Bug H2. An empty folder has nothing to hand over, but the disk that belongs there has.
func TestAReplacedMachineWithoutItsDiskIsStillNeeded(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: quickLease})
	awaitCalm(t, p)
	pairtest.Part(t, p)
	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "only on the old disk"))
	p.B.Kill()
	old := pairtest.CloneB(t, p, quickLease)
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness), old.Snapshot("disk"), old.Wipe()))
	p.Wire.Heal()
	start(t, p.B)
	awaitCalm(t, p)

	start(t, old)
	awaitStatus(t, old, "it says what to do", func(p status.Pair) bool {
		return p.Sides[1].Replaced && !strings.Contains(p.Headline(), "leave it running")
	})
	expect(t, old, "status", 2, "^CRITICAL: this machine was replaced as side b.* keep its disk.* mount")

	old.Kill()
	must.Succeed(t, old.Restore("disk"))
	start(t, old)
	awaitStatus(t, old, "it may be switched off", func(p status.Pair) bool { return strings.Contains(p.Headline(), "switch it off") })
	must.Await(t, "the successor shows the mail", func() bool { return inbox(p.B.IMAP, pair.User(0), pair.Password) == 1 })
}

func TestMailKeepsItsUIDsOnceThePeerIsDeclaredGone(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	expect(t, p.A, "declare-gone --yes", 1, "the peer is there")
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe(), os.Remove(p.B.Witness)))
	awaitStatus(t, p.A, "the sides are apart", func(p status.Pair) bool { return !p.Sides[0].Linked })
	expect(t, p.A, "declare-gone", 1, "nothing was changed")
	expect(t, p.A, "declare-gone --yes", 0, "has noted that")
	must.Succeed(t, p.A.Stop())
	start(t, p.A)
	expect(t, p.A, "status", 1, "its peer's machine is gone")
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "during the repair"))
	numbers := func(s *pair.Server) (validity uint32, uids []uint32) {
		c, validity := session(t, s, pair.User(0), pair.Password)
		for _, m := range must.Get(c.Do("UID FETCH 1:* UID"))(t).Messages() {
			uids = append(uids, m.UID)
		}
		return validity, uids
	}
	validity, before := numbers(p.A)
	start(t, p.B)
	awaitCalm(t, p)
	validityAfter, after := numbers(p.B)
	if len(after) != 2 || validityAfter != validity || !slices.Equal(before, after) {
		t.Errorf("the inbox had UIDs %v under %d, and has %v under %d", before, validity, after, validityAfter)
	}
}
