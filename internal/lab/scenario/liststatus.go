package scenario

import (
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/support/client"
)

type listStatus struct {
	Folders   int           `default:"500" help:"In the account."`
	RoundTrip time.Duration `default:"40ms" help:"Of the link."`
	Rate      float64       `default:"50" help:"Deliveries a second to its inbox, on each side."`
	Duration  time.Duration `default:"15s" help:"How long to go on listing."`
}

func (c *listStatus) needs() needs { return needs{accounts: 1} }

func (c *listStatus) play(s *stage) func(*judge) {
	account := s.Accounts[0]
	s.say("making %d folders", c.Folders)
	var making errgroup.Group
	making.SetLimit(fillConnections)
	for i := range c.Folders {
		making.Go(func() error {
			return s.Visit(a, account, func(session *chaos.Session) error { return session.Create(fmt.Sprint("Folder", i)) })
		})
	}
	s.try(making.Wait())
	s.lengthen(c.RoundTrip)
	began, t := s.Now(), s.startTraffic()
	var took load.Latencies
	for _, side := range history.Sides() {
		t.deliver(side, s.Accounts, c.Rate)
		t.open(side, s.Accounts, 2)
		t.repeat(time.Second, func() {
			asked := time.Now()
			s.try(c.list(s, side, account))
			took.Add(asked, time.Since(asked))
		})
	}
	s.sleep(c.Duration)
	t.end()
	run := s.since(began)
	s.lengthen(0)

	return func(j *judge) {
		j.figure("lists", took.Len())
		j.median("list", &took)
		j.quantile("longest_list", &took, 1, history.WaitLimit)
		j.fresh(j.all)
		j.noLinkEnds(run)
	}
}

// list asks for the status of every folder in one command (RFC 5819).
func (c *listStatus) list(s *stage, side history.Side, account string) error {
	conn, err := client.DialIMAP(s.Sides[side].IMAP, s.Patience)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.Login(account, s.Password); err != nil {
		return err
	}
	statuses := 0
	conn.Send(`LIST "" "*" RETURN (STATUS (MESSAGES UNSEEN UIDNEXT HIGHESTMODSEQ))`)
	_, err = conn.WaitEach(func(r client.Response) {
		if r.Kind == "STATUS" {
			statuses++
		}
	})
	if err == nil && statuses <= c.Folders {
		err = fmt.Errorf("LIST-STATUS on %s gave the status of only %d folders", side, statuses)
	}
	return err
}
