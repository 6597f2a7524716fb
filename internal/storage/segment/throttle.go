package segment

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// bulkQueue bounds what all reads and writes of a backlog have queued, for each volume. Less would leave it idle.
	bulkQueue = 2 * writeSize
	// A disk that gets through its queue within queueTime is given more, up to maxDepth times that.
	queueTime = 3 * time.Millisecond
	maxDepth  = 6
	depthStep = 1.0 / 16
	// A delivery is a chain of a dozen trips through that queue. Once it has taken too long
	// the backlog pauses, and on an empty disk the rest of the chain is soon over.
	patience = 22 * time.Millisecond
	maxPause = 15 * time.Millisecond
	// Each pause is a debt of pauseCost times its length, which time pays off. So pauses take a fifth of the time at most.
	pauseCost = 5
	maxDebt   = 400 * time.Millisecond
	// A debt adds to the patience, so that on a slow disk the pauses go to the slowest deliveries.
	debtPerPatience = 8
	// A backlog is over once it has not used the disk for this long.
	backlogLull = 250 * time.Millisecond
)

// Throttle keeps a backlog from holding up live mail at the disk. It is safe for concurrent use.
type Throttle struct {
	queued *semaphore.Weighted

	turn   *semaphore.Weighted // to give way
	repaid time.Time           // when the debt will be gone; guarded by turn

	mu      sync.Mutex
	waiting map[*delivery]struct{}
	tell    func(paused bool)
	paused  chan struct{} // is closed when the present pause ends; nil between pauses
	depth   float64       // from 1 to maxDepth
	bulkAt  time.Time     // when a backlog last came for the disk
}

// A delivery is given way to once, when it is late.
type delivery struct {
	since time.Time // zero for the peer's, which is late already
	over  chan struct{}
}

func newThrottle(volumes int) *Throttle {
	return &Throttle{depth: 1, queued: semaphore.NewWeighted(bulkQueue * int64(volumes)), turn: semaphore.NewWeighted(1), waiting: map[*delivery]struct{}{}}
}

// Live notes a delivery that has been waiting for the disks since then. Call done, once, when it no longer does.
func (t *Throttle) Live(since time.Time) (done func()) {
	d := &delivery{since, make(chan struct{})}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting[d] = struct{}{}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.waiting, d)
		close(d.over)
	}
}

// Announce has tell, unless it is nil, hear of our pauses: a delivery waits for the peer's disk too. tell must not block.
func (t *Throttle) Announce(tell func(paused bool)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tell = tell
}

// PeerPaused is Live for the delivery that the peer has paused for.
func (t *Throttle) PeerPaused() (done func()) { return t.Live(time.Time{}) }

// Bulk waits until n more bytes of a backlog may be queued at the disk. Call done, once, when they have left it.
func (t *Throttle) Bulk(n int64) (done func()) {
	t.mu.Lock()
	share := min(int64(float64(n)/t.depth), bulkQueue)
	t.bulkAt = time.Now()
	t.mu.Unlock()
	_ = t.queued.Acquire(context.Background(), share) // which never ends
	t.GiveWay()
	began := time.Now()
	return func() {
		t.adjustDepth(time.Since(began))
		t.queued.Release(share)
	}
}

// adjustDepth takes the time that one request has spent at the disk.
func (t *Throttle) adjustDepth(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if took < queueTime {
		t.depth = min(t.depth+depthStep, maxDepth)
	} else {
		t.depth = max(t.depth-depthStep*float64(took)/float64(queueTime), 1)
	}
	t.bulkAt = time.Now()
}

// GiveWayBesideBacklog keeps a client's reads from filling a backlog's pauses. They are live work too, so they wait for one at most.
func (t *Throttle) GiveWayBesideBacklog() {
	t.mu.Lock()
	backlog, paused := time.Since(t.bulkAt) < backlogLull, t.paused
	t.mu.Unlock()
	switch {
	case !backlog:
	case paused != nil:
		<-paused
	case t.turn.TryAcquire(1):
		defer t.turn.Release(1)
		t.pauseOnce()
	}
}

// GiveWay pauses while deliveries are late.
func (t *Throttle) GiveWay() {
	_ = t.turn.Acquire(context.Background(), 1)
	defer t.turn.Release(1)
	for t.pauseOnce() {
	}
}

// pauseOnce reports whether a pause was due. It needs the turn.
func (t *Throttle) pauseOnce() bool {
	now := time.Now()
	debt := max(0, t.repaid.Sub(now))
	if debt > maxDebt {
		return false
	}
	d, tell := t.takeLate(now.Add(-patience - debt/debtPerPatience))
	if d == nil {
		return false
	}
	if tell == nil || d.since.IsZero() {
		tell = func(bool) {}
	}
	paused := make(chan struct{})
	t.setPaused(paused)
	tell(true)
	select {
	case <-d.over:
	case <-time.After(maxPause):
	}
	tell(false)
	t.setPaused(nil)
	close(paused)
	t.repaid = now.Add(debt + pauseCost*min(time.Since(now), maxPause))
	return true
}

func (t *Throttle) setPaused(paused chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.paused = paused
}

func (t *Throttle) takeLate(before time.Time) (_ *delivery, tell func(bool)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for d := range t.waiting {
		if d.since.Before(before) {
			delete(t.waiting, d)
			return d, t.tell
		}
	}
	return nil, nil
}
