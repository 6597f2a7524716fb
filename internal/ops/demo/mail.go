package demo

import (
	"context"
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/support/client"
)

const sender = "postmaster@example.test"

// open waits until the pair serves and, on the first run, gives it some mail.
func (p *pair) open(ctx context.Context) error {
	for _, s := range p.sides {
		if err := s.waitReady(ctx); err != nil {
			return err
		}
	}
	return p.once("welcomed", func(path string) error {
		letters := []struct{ subject, text string }{
			{"Welcome to Twinbox", "Every mailbox here lives on two servers, and you can use either."},
			{"The same on both sides", "Flag, move or delete this on one side, and then look at the other."},
			{"Try an outage", "Kill a side and carry on with the other. The first catches up by itself."},
		}
		for i, letter := range letters {
			s := p.sides[i%2]
			for _, account := range p.accounts() {
				if err := s.deliver(account.Name, fmt.Sprint("welcome", i), letter.subject, letter.text); err != nil {
					return fmt.Errorf("delivering the first mail to %s: %w", s.name, err)
				}
			}
		}
		return touch(path)
	})
}

func (s *side) deliver(to, id, subject, text string) error {
	return deliverAt(s.config.LMTP.Listen.Port(), s.config.SideName, to, id, subject, text)
}

func deliverAt(address, side, to, id, subject, text string) error {
	c, err := client.DialLMTP(address, time.Minute)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.Deliver(sender, to, fmt.Appendf(nil, "From: Twinbox <%s>\r\nTo: <%s>\r\nSubject: %s\r\nDate: %s\r\nMessage-ID: <%s.%s>\r\n\r\n"+
		"%s\r\n\r\nThis message came in on side %s.\r\n",
		sender, to, subject, time.Now().Format(time.RFC1123Z), id, to, text, side))
}
