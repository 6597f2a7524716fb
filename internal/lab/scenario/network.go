package scenario

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/sites"
	"twinbox.dev/twinbox/internal/lab/watch"
)

type network struct {
	Fault   string        `enum:"mtu,flap,loss,path,break,none" default:"mtu" help:"What is wrong: ${enum}."`
	Towards string        `enum:"a,b,both" default:"both" help:"Which side the packets don't reach: ${enum}."`
	Length  time.Duration `default:"30s" help:"Of the fault."`
	Rate    float64       `default:"20" help:"Deliveries a second to each side."`

	MTU     int           `name:"mtu" default:"1420" help:"For mtu: longer packets are lost."`
	Down    time.Duration `default:"370ms" help:"For flap."`
	Up      time.Duration `default:"170ms" help:"For flap."`
	Percent int           `default:"20" help:"For loss."`
	Paths   int           `default:"4" help:"For path: one in so many loses all of its connections' packets."`

	sites.Line

	// until, for a test, takes the place of Length and of the limits on time.
	until func(context.Context, *stage) error
}

const (
	badNetworkWait = 4 * time.Second
	recoveryLimit  = 10 * time.Second
)

func (c *network) needs() needs {
	return needs{accounts: 12, line: &c.Line, untimed: c.until != nil || c.Fault == "none"}
}

func (c *network) cause(l *chaos.Lab) chaos.Repair {
	towards := map[string][]history.Side{"a": {a}, "b": {b}, "both": {a, b}}[c.Towards]
	switch c.Fault {
	case "mtu":
		return l.Drop(fmt.Sprint("meta length gt ", c.MTU), towards...)
	case "flap":
		return l.Flap(c.Down, c.Up, towards...)
	case "loss":
		return l.Drop(fmt.Sprint("numgen random mod 100 lt ", c.Percent), towards...)
	case "path":
		return l.Drop(fmt.Sprint("symhash mod ", c.Paths, " == 0"), towards...)
	case "break":
		return l.Drop("", towards...)
	}
	return l.Narrow(0) // which only tells the checker that the line may be too narrow for the mail
}

// play has the MTA deliver to both sides, and keeps the clients on one, as the runbook advises. The fault begins in mid-link.
func (c *network) play(s *stage) func(*judge) {
	t := s.startTraffic()
	t.follow(a, s.Accounts)
	t.deliver(a, s.Accounts, c.Rate)
	t.deliver(b, s.Accounts, c.Rate)
	s.sleep(time.Second)
	began := s.Now()
	heal := s.onLink(history.Link, "the fault begins: "+c.Fault, healLink, c.cause)
	if c.until == nil {
		s.sleep(c.Length)
	} else {
		s.await("the servers to deal with it", func(ctx context.Context) error { return c.until(ctx, s) })
	}
	var reason string
	if c.Fault == "mtu" { // asking takes seconds, which would lengthen a short break
		reason = s.whyApart(a)
	}
	heal()
	fault := s.since(began)
	recovery := history.Span{Start: fault.End, End: c.recover(s, fault.End)}
	s.sleep(time.Second)
	t.end()
	end := s.Now()

	return func(j *judge) {
		during := j.all.begun(history.Span{Start: began, End: recovery.End})
		j.atMost("deliveries_refused", during.deliveries().refused(), 0)
		renumbered, mostNew := j.all.renumbering()
		j.figure("renumbered", renumbered)
		j.atMost("most_uids", 1+mostNew, 2)
		if c.until != nil {
			return
		}
		crossings := j.all.crossings(fault, end)
		j.median("crossing", crossings)
		j.figure("crossing_p90_ms", crossings.Quantile(0.9).Milliseconds())
		j.atMost("linked_after_ms", int(recovery.Length().Milliseconds()), int(recoveryLimit.Milliseconds()))
		c.judgeFault(j, during, fault, reason)
	}
}

// recover returns when the sides are linked again. After a cut, promise `visible` gives them 2 s; after flapping or loss, recoveryLimit does instead.
func (c *network) recover(s *stage, healed history.Time) history.Time {
	if c.Fault == "flap" || c.Fault == "loss" {
		trust := s.onLink(history.Link, "the sides distrust the network", "they are linked", (*chaos.Lab).Distrust)
		defer trust()
	}
	return s.relink(healed)
}

func (c *network) judgeFault(j *judge, during requests, fault history.Span, reason string) {
	if c.Fault == "none" {
		j.noLinkEnds(fault)
		return
	}
	j.quantile("longest_wait", during.waits(), 1, badNetworkWait)
	j.figure("links_ended", j.links.ended(fault))
	if c.Fault == "path" {
		j.atMost("apart_ms", int(j.links.longestApart(fault).Milliseconds()), int(recoveryLimit.Milliseconds()))
	}
	if c.Fault == "mtu" && !strings.Contains(reason, "MTU") {
		j.miss("status says nothing of the MTU, but %q", reason)
	}
}

// whyApart returns what a side's status says of that.
func (s *stage) whyApart(side history.Side) string {
	sides, err := watch.Status(s.ctx, s.admin[side])
	s.try(err)
	return sides[0].Trouble + sides[1].Trouble
}

// crossings returns, for the mail that b took during a span, how long it was until a client of a had read it, or else until the end.
func (r requests) crossings(during history.Span, end history.Time) *load.Latencies {
	read := map[string]history.Time{}
	for _, e := range r.on(a) {
		if e.Op == history.Fetch && e.Outcome == history.OK {
			read[e.Message] = min(e.End, cmp.Or(read[e.Message], end))
		}
	}
	times := new(load.Latencies)
	for _, e := range r.on(b).deliveries().begun(during) {
		times.Add(timeOf(e.Start), history.Span{Start: e.Start, End: cmp.Or(read[e.Message], end)}.Length())
	}
	return times
}
