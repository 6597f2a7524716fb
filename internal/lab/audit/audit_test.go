package audit

import (
	"context"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestACheckPassesASoundPairAndFindsEachKindOfHarm(t *testing.T) {
	p := pairtest.Start(t, pair.Options{Users: 2})
	b, route, sides := new(Book), Direct{p.A.LMTP, p.A.IMAP}, [2]string{p.A.IMAP, p.B.IMAP}
	b.Begin("p", []string{pair.User(0), pair.User(1)}, 1, 2000)
	must.Succeed(t, b.Fill(t.Context(), route, 100_000))
	var r Record
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	clients.Go(func() { b.Load(ctx, route, Traffic{Rate: 50, Sessions: 3, Pause: 5 * time.Millisecond}, &r) })
	defer stop()
	must.Await(t, "changes", func() bool { return r.Changes() > 30 })
	stop()
	clients.Wait()
	check := func() Verdict {
		must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
		return must.Get(b.Check(sides, true))(t)
	}
	if v := check(); v.Err() != nil || v.Changes == 0 || v.Messages == 0 {
		t.Fatalf("a sound pair gets %+v", v)
	}

	a := &b.Accounts[0]
	post := func(to *Account, message []byte) {
		c := must.Get(client.DialLMTP(p.A.LMTP, time.Minute))(t)
		defer c.Close()
		must.Succeed(t, c.Deliver(mail.Sender, to.Name, message))
	}
	never, _ := b.compose(a)
	b.note(a, never, delivered)
	for _, f := range []fate{flagged, expunged} {
		index, message := b.compose(a)
		post(a, message)
		b.note(a, index, f)
	}
	_, twice := b.compose(a)
	post(a, twice)
	post(a, append([]byte("Received: again\r\n"), twice...))
	if v := check(); v.Lost != 6 || v.Doubled != 2 || v.Wrong != 0 || v.Forks != 0 {
		t.Errorf("three lost changes and a double, on two sides, get %+v", v)
	}

	for n := range a.Shown {
		a.Shown[n] = never
	}
	if v := check(); v.Wrong == 0 {
		t.Errorf("other messages under old UIDs get %+v", v)
	}

	p.Wire.Cut()
	_, apart := b.compose(a)
	post(a, apart)
	must.Await(t, "a fork to be found", func() bool {
		v, err := b.Check(sides, false)
		return err == nil && v.Forks == 1
	})
}
