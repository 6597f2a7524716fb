package relay

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/sink"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Bug B11. Every message was handed over with SMTPUTF8. Postfix then bounced one with UTF-8 in its header, if the next server lacked that.
func TestOnlyAnAddressAsksForSMTPUTF8(t *testing.T) {
	relay := must.Get(sink.Start())(t)
	defer relay.Close()
	c := &connection{opts: &Options{Address: relay.Addr().String(), Hostname: "here"}, aborted: context.Background()}
	defer c.quit()
	must.Succeed(t, c.open(t.Context()))
	for i, test := range []struct{ from, to, want string }{
		{"ann@here.test", "bob@far.test", "BODY=8BITMIME"},
		{"", "bob@far.test", "BODY=8BITMIME"},
		{"100%s@here.test", "bob@far.test", "BODY=8BITMIME"},
		{"åsa@here.test", "bob@far.test", "BODY=8BITMIME SMTPUTF8"},
		{"ann@here.test", "bob@färöer.test", "BODY=8BITMIME SMTPUTF8"},
	} {
		must.Succeed(t, c.send(&backend.Post{Post: mailbox.Post{From: test.from, To: test.to, Text: "Subject: Grüße\r\n\r\n"}}))
		if got := relay.Mail()[i]; got.From != test.from || got.Parameters != test.want {
			t.Errorf("mail from %q to %q came from %q with %q, want %q", test.from, test.to, got.From, got.Parameters, test.want)
		}
	}
	if c.send(&backend.Post{Post: mailbox.Post{From: "ann\r\nRSET", To: "bob@far.test"}}) == nil {
		t.Error("a sender with a line break was sent")
	}
}

// Bug B22. While the relay was slow over one post, nothing that was queued after it was sent, though connections were free.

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

// Bug B22.
func TestASlowPostHoldsUpNoOtherAndIsSentOnce(t *testing.T) {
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

// Bug N7. A post that the relay always defers, as Postfix does for a domain that doesn't exist, was never given up.
// Its mail was in no folder, and its account could not be moved.

// onePost is a queue of one.
type onePost struct {
	backend.PostStore
	queued  time.Time
	refused bool
}

func (p *onePost) OpenPost(context.Context, backend.PostID) (*backend.Post, error) {
	return &backend.Post{Post: mailbox.Post{To: "bob@nowhere.test", Text: "\r\n"}, Queued: p.queued}, nil
}

func (p *onePost) EndPost(_ backend.PostID, refused bool) (bool, error) {
	p.refused = refused
	return refused, nil
}

// Bug N7.
func TestAPostThatIsAlwaysDeferredIsGivenUp(t *testing.T) {
	relay := must.Get(sink.Start())(t)
	defer relay.Close()
	relay.Answer(func(stage string, _ sink.Mail) string {
		return map[string]string{sink.Recipient: "450 4.1.2 Domain not found"}[stage]
	})
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		age     time.Duration
		tries   int
		givenUp bool
	}{
		"young": {4 * day, 20, false},
		"old":   {6 * day, 20, true},
		"old, but the relay has only just come back": {6 * day, 3, false},
	} {
		store := &onePost{queued: time.Now().Add(-c.age)}
		s := New(Options{Store: store, Address: relay.Addr().String(), Hostname: "here", Log: slog.New(slog.DiscardHandler)})
		s.deferred = map[backend.PostID]deferral{}
		for range c.tries {
			must.Succeed(t, s.try(t.Context(), &connection{opts: &s.opts, aborted: t.Context()}, backend.PostID{}))
		}
		if store.refused != c.givenUp {
			t.Errorf("%s: given up is %v", name, store.refused)
		}
	}
}

// Bug LM2.
func TestForwardedMailLosesOnlyItsReturnPath(t *testing.T) {
	const mail = "From: postmaster@here.test\r\n\r\n"
	for _, stored := range []string{mail, "Return-Path: <>\r\n" + mail} {
		var sent strings.Builder
		body := struct {
			io.ReaderAt
			io.Closer
		}{ReaderAt: strings.NewReader(stored)}
		must.Succeed(t, write(&sent, &backend.Post{Post: mailbox.Post{Forwards: true}, Mail: body, Size: int64(len(stored))}))
		if sent.String() != mail {
			t.Errorf("%q was sent as %q", stored, &sent)
		}
	}
}

// Bug LM10.
func TestARelayThatAllowsOneConnectionGetsTheQueueOverIt(t *testing.T) {
	relay := must.Get(sink.Start())(t)
	defer relay.Close()
	door := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer door.Close()
	refused, refuse := context.WithCancel(t.Context())
	var taken atomic.Bool
	serve := func(c net.Conn) {
		defer c.Close()
		if taken.Swap(true) { // for good, so a sender that drops its connection gets no further
			io.WriteString(c, "421 4.7.0 Too many connections\r\n")
			io.Copy(io.Discard, c)
			refuse()
		} else if inner, err := net.Dial("tcp", relay.Addr().String()); err == nil {
			defer inner.Close()
			<-refused.Done()
			go io.Copy(c, inner)
			io.Copy(inner, c)
		}
	}
	go func() {
		for c, err := door.Accept(); err == nil; c, err = door.Accept() {
			go serve(c)
		}
	}()

	const posts = 1000
	q := &queue{posted: make(chan struct{}, 1)}
	for i := range posts {
		q.add(strconv.Itoa(i))
	}
	s := New(Options{Store: q, Address: door.Addr().String(), Hostname: "here", Log: slog.New(slog.DiscardHandler)})
	stopping, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(stopping, stopping) })
	defer running.Wait()
	defer stop()
	must.Await(t, "the queue to move", func() bool { return len(relay.Mail()) > posts/20 })
}
