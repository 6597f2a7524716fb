package scenario

import (
	"cmp"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/mail"
)

const (
	openLimit = time.Second
	// factBytes is about what a message's fact and number take on the link.
	factBytes = 300
)

type backlog struct {
	Mbit     float64 `default:"100" help:"The link's width. 2 is about 256 KiB/s."`
	After    string  `enum:"outage,partition" default:"outage" help:"outage: side b was down. partition: both sides took mail, and were read."`
	MiB      int     `name:"mib" help:"The backlog. By default what the link carries in half a minute, up to 1,500."`
	Accounts int     `default:"500" help:"The accounts that share it."`
	Large    int     `default:"-1" help:"New messages in one more account, whose owner polls. By default as many as take the link 3 s for their facts alone, up to 200,000."`
}

func (c *backlog) needs() needs { return needs{accounts: c.Accounts} }

func (c *backlog) play(s *stage) func(*judge) {
	width := bytesPerSecond(c.Mbit)
	messages := cmp.Or(c.MiB<<20, min(int(30*width*4/3), 1500<<20)) / mail.MeanSize // base64 shrinks by a quarter
	large := c.Large
	if large < 0 {
		large = min(int(3*width/factBytes), 200_000)
	}
	// Opens take up to a third of the link, and live mail a tenth.
	opens, live := min(width/3/mail.MeanSize, 100), min(width/10/mail.MeanSize, 100)
	accounts := s.Accounts[:min(len(s.Accounts), max(1, messages/4))]

	s.awaitSafe()
	var end repair
	took, lacking, newUIDs := []history.Side{a}, []history.Side{b}, 0
	if c.After == "outage" {
		end = s.kill(b)
	} else {
		end, took, lacking, newUIDs = s.cut(), []history.Side{a, b}, []history.Side{a, b}, 1
	}
	s.fill(messages, accounts, took...)
	s.large.grow(a, large, "")
	widen := s.narrow(c.Mbit)

	// Clients are at work already when the sides meet. Those of a side that took mail show it, so that a renumbering would be seen.
	before := s.startTraffic()
	for _, side := range took {
		before.open(side, accounts, opens)
	}
	s.sleep(2 * time.Second)
	before.end()
	t := s.startTraffic()
	t.deliver(a, accounts, live)
	for _, side := range lacking {
		t.open(side, accounts, opens)
	}
	owner := s.large.poll(t, b)
	back := s.comeBack(end)
	s.awaitSafe()
	catchUp := s.since(back)
	s.sleep(2*history.Current - catchUp.Length())
	run := s.since(back)
	t.end()
	widen()

	return func(j *judge) {
		j.figure("after", c.After)
		j.figure("mbit", c.Mbit)
		j.figure("messages", messages)
		j.seconds("safe", catchUp)
		opened := t.opened.Between(timeOf(run.Start), timeOf(run.End))
		j.figure("opens", opened.Len())
		j.median("open", opened)
		j.quantile("open_p99", opened, 0.99, openLimit)
		j.atMost("refused", j.all.begun(run).refused(), 0)
		j.fresh(j.all.begun(history.Span{Start: back + history.Time(history.Current), End: run.End}))
		j.newUIDs(j.all, newUIDs)
		j.noLinkEnds(run)
		j.figure("large_account", large)
		j.figure("its_longest_wait_ms", owner.Quantile(1).Milliseconds())
	}
}
