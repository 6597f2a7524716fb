// A post that the relay always defers, as Postfix does for a domain that doesn't exist, was never given up.
// Its mail was in no folder, and its account could not be moved.

package relay

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/sink"
	"twinbox.dev/twinbox/internal/mail/backend"
)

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

func TestBugN7APostThatIsAlwaysDeferredIsGivenUp(t *testing.T) {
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
