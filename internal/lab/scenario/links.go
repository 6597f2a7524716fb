package scenario

import (
	"context"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A linkLog is what both sides have said of their link, over a run.
type linkLog struct {
	mu      sync.Mutex
	samples []linkSample // by time
}

type linkSample struct {
	watch.Link
	side history.Side
	at   history.Time
}

// follow asks one side until ctx ends. A side that doesn't answer leaves no sample.
func (l *linkLog) follow(ctx context.Context, side history.Side, admin string, now func() history.Time) {
	for sleep.For(ctx, watch.Every) {
		if link, err := watch.LinkOf(ctx, admin); err == nil {
			l.mu.Lock()
			l.samples = append(l.samples, linkSample{link, side, now()})
			l.mu.Unlock()
		}
	}
}

func (l *linkLog) from(start history.Time) (samples []linkSample) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, sample := range l.samples {
		if sample.at >= start {
			samples = append(samples, sample)
		}
	}
	return samples
}

// upSince returns the first time, after another, at which both sides had said that they were linked.
func (l *linkLog) upSince(after history.Time) (history.Time, bool) {
	up := map[history.Side]bool{}
	for _, sample := range l.from(after) {
		if up[sample.side] = sample.Up; up[a] && up[b] {
			return sample.at, true
		}
	}
	return 0, false
}

// firstUp is upSince for either side.
func (l *linkLog) firstUp(after history.Time) (history.Time, bool) {
	for _, sample := range l.from(after) {
		if sample.Up {
			return sample.at, true
		}
	}
	return 0, false
}

// ended counts the links that ended during a span, on the side that saw more. The
// sides count their links, so one that came and went between two samples counts too.
func (l *linkLog) ended(span history.Span) int {
	ended, last := map[history.Side]int{}, map[history.Side]watch.Link{}
	for _, sample := range l.from(span.Start) {
		if sample.at > span.End {
			break
		}
		if before, seen := last[sample.side]; seen {
			ended[sample.side] += max(0, over(sample.Link)-over(before))
		}
		last[sample.side] = sample.Link
	}
	return max(ended[a], ended[b])
}

// longestApart returns the longest that side a has said, during a span, that it had no link.
func (l *linkLog) longestApart(span history.Span) (longest time.Duration) {
	up := span.Start
	for _, sample := range l.from(span.Start) {
		if sample.side != a || sample.at > span.End {
			continue
		}
		if sample.Up {
			up = sample.at
		}
		longest = max(longest, history.Span{Start: up, End: sample.at}.Length())
	}
	return longest
}

// over counts the links of a process that are no more.
func over(link watch.Link) int {
	if link.Up {
		return link.Count - 1
	}
	return link.Count
}
