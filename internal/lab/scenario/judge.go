package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/load"
)

// A judge turns a run's record into figures, and holds them to limits.
type judge struct {
	all    requests
	report *history.Report
	links  *linkLog
	// acks has, by account and message, when each delivery to an inbox was acknowledged.
	acks map[string]map[string]history.Time

	figures []string
	misses  []error
}

func newJudge(events []history.Event, report *history.Report, links *linkLog) *judge {
	j := &judge{report: report, links: links, acks: map[string]map[string]history.Time{}}
	for i, e := range events {
		if e.Side != "" && e.Account != "" {
			j.all = append(j.all, &events[i])
		}
		if e.Op == history.Deliver && e.Outcome == history.OK && e.Folder == chaos.Inbox {
			if j.acks[e.Account] == nil {
				j.acks[e.Account] = map[string]history.Time{}
			}
			j.acks[e.Account][e.Message] = e.End
		}
	}
	return j
}

func (j *judge) String() string { return strings.Join(j.figures, " ") }

func (j *judge) figure(key string, value any) {
	j.figures = append(j.figures, fmt.Sprintf("%s=%v", key, value))
}

func (j *judge) seconds(key string, span history.Span) {
	j.figure(key+"_s", fmt.Sprintf("%.1f", span.Length().Seconds()))
}

func (j *judge) miss(format string, args ...any) {
	j.misses = append(j.misses, fmt.Errorf(format, args...))
}

func (j *judge) atMost(key string, value, limit int) {
	if j.figure(key, value); value > limit {
		j.miss("%s is %d, and the limit is %d", key, value, limit)
	}
}

func (j *judge) atLeast(key string, value, least int) {
	if j.figure(key, value); value < least {
		j.miss("%s is %d, and must be at least %d", key, value, least)
	}
}

// quantile holds a share of some times to a limit. It is a miss if there are none, as that would prove nothing.
func (j *judge) quantile(key string, times *load.Latencies, q float64, limit time.Duration) {
	if times.Len() == 0 {
		j.miss("there is nothing to work out %s from", key)
	}
	j.atMost(key+"_ms", int(times.Quantile(q).Milliseconds()), int(limit.Milliseconds()))
}

func (j *judge) median(key string, times *load.Latencies) {
	j.figure(key+"_p50_ms", times.Quantile(0.5).Milliseconds())
}

// promises adds what the history checker has found.
func (j *judge) promises() {
	var broken []string
	for _, p := range j.report.Broken() {
		broken = append(broken, fmt.Sprintf("%s:%d", p, j.report.Findings[p].Broken))
	}
	if len(broken) > 0 {
		j.figure("broken", strings.Join(broken, ","))
		j.miss("promises were broken: %v", j.report.Broken())
	}
}

// fresh wants every look at an inbox to show all that had been acknowledged when it began, on either side.
func (j *judge) fresh(r requests) {
	looks, stale := 0, 0
	for _, e := range r {
		if e.Op != history.Look || e.View == nil || e.Folder != chaos.Inbox {
			continue
		}
		due := 0
		for _, acked := range j.acks[e.Account] {
			if acked < e.Start {
				due++
			}
		}
		// Mail that came since is the newest, and must not make up for what is missing.
		for _, entry := range e.View.Entries {
			if acked, ok := j.acks[e.Account][entry.Message]; !ok || acked >= e.Start {
				due++
			}
		}
		if looks++; e.View.Exists < due {
			if stale++; stale == 1 {
				j.miss("the first stale look, at %s on side %s with start %d, showed %d messages of %d", e.Account, e.Side, e.Start, e.View.Exists, due)
			}
		}
	}
	j.atLeast("looks", looks, 1)
	j.atMost("stale", stale, 0)
}

// requests are some of a record's.
type requests []*history.Event

func (r requests) where(keep func(*history.Event) bool) requests {
	return slices.DeleteFunc(slices.Clone(r), func(e *history.Event) bool { return !keep(e) })
}

func (r requests) on(side history.Side) requests {
	return r.where(func(e *history.Event) bool { return e.Side == side })
}

func (r requests) of(accounts []string) requests {
	return r.where(func(e *history.Event) bool { return slices.Contains(accounts, e.Account) })
}

// begun keeps those that began in one of the spans.
func (r requests) begun(spans ...history.Span) requests {
	return r.where(func(e *history.Event) bool {
		return slices.ContainsFunc(spans, func(s history.Span) bool { return s.Start <= e.Start && e.Start <= s.End })
	})
}

func (r requests) deliveries() requests {
	return r.where(func(e *history.Event) bool { return e.Op == history.Deliver })
}

func (r requests) imap() requests {
	return r.where(func(e *history.Event) bool { return e.Op != history.Deliver })
}

// refused counts those that were refused or never answered.
func (r requests) refused() int {
	return len(r.where(func(e *history.Event) bool { return e.Outcome != history.OK && e.Outcome != history.Unclear }))
}

// waits returns each one's longest command.
func (r requests) waits() *load.Latencies {
	waits := new(load.Latencies)
	for _, e := range r {
		waits.Add(timeOf(e.Start), e.Wait)
	}
	return waits
}

// renumbering counts the messages that were shown in an inbox under more than one UID, on
// whichever sides, and the most new UIDs that one of them got.
//
// A delivery that was under way during one of the cuts may be on both sides with no agreed UID. Each must then show it
// under a UID of its own (see journal/three-uids.md). So it is excused one UID on both together, and none on either side.
func (r requests) renumbering(cuts ...history.Span) (messages, mostNew int) {
	crossing := map[string]bool{}
	for _, e := range r.deliveries() {
		if slices.ContainsFunc(cuts, func(cut history.Span) bool { return e.Start <= cut.End && cut.Start <= e.End }) {
			crossing[e.Message] = true
		}
	}
	all, onA, onB := r.numbers(), r.on(a).numbers(), r.on(b).numbers()
	for message, shown := range all {
		count := len(shown)
		if crossing[message] {
			count = max(count-1, len(onA[message]), len(onB[message]))
		}
		if count > 1 {
			messages, mostNew = messages+1, max(mostNew, count-1)
		}
	}
	return messages, mostNew
}

// numbers returns those under which each message was shown in an inbox.
func (r requests) numbers() map[string][]history.Number {
	numbers := map[string][]history.Number{}
	for _, e := range r {
		if e.View == nil || e.Folder != chaos.Inbox {
			continue
		}
		for _, entry := range e.View.Entries {
			if number := (history.Number{Validity: e.View.Validity, UID: entry.UID}); !slices.Contains(numbers[entry.Message], number) {
				numbers[entry.Message] = append(numbers[entry.Message], number)
			}
		}
	}
	return numbers
}

func (j *judge) noRenumbering(r requests) {
	messages, _ := r.renumbering()
	j.atMost("renumbered", messages, 0)
}

// newUIDs allows each message so many.
func (j *judge) newUIDs(r requests, limit int, cuts ...history.Span) {
	_, most := r.renumbering(cuts...)
	j.atMost("most_new_uids", most, limit)
}

func (j *judge) noLinkEnds(spans ...history.Span) {
	ended := 0
	for _, span := range spans {
		ended += j.links.ended(span)
	}
	j.atMost("links_ended", ended, 0)
}

func timeOf(t history.Time) time.Time { return time.Unix(0, int64(t)) }
