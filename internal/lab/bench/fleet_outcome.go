package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
)

const (
	periodLength = 10 * time.Second
	maxExamples  = 5
	maxMisses    = 50
)

// An outcome is what one or more machines found. It is saved as JSON.
type outcome struct {
	Seed  uint64
	Parts int
	Done  []int // the parts that are in it

	Accounts                           int
	Seconds, TailSeconds, CheckSeconds float64
	Messages, Bytes, InTime, Checked   int64 // InTime: acknowledged before the run's end
	Retries, RefusedSessions, Wrong    int64
	Periods                            []period
	Pairs                              []*pairStory
	Faults                             []fault
	Moves                              []move
	Unrouted                           []incident // questions that the router did not answer
	Routers                            []routerCost
	Proxied                            proxied
	Examples                           []string // of Wrong
	Failures                           []string
}

// A period has the times of what began in it.
type period struct{ Ack, Lag, Session load.Histogram }

func (p *period) merge(other period) {
	p.Ack.Merge(other.Ack)
	p.Lag.Merge(other.Lag)
	p.Session.Merge(other.Session)
}

func (o *outcome) period(i int) *period {
	for len(o.Periods) <= i {
		o.Periods = append(o.Periods, period{})
	}
	return &o.Periods[i]
}

func (o *outcome) add(m *member, start time.Time) {
	o.Messages += m.rig.delivered.Load()
	o.Bytes += m.rig.deliveredBytes.Load()
	o.Retries += m.rig.sender.Retries.Load()
	o.RefusedSessions += m.refused.Load()
	at := func(began time.Time) *period { return o.period(int(max(0, began.Sub(start)/periodLength))) }
	for began, took := range m.ack.All() {
		if at(began).Ack.Add(took); began.Add(took).Sub(start).Seconds() <= o.Seconds {
			o.InTime++
		}
	}
	for began, took := range m.lag.All() {
		at(began).Lag.Add(took)
	}
	for began, took := range m.sessions.All() {
		at(began).Session.Add(took)
	}
}

func (o *outcome) noteWrong(err error) {
	if o.Wrong++; len(o.Examples) < maxExamples {
		o.Examples = append(o.Examples, err.Error())
	}
}

func mergeOutcomes(paths []string) (*outcome, error) {
	var sum outcome
	for _, path := range paths {
		var o outcome
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &o)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		sum.merge(o)
	}
	slices.Sort(sum.Done)
	if len(sum.Done) != sum.Parts || len(slices.Compact(slices.Clone(sum.Done))) != sum.Parts {
		sum.Failures = append(sum.Failures, fmt.Sprintf("the run had %d parts, but the files hold %v", sum.Parts, sum.Done))
	}
	return &sum, nil
}

func (o *outcome) merge(part outcome) {
	o.Seed, o.Parts, o.Seconds, o.Done = part.Seed, part.Parts, part.Seconds, append(o.Done, part.Done...)
	o.Pairs, o.Faults, o.Moves = append(o.Pairs, part.Pairs...), append(o.Faults, part.Faults...), append(o.Moves, part.Moves...)
	o.Unrouted, o.Routers = append(o.Unrouted, part.Unrouted...), append(o.Routers, part.Routers...)
	o.Proxied.Messages += part.Proxied.Messages
	o.Proxied.Deferrals += part.Proxied.Deferrals
	o.Proxied.Sessions += part.Proxied.Sessions
	o.Accounts += part.Accounts
	o.TailSeconds, o.CheckSeconds = max(o.TailSeconds, part.TailSeconds), max(o.CheckSeconds, part.CheckSeconds)
	o.Messages += part.Messages
	o.Bytes += part.Bytes
	o.InTime += part.InTime
	o.Checked += part.Checked
	o.Retries += part.Retries
	o.RefusedSessions += part.RefusedSessions
	o.Wrong += part.Wrong
	o.Examples, o.Failures = append(o.Examples, part.Examples...), append(o.Failures, part.Failures...)
	for i, p := range part.Periods {
		o.period(i).merge(p)
	}
}

