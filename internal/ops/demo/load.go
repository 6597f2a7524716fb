package demo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"twinbox.dev/twinbox/internal/support/client"
)

var subjects = []string{"Lunch on Friday?", "Your invoice", "Minutes of the meeting", "Holiday photos", "Re: the roof", "Tickets for Saturday"}

// startLoad trickles mail into the first user's inbox, slowly enough to follow by eye, with a
// reader on each side. The other users get more, for the plots.
func (p *pair) startLoad(ctx context.Context) {
	for i, s := range p.sides {
		send := func(to string) {
			subject := fmt.Sprintf("%s (via %s, %s)", subjects[rand.N(len(subjects))], s.config.SideName, time.Now().Format(time.TimeOnly))
			_ = s.deliver(to, fmt.Sprint("load", rand.Uint64()), subject, "This is the demo's load.") // the side may have been killed
		}
		go repeat(ctx, 4*time.Second, func() { send(p.user(0)) })
		go repeat(ctx, time.Duration(i+2)*15*time.Millisecond, func() { send(p.user(1 + rand.N(users-1))) })
		go repeat(ctx, 500*time.Millisecond, func() { s.read(p.user(0)) })
	}
}

func repeat(ctx context.Context, about time.Duration, do func()) {
	for ctx.Err() == nil {
		do()
		time.Sleep(about/2 + rand.N(about))
	}
}

func (s *side) read(user string) {
	c, err := client.DialIMAP(s.config.IMAP.Listen.Port(), time.Minute)
	if err != nil {
		return
	}
	defer c.Close()
	if c.Login(user, password) == nil {
		c.Do("EXAMINE INBOX")
	}
}
