package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

type flagging struct {
	Sessions int           `default:"64" help:"How many, each in an account of its own. About half are on their account's home side."`
	Pause    time.Duration `help:"The mean time between an answer and that session's next STORE."`
	Duration time.Duration `default:"10s" help:"How long to go on."`
	Alone    bool          `help:"Take side b down first."`
}

func (f *flagging) accounts() int { return f.Sessions }

func (f *flagging) run(ctx context.Context, r *rig) error {
	if err := r.furnish(ctx, func(int) int { return 1 }); err != nil {
		return err
	}
	sideOf := usualSide
	if f.Alone {
		r.takeDown()
		sideOf = func(int) wire.Side { return wire.A }
	}
	sessions := make([]*client.IMAP, f.Sessions)
	for account := range sessions {
		c, err := r.login(sideOf(account), account)
		if err != nil {
			return err
		}
		defer c.Close()
		if _, err := do(c, "SELECT INBOX"); err != nil {
			return err
		}
		sessions[account] = c
	}

	var all, home, away load.Latencies
	var working errgroup.Group
	began := r.mark()
	stop, cancel := context.WithTimeout(ctx, f.Duration)
	defer cancel()
	for account, c := range sessions {
		own := &away
		if int(mailbox.Home(r.user(account))) == int(sideOf(account)) {
			own = &home
		}
		working.Go(func() error { return f.toggle(stop, r, c, &all, own) })
	}
	if err := working.Wait(); err != nil {
		return err
	}
	r.figures.add("stores_per_s", float64(all.Len())/time.Since(began.at).Seconds())
	r.figures.addLatencies("store", &all)
	r.figures.addLatencies("home", &home)
	r.figures.addLatencies("away", &away)
	r.addCosts(began, r.mark(), int64(all.Len()))
	if err := r.repair(ctx); err != nil {
		return err
	}
	return r.checkAll(ctx, r.Patience)
}

// toggle sets a flag and clears it again, until stop ends.
func (f *flagging) toggle(stop context.Context, r *rig, c *client.IMAP, times ...*load.Latencies) error {
	for stop.Err() == nil {
		for _, sign := range "+-" {
			_ = load.Sleep(stop, time.Duration(r.intN(2*int(f.Pause)+1))) // the flag must end as it began
			began := time.Now()
			answer, err := c.Do(`STORE 1 %cFLAGS (\Flagged)`, sign)
			if err != nil {
				return err
			}
			for _, t := range times {
				t.Add(began, time.Since(began))
			}
			told := answer.Messages()
			if len(told) != 1 || slices.Contains(told[0].Flags, `\Flagged`) != (sign == '+') {
				return fmt.Errorf("%w: STORE %cFLAGS got %+v", errWrong, sign, answer)
			}
		}
	}
	return nil
}
