package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

// One name passes from owner to owner while mail flows to it and to another, and sides are killed and cut off.
func TestAccountsChangeUnderLoadAndFaults(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, `peer.lease = "500ms"`)
	const owners = 8
	var sent, acknowledged atomic.Int64 // for first@x

	load, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	for _, s := range slices.Repeat([]*pair.Server{p.A, p.B}, 2) {
		senders.Go(func() {
			for load.Err() == nil {
				err := deliver(s.LMTP, "first@x", fmt.Sprint("n", sent.Add(1)))
				if reply, _ := err.(client.Reply); reply.Code >= 500 {
					t.Errorf("an account that was never removed got %v", err)
				} else if err == nil {
					acknowledged.Add(1)
				}
				_ = deliver(s.LMTP, "ann@x", fmt.Sprint("n", sent.Load()))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	subjects := func(s *pair.Server, user, password, search string) (n int) {
		c, _ := session(t, s, user, password)
		defer c.Close()
		for _, r := range must.Get(c.Do("SEARCH %s", search))(t).Untagged {
			if r.Kind == "SEARCH" {
				n += len(r.Fields)
			}
		}
		return n
	}

	random := rand.New(rand.NewPCG(21, 0))
	for owner := range owners {
		password := fmt.Sprint("p", owner)
		here := p.Servers()[random.IntN(2)]
		there := p.Servers()[here.Side.Other()]
		switch owner % 4 {
		case 1:
			there.Kill()
		case 2:
			p.Wire.Cut()
		case 3:
			here.Kill()
		}
		if owner > 0 {
			p.account(here, "", "remove ann@x")
		}
		if owner%4 == 0 {
			p.account(here, password, "add ann@x")
		} else {
			expect(t, here, "account add ann@x --members first@x", 1, "when the sides are linked")
			p.unasked(here, password, "add ann@x")
		}
		p.Wire.Heal()
		p.start(slices.DeleteFunc([]*pair.Server{p.A, p.B}, (*pair.Server).Running)...)

		must.Await(t, "both sides know the new owner", func() bool {
			return min(inbox(here.IMAP, "ann@x", password), inbox(there.IMAP, "ann@x", password)) >= 0
		})
		must.Succeed(t, deliver(there.LMTP, "ann@x", "private to "+password))
		for _, s := range p.Servers() {
			if own := subjects(s, "ann@x", password, "SUBJECT private"); own != 1 {
				t.Errorf("owner %d sees %d private messages on side %v, want 1", owner, own, s.Side)
			}
		}
	}
	stop()
	senders.Wait()
	p.account(p.A, "", "erase ann@x")
	awaitCalm(t, p.Pair)

	for _, s := range p.Servers() {
		if got := int64(inbox(s.IMAP, "first@x", "first")); got < acknowledged.Load() || got > sent.Load() {
			t.Errorf("side %v has %d messages, of %d acknowledged and %d sent", s.Side, got, acknowledged.Load(), sent.Load())
		}
		if own := subjects(s, "ann@x", fmt.Sprint("p", owners-1), "SUBJECT private"); own != 1 {
			t.Errorf("after the erasure the last owner has %d private messages on side %v", own, s.Side)
		}
	}
}
