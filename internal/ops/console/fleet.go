package console

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/trust"
)

const (
	freshFor = 2 * time.Second
	// A survey that is older isn't shown while the next is made: nobody was looking meanwhile.
	staleAfter = 30 * time.Second
	patience   = 3 * time.Second // with the directory
	surveyors  = 200
)

// fleet asks every pair how it stands: only while somebody looks, and once for all who do.
type fleet struct {
	list    func(context.Context) ([]directory.Pair, error)
	keyring Keyring

	mu      sync.Mutex
	last    survey
	running chan struct{} // closed when the survey under way is done; nil if there is none
}

type survey struct {
	Pairs []cell `json:"pairs"`
	Error string `json:"error,omitempty"` // the directory's; the pairs are then those last known

	known []directory.Pair
	ended time.Time
}

// cell is a pair in the grid.
type cell struct {
	Name    string        `json:"name"`
	Health  status.Health `json:"health"`
	State   status.State  `json:"state"`
	Problem string        `json:"problem,omitempty"`
	Notes   []status.Note `json:"notes,omitempty"`
	Rate    float64       `json:"deliveries_per_second"`
	Exposed int64         `json:"messages_on_one_disk"`
	// Uncounted says that more messages than Exposed may be on one disk.
	Uncounted bool `json:"uncounted"`

	server admin.Client // the side that answered
}

func (s survey) server(name string) admin.Client {
	if i := slices.IndexFunc(s.Pairs, func(c cell) bool { return c.Name == name }); i >= 0 {
		return s.Pairs[i].server
	}
	return admin.Client{}
}

func (f *fleet) latest(ctx context.Context) survey {
	if f.list == nil {
		return survey{}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	age := time.Since(f.last.ended)
	if age > freshFor && f.running == nil {
		f.running = make(chan struct{})
		go f.refresh(f.last)
	}
	if running := f.running; age > staleAfter {
		f.mu.Unlock()
		select {
		case <-running:
		case <-ctx.Done():
		}
		f.mu.Lock()
	}
	return f.last
}

func (f *fleet) refresh(last survey) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var next survey
	var err error
	next.known, err = f.list(ctx)
	if err == nil && len(next.known) == 0 {
		err = directory.ErrEmpty
	}
	if err != nil {
		next.known, next.Error = last.known, err.Error()
	}
	next.Pairs = make([]cell, len(next.known))
	var group errgroup.Group
	group.SetLimit(surveyors)
	for i, p := range next.known {
		group.Go(func() error {
			next.Pairs[i] = visit(p, f.keyring.Channel(p.Name), last.server(p.Name).Address)
			return nil
		})
	}
	_ = group.Wait() // nothing fails
	next.ended = time.Now()

	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.running)
	f.last, f.running = next, nil
}

// visit first asks the side that answered last time, so that a dead one costs one wait.
func visit(p directory.Pair, via *trust.Channel, answered string) cell {
	first := mailbox.A
	if p.Sides[mailbox.B].Admin == answered {
		first = mailbox.B
	}
	found, server := admin.AskPair(p.Name, p.Admins(), first, via)
	return cellOf(p.Name, server, found)
}

func cellOf(name string, server admin.Client, p status.Pair) cell {
	c := cell{Name: name, Health: p.Health, State: p.State, Notes: p.Notes, server: server}
	c.Uncounted = !p.Counts(mailbox.A) || !p.Counts(mailbox.B)
	if len(p.Problems) > 0 {
		c.Problem = p.Problems[0].Text
	}
	for _, s := range p.Sides {
		c.Rate += s.Rate
		c.Exposed += s.Backlog.Messages
	}
	return c
}
