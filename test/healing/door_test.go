package healing_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// An idler only listens, as a phone does, and connects again when its connection ends.
type idler struct {
	user        string
	left, began atomic.Pointer[time.Time] // when it was last cut off in IDLE, and last began that
	messages    atomic.Uint32
}

func (i *idler) run(ctx context.Context, door string) {
	for sleep.For(ctx, 100*time.Millisecond) {
		if c, err := client.DialIMAPS(door, patience, &tls.Config{InsecureSkipVerify: true}); err == nil {
			i.listen(ctx, c)
		}
	}
}

func (i *idler) listen(ctx context.Context, c *client.IMAP) {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if c.Login(i.user, pair.Password) != nil {
		return
	}
	for {
		inbox, err := c.Do("EXAMINE INBOX")
		if err != nil {
			return
		}
		news, err := c.Idle()
		if err != nil {
			return
		}
		i.messages.Store(uint32(inbox.Folder().Messages))
		i.began.Store(new(time.Now()))
		if len(news.Untagged) == 0 {
			_, _, err = c.Next(time.Hour)
		}
		if err == nil {
			_, err = c.Done()
		}
		if err != nil {
			i.left.Store(new(time.Now()))
			return
		}
	}
}

// A machine that loses power closes no connection. Behind nginx, its idle clients heard nothing for minutes.
func TestHealingBringsIdleClientsBackThroughARouter(t *testing.T) {
	s := begin(t, 5)
	idlers := make([]idler, 20)
	var accounts strings.Builder
	for i := range idlers {
		idlers[i].user = fmt.Sprintf("idler%d@example.test", i)
		fmt.Fprintf(&accounts, "%s:{PLAIN}%s\n", idlers[i].user, pair.Password)
	}
	must.Get(s.Run(t.Context(), accounts.String(), "account", "import", "-"))(t)
	door := s.Net.Services + ":1143"
	cert, key := pairtest.Certificate(t)
	router := must.Get(front.StartRouter(s.limited(), s.Command(context.Background(), "route", "--imaps", door, "--cert", cert, "--key", key, "--drain", "0s")))(t)
	defer func() { t.Log(router.Close()) }()
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for i := range idlers {
		clients.Go(func() { idlers[i].run(ctx, door) })
	}
	var sent uint32
	allHear := func() {
		t.Helper()
		sent++
		for i := range idlers {
			must.Eventually(t, func() error {
				sides, err := router.LMTP(idlers[i].user)
				if err != nil {
					return err
				}
				mta, err := client.DialLMTP(sides[0], patience)
				if err != nil {
					return err
				}
				defer mta.Close()
				return mta.Deliver("ann@example.org", idlers[i].user, fmt.Appendf(nil, "Subject: news %d\r\n\r\n", sent))
			})
		}
		for i := range idlers {
			must.Await(t, idlers[i].user+" to hear of its mail", func() bool { return idlers[i].messages.Load() >= sent })
		}
	}
	allHear()

	cut := time.Now()
	must.Succeed(t, s.a.Destroy())
	var ended, back time.Duration
	for i := range idlers {
		if c := &idlers[i]; mailbox.Home(c.user) == mailbox.A {
			must.Await(t, c.user+" to be back", func() bool {
				return c.left.Load() != nil && c.left.Load().After(cut) && c.began.Load().After(*c.left.Load())
			})
			ended, back = max(ended, c.left.Load().Sub(cut)), max(back, c.began.Load().Sub(cut))
		}
	}
	if t.Logf("the last session ended after %v, and the last client was back after %v", ended, back); ended == 0 || ended > 5*time.Second || back > 10*time.Second {
		t.Error("that is too late")
	}
	allHear()

	// They are all at b now, and must follow it to a new host too.
	s.await(hosts.AllSafe(s.a.Name))
	s.do("host", "drain", s.b.Name)
	s.await(hosts.AllSafe(s.a.Name, s.b.Name))
	allHear()
	s.end()
}
