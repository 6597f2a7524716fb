// Package relay hands redirects and vacation replies to the operator's mail server.
//
// They wait in the store, on both disks, and are deleted only once the relay has answered. So none is
// lost, and one is sent again only if that answer, or the deletion, is cut off.
package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	connections = 8
	// What has to wait is tried again after a pause that doubles from the first to the longest.
	firstPause, longestPause = time.Second, 5 * time.Minute
	// A relay that can't be reached is one try for all, so that is made more often.
	longestOutagePause = 15 * time.Second
	// A post that the relay still defers after this long counts as refused, as in an MTA's own queue (RFC 5321, section 4.5.4.1).
	longestWait = 5 * 24 * time.Hour
	// openPatience keeps an account that waits for the peer from holding up the others.
	openPatience = 3 * time.Second
)

// Options configures a Sender.
type Options struct {
	Store    backend.PostStore
	Address  string      // the relay's host and port
	TLS      *tls.Config // if set, STARTTLS is a must
	Hostname string
	Log      *slog.Logger
}

// Sender sends this side's posts.
type Sender struct {
	opts     Options
	waiting  atomic.Int64
	answered atomic.Bool // the relay has ended a post in this round
	quiet    rate.Sometimes

	mu       sync.Mutex
	deferred map[backend.PostID]deferral
	inHand   map[backend.PostID]bool // a worker has it, until it is deleted or put off
}

type deferral struct {
	until time.Time
	pause time.Duration
}

// New returns a sender that does nothing until it is run.
func New(opts Options) *Sender {
	return &Sender{opts: opts, quiet: rate.Sometimes{Interval: time.Minute}, deferred: map[backend.PostID]deferral{}, inHand: map[backend.PostID]bool{}}
}

// Waiting returns how many posts either side had yet to send, at the last look.
func (s *Sender) Waiting() int64 { return s.waiting.Load() }

// Run sends until stopping ends. What is then in mid-send may finish until aborted ends.
func (s *Sender) Run(stopping, aborted context.Context) {
	for pause := firstPause; stopping.Err() == nil; {
		err := s.round(stopping, aborted)
		if s.answered.Swap(false) || err == nil {
			pause = firstPause
		}
		if err != nil && stopping.Err() == nil {
			s.opts.Log.Warn("can't hand mail to the relay; it stays in the queue", "relay", s.opts.Address, "waiting", s.Waiting(), "error", err)
			sleep.For(stopping, pause)
			pause = min(2*pause, longestOutagePause)
		}
	}
}

// round tries each post that is due, and waits for more. It goes on while any is in mid-send, so that
// a slow one holds up only its own connection. It gives up if the relay can't be reached.
func (s *Sender) round(stopping, aborted context.Context) error {
	group, ctx := errgroup.WithContext(stopping)
	workers := make(chan struct{}, connections)
	var working atomic.Int32
	for {
		due := make(chan backend.PostID)
		err := s.eachDue(func(id backend.PostID) {
			if ctx.Err() != nil {
				return
			}
			s.setInHand(id, true)
			select {
			case due <- id:
			case workers <- struct{}{}:
				working.Add(1)
				group.Go(func() error {
					err := s.work(ctx, aborted, id, due)
					last := working.Add(-1) == 0
					return s.retire(err, last, func() { <-workers })
				})
			case <-ctx.Done():
				s.setInHand(id, false)
			}
		})
		close(due)
		if err == nil {
			select { // some posts come with no word, as in a rebuild
			case <-s.opts.Store.Posted():
			case <-time.After(firstPause):
			case <-ctx.Done():
			}
		}
		if err != nil || ctx.Err() != nil || working.Load() == 0 {
			return errors.Join(err, group.Wait())
		}
	}
}

var errNoConnection = errors.New("no connection")

// retire frees a worker's place, and returns its error if that ends the round. A relay may allow only
// a few connections, so one that fails beside others is no outage. Its place stays empty for a while.
func (s *Sender) retire(err error, last bool, free func()) error {
	if last || !errors.Is(err, errNoConnection) || errors.Is(err, context.Canceled) {
		free()
		return err
	}
	s.quiet.Do(func() {
		s.opts.Log.Warn("can't open one more connection to the relay", "relay", s.opts.Address, "error", err)
	})
	time.AfterFunc(firstPause, free)
	return nil
}

// work tries a post, and then those that are due, over one connection.
func (s *Sender) work(ctx, aborted context.Context, id backend.PostID, due <-chan backend.PostID) error {
	c := &connection{opts: &s.opts, aborted: aborted}
	defer c.quit()
	for more := true; more; id, more = <-due {
		err := s.try(ctx, c, id)
		s.setInHand(id, false)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Sender) setInHand(id backend.PostID, inHand bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if inHand {
		s.inHand[id] = true
	} else {
		delete(s.inHand, id)
	}
}

// eachDue also counts the posts, and forgets the deferrals of those that are gone.
func (s *Sender) eachDue(visit func(backend.PostID)) error {
	s.mu.Lock()
	gone := maps.Clone(s.deferred)
	s.mu.Unlock()
	for last, count := (backend.PostID{}), 0; ; {
		page, err := s.opts.Store.Posts(last)
		if err != nil || len(page) == 0 {
			s.waiting.Store(int64(count))
			s.mu.Lock()
			defer s.mu.Unlock()
			for id := range gone {
				delete(s.deferred, id)
			}
			return err
		}
		last, count = page[len(page)-1], count+len(page)
		for _, id := range page {
			delete(gone, id)
			if s.isDue(id) {
				visit(id)
			}
		}
	}
}

func (s *Sender) isDue(id backend.PostID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.inHand[id] && !time.Now().Before(s.deferred[id].until)
}

func (s *Sender) putOff(id backend.PostID, longest time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pause := min(max(2*s.deferred[id].pause, firstPause), longest)
	s.deferred[id] = deferral{time.Now().Add(pause), pause}
}

// hopeless reports whether a post has waited too long. It must also have had many tries since
// this process started, or the first "later" after an outage, or a clock that has jumped, would end it.
func (s *Sender) hopeless(id backend.PostID, post *backend.Post) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.deferred[id].pause == longestPause && time.Since(post.Queued) > longestWait
}

// try returns an error only if no other post would fare better.
func (s *Sender) try(ctx context.Context, c *connection, id backend.PostID) error {
	opening, cancel := context.WithTimeout(ctx, openPatience)
	defer cancel()
	post, err := s.opts.Store.OpenPost(opening, id)
	if err != nil || post == nil { // it is the peer's to send, or we are waiting for the peer
		s.putOff(id, longestOutagePause)
		return nil
	}
	if post.Mail != nil {
		defer post.Mail.Close()
	}
	if err := c.open(ctx); err != nil {
		return fmt.Errorf("%w: %w", errNoConnection, err)
	}
	log := s.opts.Log.With("account", id.Account, "to", post.To, "redirect", post.Forwards)
	answer := c.send(post)
	if answer != nil && !isFinal(answer) && !(isDeferral(answer) && s.hopeless(id, post)) {
		log.Warn("the relay has not taken a message; it stays in the queue", "error", answer)
		s.putOff(id, longestPause)
		return nil
	}
	returned, err := s.opts.Store.EndPost(id, answer != nil)
	if answer != nil {
		log.Warn("the relay has refused a message for good", "error", answer, "filed_in_inbox", returned)
	} else {
		log.Info("handed a message to the relay")
	}
	if err != nil {
		s.putOff(id, longestPause)
	}
	return err
}
