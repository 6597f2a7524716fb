package peer

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const (
	logEvery = time.Minute
	// A refusal says more than the broken connections that come with it, so for
	// this long they don't replace it.
	refusalStands = 5 * time.Second
)

// trouble remembers why attempts fail, and logs that without flooding.
type trouble struct {
	log *slog.Logger

	mu                           sync.Mutex
	err                          error
	refusedAt                    time.Time
	loggedRefusal, loggedFailure time.Time
}

func (t *trouble) refused(address string, why error) {
	t.explain(fmt.Errorf("refused the server at %s: %w", address, why))
}

func (t *trouble) diagnosed(address string, why error) {
	t.explain(fmt.Errorf("refused the path to the peer at %s: %w", address, why))
}

func (t *trouble) explain(refusal error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.err, t.refusedAt = refusal, time.Now()
	if due(&t.loggedRefusal) {
		t.log.Error("cannot link", "error", t.err)
	}
}

func (t *trouble) failed(address string, why error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.refusedAt) < refusalStands {
		return
	}
	t.err = fmt.Errorf("no link to the peer at %s, still trying: %w", address, why)
	if due(&t.loggedFailure) {
		t.log.Warn("cannot link", "error", t.err)
	}
}

var errNoAddress = errors.New("the pair's record in the directory has no address of the peer yet")

// await is for what every start meets for a moment, and so is not logged.
func (t *trouble) await(why error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.refusedAt) >= refusalStands {
		t.err = why
	}
}

func due(logged *time.Time) bool {
	if time.Since(*logged) < logEvery {
		return false
	}
	*logged = time.Now()
	return true
}

func (t *trouble) clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.err, t.refusedAt = nil, time.Time{}
}

func (t *trouble) last() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.err
}
