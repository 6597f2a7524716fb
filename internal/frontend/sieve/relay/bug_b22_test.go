// While the relay was slow over one post, nothing that was queued after it was sent, though connections were free.

package relay

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/sink"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// queue has one post for each account, to an address of that name.
type queue struct {
	posted chan struct{}

	mu       sync.Mutex
	accounts []string // in order
}

func (q *queue) add(account string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.accounts = append(q.accounts, account)
	slices.Sort(q.accounts)
	select {
	case q.posted <- struct{}{}:
	default:
	}
}

func (q *queue) has(account string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Contains(q.accounts, account)
}

func (q *queue) Posted() <-chan struct{} { return q.posted }

func (q *queue) Posts(after backend.PostID) (page []backend.PostID, _ error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, account := range q.accounts {
		if account > after.Account {
			page = append(page, backend.PostID{Account: account})
		}
	}
	return page, nil
}

func (q *queue) OpenPost(_ context.Context, id backend.PostID) (*backend.Post, error) {
	if !q.has(id.Account) {
		return nil, nil
	}
	return &backend.Post{Post: mailbox.Post{To: id.Account + "@far.test", Text: "\r\n"}}, nil
}

func (q *queue) EndPost(id backend.PostID, _ bool) (bool, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.accounts = slices.DeleteFunc(q.accounts, func(account string) bool { return account == id.Account })
	return false, nil
}

func TestBugB22ASlowPostHoldsUpNoOtherAndIsSentOnce(t *testing.T) {
	relay := must.Get(sink.Start())(t)
	defer relay.Close()
	slow, release := context.WithCancel(t.Context())
	reached, reach := context.WithCancel(t.Context())
	relay.Answer(func(stage string, m sink.Mail) string {
		if stage == sink.Taken && strings.HasPrefix(m.To, "slow") {
			reach()
			<-slow.Done()
		}
		return ""
	})
	q := &queue{posted: make(chan struct{}, 1)}
	s := New(Options{Store: q, Address: relay.Addr().String(), Hostname: "here", Log: slog.New(slog.DiscardHandler)})
	stopping, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(stopping, t.Context()) })
	defer running.Wait()
	defer stop()
	defer release()

	q.add("slow")
	<-reached.Done()
	const others = 3 * connections
	for i := range others {
		account := strings.Repeat("b", i+1)
		q.add(account)
		must.Await(t, "a post that came after the slow one", func() bool { return !q.has(account) })
	}
	stop() // which lets what is in mid-send finish
	release()
	running.Wait()
	if sent := relay.Mail(); len(sent) != others+1 || q.has("slow") {
		t.Errorf("the relay has %d messages, want %d; the slow one is still queued: %v", len(sent), others+1, q.has("slow"))
	}
}
