package directory

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A server that was down, paused or cut off may have an old record for any name. Every login and every recipient
// passes AwaitNews, which decides whether the copy may be acted on. See journal/accounts-gate.md.

const (
	// A process that has not run for pauseLimit has been paused.
	pauseLimit = time.Second
	// silenceLimit is how long a directory that refuses no connection must be silent to count as away.
	silenceLimit = 5 * time.Second
	// newsPatience is how long a lookup waits for news. After a start or a pause it waits out that silence too.
	newsPatience = 2500 * time.Millisecond
)

// absences counts the times at which the copy may have fallen behind.
type absences struct {
	noted, settled atomic.Int64
	back           atomic.Int64              // the last one that was a start or a pause
	awake          atomic.Pointer[time.Time] // when the process was last seen to run; nil unless the portion runs
	bell           chan struct{}
}

func (a *absences) note() {
	a.noted.Add(1)
	ring(a.bell)
}

func (a *absences) noteBack() {
	a.back.Store(a.noted.Load() + 1)
	a.note()
}

func (a *absences) isBack() bool { return a.paused() || a.settled.Load() < a.back.Load() }

// AwaitMissed implements auth.Returner.
func (s *Portion) AwaitMissed(name string) error {
	if !s.absences.isBack() {
		return nil
	}
	return s.AwaitNews(name)
}

// NoteStart has lookups wait for the directory's news. It comes before the copy from the file is served.
func (s *Portion) NoteStart() {
	if s.Loaded() {
		s.absences.noteBack()
	}
}

// paused asks both clocks, as the monotonic one stands still in a machine that is suspended.
func (a *absences) paused() bool {
	at := a.awake.Load()
	return at != nil && max(time.Since(*at), time.Since(at.Round(0))) > pauseLimit
}

func (a *absences) watchForPauses(ctx context.Context) {
	defer a.awake.Store(nil)
	for running := true; running; running = sleep.For(ctx, pauseLimit/4) {
		now := time.Now()
		if a.paused() {
			a.noteBack()
		}
		a.awake.Store(&now)
	}
}

// CatchingUp reports whether the copy may lack changes that the directory could give it.
func (s *Portion) CatchingUp() bool {
	return s.absences.paused() || s.absences.settled.Load() != s.absences.noted.Load()
}

// keepCatchingUp settles each absence, once the copy has caught up or the directory has proved to be away.
func (s *Portion) keepCatchingUp(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.absences.bell:
		}
		noted := s.absences.noted.Load()
		for s.copy.inReach(ctx) {
			if err := s.copy.catchUp(ctx); err == nil || errors.Is(err, rpctypes.ErrPermissionDenied) { // that is as good as away
				break
			}
			sleep.About(ctx, retryPause/10)
		}
		s.absences.settled.Store(noted)
	}
}

// AwaitNews returns once the directory has nothing newer for a name or an alias. If it has, or doesn't say in time, the error is auth.ErrBusy.
func (s *Portion) AwaitNews(name string) error {
	if !s.CatchingUp() {
		return nil
	}
	a, found := s.WithAddress(name)
	limit := newsPatience
	if s.absences.isBack() {
		limit += silenceLimit
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	noNews := make(chan struct{})
	go func() {
		if found && s.copy.hasLatest(ctx, a.Name) {
			close(noNews)
		}
	}()
	for s.CatchingUp() {
		select {
		case <-noNews:
			return nil
		case <-ctx.Done():
			return auth.ErrBusy
		case <-time.After(5 * time.Millisecond):
		}
	}
	return nil
}

// untilAway returns a context that ends once no member takes a connection, or after silenceLimit.
func (c *Client) untilAway(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	go func() {
		defer cancel()
		conn := c.etcd.ActiveConnection()
		for state := conn.GetState(); state != connectivity.TransientFailure && conn.WaitForStateChange(ctx, state); {
			state = conn.GetState()
		}
	}()
	return ctx, cancel
}

// inReach reports whether a directory answers that the copy may follow.
func (m *mirror) inReach(ctx context.Context) bool {
	ctx, cancel := m.client.untilAway(ctx)
	defer cancel()
	_, _, err := m.identify(ctx)
	return err == nil && !m.hasSeenFork()
}

// catchUp waits a while for the copy to have all that the directory has now. A watch doesn't say when it is through,
// but a copy that has the last write, and no more keys than there are, has every deletion too.
func (m *mirror) catchUp(ctx context.Context) error {
	ctx, stop := m.client.untilAway(ctx)
	defer stop()
	last, err := m.client.get(ctx, m.prefix, append(etcd.WithLastRev(), etcd.WithKeysOnly())...)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, newsPatience)
	defer cancel()
	return m.wait(ctx, func() bool {
		hasWrites := len(last.Kvs) == 0 || m.revision >= last.Kvs[0].ModRevision
		return m.revision >= last.Header.Revision || hasWrites && int64(len(m.entries)) == last.Count
	})
}

// hasLatest asks the directory whether it has the same for a name as the copy. One that is slow gets one such question at a time:
// more would only hold up catchUp, which answers for all names.
func (m *mirror) hasLatest(ctx context.Context, name string) bool {
	turns := m.asking
	if m.client.members.slowLately() {
		turns = m.askingOne
	}
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return false
	}
	now, err := m.client.get(ctx, m.prefix+name)
	ours, _ := m.get(name)
	return err == nil && len(now.Kvs) == 1 && string(now.Kvs[0].Value) == ours
}

// MayBeOld reports whether the copy has not followed the directory for longer than an election takes.
func (s *Portion) MayBeOld() bool { return len(s.copy.troubles()) > 0 }
