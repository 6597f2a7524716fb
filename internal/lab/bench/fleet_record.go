package bench

import (
	"context"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/watch"
)

const (
	watchEvery = time.Second
	// longWait is the longest that a healthy server may keep a command. We allow no more for a whole session.
	longWait = 3 * time.Second
)

// A span is a stretch of time, by its machine's clock.
type span struct{ Start, End time.Time }

func since(start time.Time) span { return span{start, time.Now()} }

func (s span) overlaps(other span) bool {
	return !s.Start.After(other.End) && !other.Start.After(s.End)
}

// An incident is something that went wrong for one client.
type incident struct {
	span
	User, What string
}

// A pairStory is what happened to a pair. It is judged later, beside the faults.
type pairStory struct {
	Name       string
	Sides      [2]sideStory
	Stale      []incident
	Renumbered int
	MostUIDs   []string // of one message, with when each was first seen
}

type sideStory struct {
	Name, Admin     string
	Refusals, Waits []incident
	Watched         bool
	LinkEnds        []span // each came somewhere in its span
	Behind, Unsafe  []span // in which it wasn't known to be linked and current, or caught up
	Idle, Busy      *usage
}

type move struct {
	span
	User, From, To string
}

// usage is what a process has cost.
type usage struct{ CPUPercent, RSSMiB float64 }

func usageOf(cpuSeconds, rss float64, began time.Time) usage {
	return usage{100 * cpuSeconds / time.Since(began).Seconds(), rss / mebibyte}
}

// A record collects the stories of a trial. Once the pairs are open, it is safe for concurrent use.
type record struct {
	sides   map[string]*sideStory // by IMAP and LMTP address
	watched bool                  // the servers' metrics can be read

	mu       sync.Mutex // guards the stories' incidents too
	moves    []move
	unrouted []incident
}

func newRecord() *record { return &record{sides: map[string]*sideStory{}} }

func (r *record) open(p listedPair) *pairStory {
	story := &pairStory{Name: p.Name}
	for side, s := range p.Sides {
		story.Sides[side] = sideStory{Name: p.Name + "ab"[side:side+1], Admin: s.Admin}
		r.sides[s.IMAP], r.sides[s.LMTP] = &story.Sides[side], &story.Sides[side]
	}
	return story
}

func (r *record) add(to *[]incident, what incident) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*to = append(*to, what)
}

// tried notes how a delivery or a session at a server has ended.
func (r *record) tried(address, user string, began time.Time, err error) {
	switch side, ours := r.sides[address]; {
	case !ours:
		r.add(&r.unrouted, incident{since(began), user, "sent to " + address + ", which is none of its pairs"})
	case err != nil:
		r.add(&side.Refusals, incident{since(began), user, err.Error()})
	case time.Since(began) > longWait:
		r.add(&side.Waits, incident{since(began), user, "a long wait"})
	}
}

// routed notes how a question to the router has ended.
func (r *record) routed(user string, began time.Time, err error) {
	if err != nil {
		r.add(&r.unrouted, incident{since(began), user, err.Error()})
	}
}

func (r *record) stale(p *pairStory, look incident) { r.add(&p.Stale, look) }

func (r *record) moved(m move) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.moves = append(r.moves, m)
}

// eachSide starts f for every server, if they are watched. The result waits for those calls.
func (t *trial) eachSide(f func(*sideStory)) (wait func()) {
	var all sync.WaitGroup
	for _, m := range t.members {
		for side := 0; side < len(m.sides) && t.record.watched; side++ {
			all.Go(func() { f(&m.story.Sides[side]) })
		}
	}
	return all.Wait
}

// meter returns a function that notes what each server has used since. It leaves out one that has restarted.
func (t *trial) meter(ctx context.Context, into func(*sideStory) **usage) (stop func()) {
	stopped := make(chan struct{})
	wait := t.eachSide(func(s *sideStory) {
		began := time.Now()
		before, unknown := watch.MetricsOf(ctx, s.Admin)
		<-stopped
		if now, err := watch.MetricsOf(ctx, s.Admin); unknown == nil && err == nil && now.Started == before.Started {
			*into(s) = new(usageOf(now.CPUSeconds-before.CPUSeconds, now.RSS, began))
		}
	})
	return func() {
		close(stopped)
		wait()
	}
}

// watchServers follows each side's link, and takes a last look when it is stopped.
func (t *trial) watchServers(ctx context.Context) (stop func()) {
	watching, cancel := context.WithCancel(ctx)
	wait := t.eachSide(func(s *sideStory) {
		w := sideWatcher{story: s}
		for last := false; !last; {
			last = watching.Err() != nil
			asked := time.Now()
			if now, err := watch.MetricsOf(ctx, s.Admin); err == nil {
				w.see(now, since(asked))
			}
			_ = load.Sleep(watching, watchEvery)
		}
	})
	return func() {
		cancel()
		wait()
	}
}

// A sideWatcher turns a side's metrics into its story.
type sideWatcher struct {
	story *sideStory
	last  watch.Metrics
	asked time.Time // for the last
}

func (w *sideWatcher) see(now watch.Metrics, asking span) {
	ended := func(m watch.Metrics) int {
		if m.Up {
			return m.Count - 1
		}
		return m.Count
	}
	if s := w.story; s.Watched {
		between, ends := span{w.asked, asking.End}, ended(now)-ended(w.last)
		if now.Started != w.last.Started {
			ends = ended(now) + w.last.Count - ended(w.last)
		}
		for range ends {
			s.LinkEnds = append(s.LinkEnds, between)
		}
		if ends > 0 || !w.last.Current || !now.Current {
			s.Behind = extend(s.Behind, between)
		}
		if ends > 0 || !w.last.CaughtUp || !now.CaughtUp {
			s.Unsafe = extend(s.Unsafe, between)
		}
	}
	w.story.Watched, w.last, w.asked = true, now, asking.Start
}

func extend(spans []span, next span) []span {
	if last := len(spans) - 1; last >= 0 && spans[last].overlaps(next) {
		spans[last].End = next.End
		return spans
	}
	return append(spans, next)
}