// print writes the course of the run to progress, and one line of figures to out. It returns what went wrong.
func (o *outcome) print(out, progress io.Writer) error {
	var whole period
	table := tabwriter.NewWriter(progress, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "from s\tdeliveries\tack p50 ms\tack p99 ms\tlag p99 ms\tlag max ms\tsession p99 ms\t")
	for i, p := range o.Periods {
		whole.merge(p)
		fmt.Fprintf(table, "%.0f\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t\n", float64(i)*periodLength.Seconds(), p.Ack.Len(),
			milliseconds(p.Ack.Quantile(0.5)), milliseconds(p.Ack.Quantile(0.99)),
			milliseconds(p.Lag.Quantile(0.99)), milliseconds(p.Lag.Quantile(1)), milliseconds(p.Session.Quantile(0.99)))
	}
	_ = table.Flush()

	rate := float64(o.InTime+o.Proxied.Messages) / o.Seconds
	f := figures{{"pairs", len(o.Pairs)}, {"accounts", o.Accounts}, {"messages", o.Messages},
		{"mean_bytes", o.Bytes / max(o.Messages, 1)}, {"acked_per_s", rate},
		{"per_pair_per_s", rate / float64(max(len(o.Pairs), 1))}, {"tail_s", o.TailSeconds}}
	f.addLatencies("ack", whole.Ack)
	f.addLatencies("lag", whole.Lag)
	f.addLatencies("session", whole.Session)
	f.addUsage("idle", o.usages(func(s sideStory) *usage { return s.Idle }))
	f.addUsage("busy", o.usages(func(s sideStory) *usage { return s.Busy }))
	o.addRouting(&f)
	judged := o.judge()
	f = append(f, judged.figures()...)
	f = append(f, figures{{"retries", o.Retries}, {"refused_sessions", o.RefusedSessions},
		{"checked", o.Checked}, {"check_s", o.CheckSeconds}, {"wrong_mailboxes", o.Wrong}}...)
	var err error
	switch {
	case o.Wrong > 0:
		err = fmt.Errorf("%w in %d mailboxes, such as:\n%s", errWrong, o.Wrong, strings.Join(o.Examples, "\n"))
	case len(o.Failures) > 0:
		err = errors.New(strings.Join(o.Failures, "\n"))
	case o.Checked != o.Messages:
		err = fmt.Errorf("only %d of %d messages were checked", o.Checked, o.Messages)
	}
	if n := len(judged.misses); n > 0 {
		err = errors.Join(err, fmt.Errorf("%d misses, such as:\n%s", n, strings.Join(judged.misses[:min(n, maxMisses)], "\n")))
	}
	f.addResult(err)
	fmt.Fprintf(out, "bench=fleet seed=%d %v\n", o.Seed, f)
	return err
}

func (o *outcome) usages(which func(sideStory) *usage) (all []usage) {
	for _, p := range o.Pairs {
		for _, s := range p.Sides {
			if u := which(s); u != nil {
				all = append(all, *u)
			}
		}
	}
	return all
}

// addUsage adds the mean for one process, and the most memory.
func (f *figures) addUsage(name string, all []usage) {
	if len(all) == 0 {
		return
	}
	var cpu, rss, most float64
	for _, u := range all {
		cpu, rss, most = cpu+u.CPUPercent, rss+u.RSSMiB, max(most, u.RSSMiB)
	}
	f.add(name+"_cpu_percent", cpu/float64(len(all)))
	f.add(name+"_rss_mib", rss/float64(len(all)))
	f.add(name+"_most_rss_mib", most)
}

func (o *outcome) addRouting(f *figures) {
	var slowest float64
	var atRest []usage
	for _, r := range o.Routers {
		slowest, atRest = max(slowest, r.LoadSeconds), append(atRest, r.usage)
	}
	if len(atRest) > 0 {
		f.add("router_load_s", slowest)
		f.addUsage("router_idle", atRest)
	}
	if p := o.Proxied; p != (proxied{}) {
		*f = append(*f, figures{{"postfix_messages", p.Messages}, {"postfix_deferrals", p.Deferrals}, {"nginx_sessions", p.Sessions}}...)
	}
	var moves load.Histogram
	for _, m := range o.Moves {
		moves.Add(m.End.Sub(m.Start))
	}
	f.addLatencies("move", moves)
}
