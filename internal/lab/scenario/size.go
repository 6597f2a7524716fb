package scenario

import (
	"cmp"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	// The longest keyword, and how many of those a message may have (docs/imap.md).
	longestKeyword, mostKeywords = 255, 60
	storedKeywords               = 160
)

type size struct {
	Of       string  `enum:"message,store,views,promotion,rebuild" default:"message" help:"message: one huge one, whose recipient polls. store: one STORE of many keywords on a whole large folder. views: an account that is huge, and full of keywords, after an outage. promotion: the same, but half of it came to each side of a partition. rebuild: a huge account, and an empty disk."`
	Mbit     float64 `default:"-1" help:"The link's width, or 0 for no limit. 2 is about 256 KiB/s. By default 100 for a message, and else no limit."`
	MiB      int     `name:"mib" default:"50" help:"The size of the message."`
	Messages int     `help:"The size of the account. By default 100,000 for store, 75,000 for views and promotion, and 1,000,000 for rebuild."`
}

func (c *size) needs() needs { return needs{accounts: 40} }

func (c *size) play(s *stage) func(*judge) {
	mbit := c.Mbit
	if mbit < 0 {
		mbit = map[string]float64{"message": 100}[c.Of]
	}
	messages := cmp.Or(c.Messages, map[string]int{"store": 100_000, "views": 75_000, "promotion": 75_000, "rebuild": 1_000_000}[c.Of])
	var end repair
	switch c.Of {
	case "store":
		s.large.grow(a, messages, "")
		s.awaitSafe()
	case "views":
		s.awaitSafe()
		end = s.kill(b)
		s.large.grow(a, messages, keywords(mostKeywords, longestKeyword))
	case "promotion":
		s.awaitSafe()
		end = s.cut()
		for _, side := range history.Sides() {
			s.large.grow(side, messages/2, keywords(mostKeywords, longestKeyword))
		}
	case "rebuild":
		s.large.grow(a, messages, "")
		s.awaitSafe()
		end = s.replaceDisk(b)
	}
	widen := s.narrow(mbit)
	began := s.Now()
	if end != nil {
		began = s.comeBack(end)
	}
	s.relink(began)

	// The other accounts are read on both sides, so that a break would renumber their mail.
	rate := 20.0
	if mbit > 0 {
		rate = min(rate, bytesPerSecond(mbit)/10/mail.MeanSize)
	}
	t := s.everyday(rate, a, b)
	var owner *load.Latencies
	if c.Of == "message" {
		c.sendMessage(s, t)
	} else {
		owner = s.large.poll(t, a)
		s.large.poll(t, b)
	}
	if c.Of == "store" {
		s.say("storing %d keywords in each message", storedKeywords)
		s.try(s.large.session(a, func(conn *client.IMAP, _ client.Folder) error {
			return do(conn, "STORE 1:* +FLAGS.SILENT (%s)", keywords(storedKeywords, 8))
		}))
	}
	s.awaitSafe()
	crossing := s.since(began)
	s.sleep(2 * history.Lease)
	t.end()
	run := s.since(began)
	widen()

	return func(j *judge) {
		j.figure("of", c.Of)
		j.seconds("safe", crossing)
		j.noLinkEnds(run)
		j.noRenumbering(j.all)
		j.atMost("refused", j.all.on(a).begun(run).refused(), 0)
		j.figure("others_p99_ms", j.all.of(s.Accounts[1:]).on(a).begun(run).waits().Quantile(0.99).Milliseconds())
		if c.Of == "rebuild" {
			j.quantile("owner_longest_wait", owner, 1, history.WaitLimit)
		} else if owner != nil { // who waits for their own command, or for their own account's facts
			j.figure("owner_longest_wait_ms", owner.Quantile(1).Milliseconds())
		}
	}
}

// sendMessage delivers the huge message to the first account, which polls on both sides.
func (c *size) sendMessage(s *stage, t *traffic) {
	recipient := s.Accounts[0]
	for _, side := range history.Sides() {
		t.repeat(time.Second/4, func() {
			_ = s.Visit(side, recipient, func(session *chaos.Session) error { // the record has the error
				_, err := session.Glance(chaos.Work, firstScreen)
				return err
			})
		})
	}
	s.sleep(history.Lease)
	s.say("delivering %d MiB", c.MiB)
	// Not to the inbox, whose readers would download it.
	s.try(s.Deliver(a, recipient, chaos.Work, s.message(c.MiB<<20)))
}
