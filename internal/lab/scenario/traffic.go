package scenario

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// postfixConnections is how many deliveries Postfix makes to one server at once, by default.
	postfixConnections = 20
	fillConnections    = 64
	firstScreen        = 10 // headers
)

// traffic is clients at work, until it is stopped. Nothing is deleted, moved or tried again,
// so an inbox must show as many messages as were acknowledged. The record has any errors.
type traffic struct {
	*stage
	running context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// opened has the time of each whole open, from when it was due.
	opened load.Latencies
}

func (s *stage) startTraffic() *traffic {
	t := &traffic{stage: s}
	t.running, t.cancel = context.WithCancel(s.ctx)
	return t
}

// end waits for the requests that are under way.
func (t *traffic) end() {
	t.cancel()
	t.workers.Wait()
}

// repeat calls do again and again, at most once in a period.
func (t *traffic) repeat(period time.Duration, do func()) {
	t.workers.Go(func() {
		for wait := mathrand.N(period); sleep.For(t.running, wait); {
			began := time.Now()
			do()
			wait = max(0, period-time.Since(began))
		}
	})
}

// deliver offers a side so many messages a second, over as many connections as Postfix would use.
func (t *traffic) deliver(side history.Side, accounts []string, rate float64) {
	for range postfixConnections {
		t.repeat(time.Duration(postfixConnections/rate*float64(time.Second)), func() {
			_ = t.Deliver(side, pick(accounts), chaos.Inbox, t.message(mail.MeanSize))
		})
	}
}

// open has so many users a second log in, select their inbox, list its first screen, and read one message.
// After that, and off the open's clock, each marks that message as seen.
func (t *traffic) open(side history.Side, accounts []string, rate float64) {
	t.workers.Go(func() {
		_ = load.Pace(t.running, rate, func(due time.Time) error {
			stopClock := sync.OnceFunc(func() { t.opened.Add(due, time.Since(due)) })
			defer stopClock()
			_ = t.Visit(side, pick(accounts), func(session *chaos.Session) error {
				view, err := session.Glance(chaos.Inbox, firstScreen)
				if err != nil || len(view.Entries) == 0 {
					return err
				}
				entry := pick(view.Entries)
				if err := session.Fetch(entry); err != nil {
					return err
				}
				stopClock()
				return session.Store(entry, `\Seen`, true)
			})
			return nil
		})
	})
}

// follow gives each account a client that looks at its inbox twice a second, downloads all that is new, and marks one as seen.
func (t *traffic) follow(side history.Side, accounts []string) {
	for _, account := range accounts {
		has := map[uint32]bool{}
		download := func(session *chaos.Session) error {
			view, err := session.Look(chaos.Inbox)
			if err != nil {
				return err
			}
			news := slices.DeleteFunc(slices.Clone(view.Entries), func(e history.Entry) bool { return has[e.UID] })
			for _, entry := range news {
				has[entry.UID] = session.Fetch(entry) == nil
			}
			if len(news) == 0 {
				return nil
			}
			return session.Store(news[0], `\Seen`, true)
		}
		t.repeat(time.Second/2, func() { _ = t.Visit(side, account, download) })
	}
}

// everyday is light traffic for all accounts, on these sides.
func (s *stage) everyday(rate float64, sides ...history.Side) *traffic {
	t := s.startTraffic()
	for _, side := range sides {
		t.deliver(side, s.Accounts, rate)
		t.open(side, s.Accounts, rate)
	}
	return t
}

// fill delivers n messages as fast as it can, to each account in turn, and in each round to the next of the sides.
func (s *stage) fill(n int, accounts []string, sides ...history.Side) {
	s.say("delivering %d messages to %v", n, sides)
	var group errgroup.Group
	group.SetLimit(fillConnections)
	for i := 0; i < n && s.ctx.Err() == nil; i++ {
		group.Go(func() error {
			side := sides[i/len(accounts)%len(sides)]
			return s.Deliver(side, accounts[i%len(accounts)], chaos.Inbox, s.message(mail.MeanSize))
		})
	}
	s.try(group.Wait())
}

// message pads a new message to a size with base64, which compresses as little as an attachment does.
func (s *stage) message(size int) chaos.Message {
	const lineBytes = 57
	m := s.NewMessage()
	noise := make([]byte, max(0, size-len(m.Bytes))*lineBytes/78)
	rand.Read(noise)
	for ; len(noise) >= lineBytes; noise = noise[lineBytes:] {
		m.Bytes = append(base64.StdEncoding.AppendEncode(m.Bytes, noise[:lineBytes]), "\r\n"...)
	}
	return m
}

func pick[T any](from []T) T { return from[mathrand.IntN(len(from))] }
