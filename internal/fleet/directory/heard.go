package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

const (
	hearingPatience = 3 * time.Second
	hearingAtOnce   = 64
)

// told has, for each pair, the revision at which this client last changed one of its accounts.
type told struct {
	mu        sync.Mutex
	revisions map[string]int64
}

func (t *told) note(pairs []string, revision int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.revisions == nil {
		t.revisions = map[string]int64{}
	}
	for _, pair := range pairs {
		t.revisions[pair] = max(t.revisions[pair], revision)
	}
}

func (t *told) take() (revisions map[string]int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	revisions, t.revisions = t.revisions, nil
	return revisions
}

// Unheard waits a while for the sides to store the changes that this client has made to their accounts. It names those that have not said so.
func (c *Client) Unheard(ctx context.Context) (sides []string) {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(hearingAtOnce)
	for pair, revision := range c.told.take() {
		for side := range mailbox.Side(2) {
			asking.Go(func() error {
				if c.askWithin(ctx, hearingPatience, pair, request{Hear: revision, Side: side}) != nil {
					mu.Lock()
					defer mu.Unlock()
					sides = append(sides, fmt.Sprintf("side %v of pair %s", side, pair))
				}
				return nil
			})
		}
	}
	_ = asking.Wait() // none fails
	slices.Sort(sides)
	return sides
}

// ErrNotAsked is for a request that another machine must answer.
var ErrNotAsked = errors.New("the request is for another machine")

// Hear is Wait, for a revision that may be of a directory which the copy refuses.
func (s *Portion) Hear(ctx context.Context, revision int64) error {
	return s.copy.wait(ctx, func() bool { return s.copy.following && s.copy.saved >= revision })
}
