package scenario

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/sites"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// statusSays waits until side a's gives a reason for being apart.
func statusSays(reason string) func(context.Context, *stage) error {
	return func(ctx context.Context, s *stage) error {
		for !strings.Contains(s.whyApart(a), reason) && sleep.For(ctx, watch.Every) {
		}
		return ctx.Err()
	}
}

// mailCrosses waits until mail from a second into the fault is on both disks.
func mailCrosses(ctx context.Context, s *stage) error {
	s.sleep(time.Second)
	return watch.AwaitSafe(ctx, s.admin[a])
}

// mailIsCopied waits for a copy-only link, and then until side a shows a message that b takes.
func mailIsCopied(ctx context.Context, s *stage) error {
	if err := statusSays("mail is copied")(ctx, s); err != nil {
		return err
	}
	m := s.NewMessage()
	s.try(s.Deliver(b, s.Accounts[0], chaos.Inbox, m))
	for sleep.For(ctx, watch.Every) {
		view, err := s.Look(a, s.Accounts[0], chaos.Inbox)
		if err != nil || chaos.EntryOf(view, m).UID != 0 {
			return err
		}
	}
	return ctx.Err()
}

func needSites(t *testing.T, line sites.Line) {
	t.Helper()
	pairtest.Need(t, "nft", "nftables")
	trial, err := sites.New(line)
	if err != nil {
		t.Skip(err)
	}
	trial.Close()
}

// Bugs R15, R16 and R17. Each fault lasts until the servers have done what it calls for. Every answer is checked, but no time.
func TestBadNetworks(t *testing.T) {
	line := sites.Line{RoundTrip: 20 * time.Millisecond, Mbit: 200, Queue: 50 * time.Millisecond}
	needSites(t, line)
	for _, c := range []network{
		{Fault: "mtu", Rate: 5, Towards: "both", MTU: 1420, until: statusSays("MTU")},
		{Fault: "path", Rate: 5, Towards: "both", Paths: 4, until: mailCrosses},
		{Fault: "loss", Rate: 2, Towards: "a", Percent: 25, until: mailIsCopied},
		{Fault: "flap", Rate: 2, Towards: "both", Down: 1500 * time.Millisecond, Up: 2 * time.Second, until: mailIsCopied},
	} {
		t.Run(c.Fault, func(t *testing.T) {
			t.Parallel()
			c.Line = line
			o := Options{Dir: t.TempDir(), Seed: 1, Patience: time.Minute, Server: pairtest.Program(t)}
			must.Succeed(t, run(t.Context(), "network", &c, o, console{nil, t.Output(), t.Output()}))
		})
	}
}

// Bug V21. The line loses only what overflows its queue, which holds one large packet.
func TestAFullLineWithAShortQueueIsNotTakenForABadOne(t *testing.T) {
	t.Parallel()
	line := sites.Line{RoundTrip: 20 * time.Millisecond, Mbit: 1, Queue: 10 * time.Millisecond}
	needSites(t, line)
	const messages, size = 30, 40 << 10 // ten seconds' worth, each way
	p := pairtest.New(t, pair.Options{Line: &line, Users: messages})
	pairtest.Link(t, p)
	for i := range messages {
		for _, s := range p.Servers() {
			noise := make([]byte, size)
			rand.Read(noise)
			mta := must.Get(client.DialLMTP(s.LMTP, time.Minute))(t)
			must.Succeed(t, mta.Deliver("sender@example.org", pair.User(i), []byte("Subject: noise\r\n\r\n"+hex.Dump(noise)+"\r\n")))
			must.Succeed(t, mta.Close())
			if strings.Contains(s.Log(), protocol.ErrBadNetwork.Error()) {
				t.Fatalf("side %v took the full line for a bad one", s.Side)
			}
		}
	}
}
