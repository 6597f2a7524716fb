package scenario

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// crossingFor is how long the bodies cross before the link fails.
const crossingFor = 4 * time.Second

type mbsync struct {
	Mbit     float64 `default:"10" help:"The link's width."`
	Messages int     `default:"1000" help:"The backlog of mbsync's account."`
}

func (c *mbsync) needs() needs { return needs{accounts: 1} }

// play has mbsync follow side b, which has heard of mail whose bodies it lacks when the link
// fails. mbsync asks for no UID twice, so it never gets a message that was refused under a UID that stands.
func (c *mbsync) play(s *stage) func(*judge) {
	account, dir := s.Accounts[0], filepath.Join(s.Dir, "mbsync")
	defer os.RemoveAll(dir)
	sync := func() error {
		ctx, cancel := context.WithTimeout(s.ctx, s.Patience)
		defer cancel()
		return load.Mbsync(ctx, dir, s.Sides[b].IMAP, account, s.Password)
	}
	const old = 10
	s.fill(old, s.Accounts, a)
	s.try(sync())
	s.awaitSafe()

	start := s.kill(b)
	s.fill(c.Messages, s.Accounts, a)
	widen := s.narrow(c.Mbit)
	s.relink(s.comeBack(start))
	t := s.startTraffic()
	t.repeat(time.Second/2, func() { _ = sync() }) // it may fail now and then, so long as it ends right
	s.sleep(crossingFor)
	status, err := watch.Status(s.ctx, s.admin[a])
	s.try(err)
	heal := s.silence()
	s.sleep(4 * history.Lease)
	apart, _ := readMaildir(dir)
	heal()
	s.awaitSafe()
	t.end()
	widen()
	s.try(s.AwaitLink(s.ctx))
	s.try(sync())
	held, err := readMaildir(dir)
	s.try(err)

	return func(j *judge) {
		j.figure("messages", old+c.Messages)
		j.atLeast("on_one_disk_at_the_cut", int(status[0].Backlog.Messages), 1)
		j.figure("held_while_apart", len(apart))
		missing, doubled, changed := 0, 0, 0
		for _, e := range j.all.deliveries() {
			switch copies := held[e.Message]; {
			case len(copies) == 0:
				missing++
			case len(copies) > 1:
				doubled++
			case copies[0] != e.Sum:
				changed++
			}
		}
		j.atMost("missing", missing, 0)
		j.atMost("doubled", doubled, 0)
		j.atMost("changed", changed, 0)
	}
}

// readMaildir returns, by message, the sum of each copy as it was sent.
func readMaildir(dir string) (map[string][]string, error) {
	held := map[string][]string{}
	err := load.ReadMaildir(dir, func(text []byte) error {
		token, _ := mail.TokenOf(text)
		name := strconv.FormatUint(uint64(token), 10)
		held[name] = append(held[name], chaos.SumOf(text))
		return nil
	})
	return held, err
}
