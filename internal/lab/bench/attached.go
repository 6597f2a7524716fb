package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// attached is the clients that stay logged in through a catch-up. Each has an account to itself, so each answer can be checked.
type attached struct {
	opener  *opener
	clients []attachedClient

	linked atomic.Bool

	commands load.Latencies
	moves    load.Latencies // from connecting to the other side until the inbox is selected there
	wrong    atomic.Int64
	first    atomic.Pointer[error] // of the wrong answers
}

type attachedClient struct {
	rig     *rig
	account int
	side    wire.Side
	session *client.IMAP
}

// attach logs in so many clients, and selects their inboxes.
func attach(ctx context.Context, o *opener, count int, staysOn func(account int) (wire.Side, bool)) (*attached, error) {
	r, all := o.live.rig, &attached{opener: o}
	accounts := make([]int, o.mailboxes)
	for i := range accounts {
		accounts[i] = i
	}
	r.shuffle(accounts)
	for _, account := range accounts {
		if side, stays := staysOn(account); stays && len(all.clients) < count {
			all.clients = append(all.clients, attachedClient{rig: r, account: account, side: side})
		}
	}
	return all, r.each(ctx, "attaching clients", len(all.clients), func(_ context.Context, i int) error {
		return all.clients[i].connect(all.clients[i].side)
	})
}

func (all *attached) hangUp() {
	for i := range all.clients {
		all.clients[i].hangUp()
	}
}

// run sends so many commands a second, or fewer while clients wait for answers. Once the sides are linked, every other client moves to the other side.
func (all *attached) run(stop context.Context, rate float64) error {
	if len(all.clients) == 0 {
		return nil
	}
	clients, stop := errgroup.WithContext(stop)
	clients.Go(func() error {
		all.linked.Store(all.awaitLink(stop) == nil)
		return nil
	})
	between := time.Duration(float64(time.Second) / rate)
	for i := range all.clients {
		clients.Go(func() error {
			return all.keepBusy(stop, &all.clients[i], i%2 == 1, between*time.Duration(len(all.clients)))
		})
	}
	return clients.Wait()
}

// awaitLink returns when a stale answer has become a wrong one. For a server with no status, that is when mail begins to cross.
func (all *attached) awaitLink(ctx context.Context) error {
	admin := all.opener.live.rig.admin
	if admin == "" {
		for all.opener.linked.Load() == nil && load.Sleep(ctx, tick) == nil {
		}
		return ctx.Err()
	}
	return watch.Await(ctx, admin, func(s watch.Side) bool { return s.Linked })
}

func (all *attached) keepBusy(stop context.Context, c *attachedClient, moves bool, every time.Duration) error {
	due := time.Now().Add(time.Duration(c.rig.intN(int(every))))
	for load.Sleep(stop, time.Until(due)) == nil {
		began := time.Now()
		due = began.Add(every)
		err := all.opener.live.unlessHeld(func() error {
			if moves && all.linked.Load() {
				moves = false
				return all.move(c)
			}
			defer func() { all.commands.Add(began, time.Since(began)) }()
			return c.anyCommand()
		})
		if err == nil {
			continue
		}
		err = fmt.Errorf("the client of %s on side %v: %w", c.rig.user(c.account), c.side, err)
		if !errors.Is(err, errWrong) {
			return err
		}
		all.wrong.Add(1)
		all.first.CompareAndSwap(nil, &err)
	}
	return nil
}

// move takes a client to the other side, which must show it all of the outage's mail.
func (all *attached) move(c *attachedClient) error {
	began := time.Now()
	c.hangUp()
	err := c.connect(c.side.Other())
	all.moves.Add(began, time.Since(began))
	if err != nil {
		return err
	}
	_, err = all.opener.look(c.session, c.account, "SELECT")
	if errors.Is(err, tally.ErrBehind) {
		return fmt.Errorf("%w: %w", errWrong, err)
	}
	return err
}

// addFigures also notes the first wrong answer.
func (all *attached) addFigures(r *rig) error {
	if len(all.clients) == 0 {
		return nil
	}
	r.figures.add("sessions", len(all.clients))
	r.figures.addLatencies("command", &all.commands)
	r.figures.addLatencies("move", &all.moves)
	r.figures.add("wrong_commands", all.wrong.Load())
	if first := all.first.Load(); first != nil {
		return r.note(*first)
	}
	return nil
}

func (c *attachedClient) connect(side wire.Side) (err error) {
	c.side = side
	c.session, err = c.rig.login(side, c.account)
	if err == nil {
		_, err = do(c.session, "SELECT INBOX")
	}
	return err
}

func (c *attachedClient) hangUp() {
	if c.session != nil {
		c.session.Close()
	}
}

// anyCommand polls four times in ten, reads the newest message or an old one's flags twice each, and changes an old one twice.
func (c *attachedClient) anyCommand() error {
	roll := c.rig.intN(10)
	if roll >= 6 {
		if e, found := c.anyOldMessage(); found && roll < 8 {
			return c.checkFlags(e)
		} else if found {
			change, _ := c.rig.anyEdit(c.account, &e)
			c.rig.edited.Add(1)
			return change.make(c.session)
		}
	}
	if roll < 2 {
		return c.readNewest()
	}
	_, err := do(c.session, "NOOP")
	return err
}

// anyOldMessage picks from the inbox's mail whose UID both sides had agreed on, so that no promotion can change it.
func (c *attachedClient) anyOldMessage() (_ tally.Entry, found bool) {
	old := slices.DeleteFunc(c.rig.tally.Entries(c.account), func(e tally.Entry) bool { return e.UID == 0 })
	if len(old) == 0 {
		return tally.Entry{}, false
	}
	return old[c.rig.intN(len(old))], true
}

func (c *attachedClient) checkFlags(e tally.Entry) error {
	fetched, err := do(c.session, fmt.Sprintf("UID FETCH %d (FLAGS)", e.UID))
	if err != nil {
		return err
	}
	for _, m := range slices.Backward(fetched.Messages()) {
		if m.UID == e.UID && tally.ParseFlags(m.Flags) == e.Flags {
			return nil
		}
	}
	return fmt.Errorf("%w: UID %d is not there with the flags %v", errWrong, e.UID, e.Flags.Names())
}

// readNewest is most likely for a body of the backlog, which the side may have to get from its peer.
func (c *attachedClient) readNewest() error {
	fetched, err := do(c.session, "UID FETCH * (BODY.PEEK[])")
	if err != nil {
		return err
	}
	for _, m := range fetched.Messages() {
		if m.Body == nil {
			continue // news of another message's flags
		}
		token, _ := mail.TokenOf(m.Body)
		if _, err := c.rig.tally.Source(token).Check(m.Body); err != nil {
			return fmt.Errorf("%w: UID %d: %w", errWrong, m.UID, err)
		}
		if !slices.ContainsFunc(c.rig.tally.Entries(c.account), func(e tally.Entry) bool { return e.Token == token && e.Folder == tally.Inbox }) {
			return fmt.Errorf("%w: UID %d is message %d, which has left the inbox or is someone else's", errWrong, m.UID, token)
		}
	}
	return nil
}
