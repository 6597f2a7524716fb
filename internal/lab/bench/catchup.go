package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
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

// The six-hour outage of journal/main-job.md. The default is a twentieth of it.
const (
	fullMailboxes, fullDeepMailboxes, fullMessages = 400_000, 5000, 900_000
	defaultShrink                                  = 20
)

type catchup struct {
	Shape string `enum:"wide,deep,split,rebuild,two" default:"split" help:"wide: side b was down. deep: the same, in few mailboxes. split: a partition, with work and readers on both sides. rebuild: side b returns with an empty disk. two: two changes to one large folder."`
	// Full measures the size that is promised in 60 s: the split shape took 47 s. It is off because of the disk that it needs. Use it
	// before a release. See journal/cost-of-the-fixes.md.
	Full      bool    `help:"A six-hour outage: 900,000 messages in 400,000 mailboxes (deep: 5,000), which takes 65 GB. By default a twentieth."`
	Mailboxes int     `help:"Mailboxes that change."`
	Messages  int     `help:"Messages delivered during the outage: one to each mailbox, and the rest by Zipf's law."`
	Depth     int     `help:"Small messages that each of them holds beforehand. By default 1 (two: 100,000)."`
	Unchanged int     `help:"Further mailboxes, with one small message each, that don't change."`
	Live      float64 `default:"500" help:"Deliveries a second during the catch-up."`
	Opens     float64 `default:"50" help:"Changed mailboxes opened a second during the catch-up."`
}

// AfterApply is called by kong, and fills in the sizes that depend on the shape.
func (c *catchup) AfterApply() error {
	mailboxes, messages, depth := fullMailboxes, fullMessages, 1
	if c.Shape == "deep" {
		mailboxes = fullDeepMailboxes
	}
	if !c.Full {
		mailboxes, messages = mailboxes/defaultShrink, messages/defaultShrink
	}
	if c.Shape == "two" {
		mailboxes, depth = 1, 100_000
	} else if c.Shape != "deep" && c.Mailboxes > 0 {
		messages = c.Mailboxes * fullMessages / fullMailboxes
	}
	c.Mailboxes, c.Messages, c.Depth = cmp.Or(c.Mailboxes, mailboxes), cmp.Or(c.Messages, messages), cmp.Or(c.Depth, depth)
	if c.Messages < c.Mailboxes {
		return errors.New("--messages must be at least --mailboxes")
	}
	return nil
}

func (c *catchup) accounts() int { return c.Mailboxes + c.Unchanged + probeAccounts }

func (c *catchup) depth(account int) int {
	switch {
	case account >= c.Mailboxes:
		return 1
	case c.Shape == "split" && isEdited(account):
		return max(c.Depth, editedMessages)
	}
	return c.Depth
}

func (c *catchup) run(ctx context.Context, r *rig) error {
	r.figures.add("shape", c.Shape)
	if err := r.furnish(ctx, c.depth); err != nil {
		return err
	}
	if c.Shape == "two" {
		return twoChanges(ctx, r)
	}
	if _, err := watch.Status(ctx, r.admin); err != nil {
		r.admin = "" // an early build
	}
	before, err := r.shelves()
	if err != nil {
		return err
	}
	outage, err := c.diverge(ctx, r)
	if err != nil {
		return err
	}
	after, err := r.shelves()
	if err != nil {
		return err
	}
	if c.Shape == "rebuild" {
		before = [2]shelf{}
	}
	r.say("%d messages in %d mailboxes are waiting; dropping the page cache", c.Messages, c.Mailboxes)
	if err := r.dropCache(); err != nil {
		return err
	}

	l := newLive(r, c.Mailboxes)
	o := &opener{live: l, mailboxes: c.Mailboxes, backlog: r.tally.Latest(), bothSides: c.Shape == "split"}
	all, running := errgroup.WithContext(ctx)
	stop, cancel := context.WithCancel(running)
	defer cancel()
	r.say("the clock starts")
	began := r.mark()
	outage.link = began.link
	var end mark
	all.Go(func() error { return r.repair(running) })
	all.Go(func() error { return l.run(running, stop, c.Live) })
	all.Go(func() error {
		if r.admin != "" && watch.AwaitCurrent(stop, r.admin) == nil {
			o.current.Store(new(time.Now()))
		}
		return nil
	})
	all.Go(func() error { return o.run(stop, began, c.Opens) })
	all.Go(func() (err error) {
		err = r.awaitCaughtUp(running, outage, l)
		if cancel(); err == nil {
			end = r.stopClock()
		}
		return err
	})
	if err := all.Wait(); err != nil {
		return err
	}

	took := end.at.Sub(began.at)
	r.figures.add("mailboxes", c.Mailboxes)
	r.figures.add("messages", c.Messages)
	r.figures.add("backlog_mib", float64(began.bytes-outage.bytes)/mebibyte)
	r.figures.add("catchup_s", took.Seconds())
	if r.admin != "" { // what is safe is current too, even if status had yet to say so
		r.figures.add("current_s", min(took, cmp.Or(o.current.Load(), &end.at).Sub(began.at)).Seconds())
	}
	r.figures.add("safe_s", took.Seconds())
	r.figures.add("first_byte_s", o.linked.Sub(began.at).Seconds())
	r.figures.add("live_held_s", l.heldFor.Seconds())
	l.addFigures()
	r.figures.addLatencies("open", &o.took)
	r.figures.addLatencies("select", &o.selected)
	r.figures.add("open_refused", o.refused.Load())
	r.figures.add("open_stale", o.stale.Load())
	r.addCosts(began, end, end.delivered-outage.delivered)
	backlog := [2][]block{after[wire.A].since(before[wire.A]), after[wire.B].since(before[wire.B])}
	if err := r.addPlainCopy(ctx, backlog, took); err != nil {
		return err
	}
	return r.prove(ctx)
}

// diverge makes the outage and its backlog, and returns the mark where they began.
func (c *catchup) diverge(ctx context.Context, r *rig) (mark, error) {
	recipients, zipf := make([]int, c.Messages), mail.NewZipf(c.Mailboxes)
	for i := range recipients {
		if recipients[i] = i; i >= c.Mailboxes {
			recipients[i] = r.roll(zipf.Pick)
		}
	}
	r.shuffle(recipients)
	if c.Shape == "split" {
		return c.split(ctx, r, recipients)
	}
	if c.Shape == "rebuild" {
		return loseDisk(ctx, r, recipients)
	}
	r.takeDown()
	outage := r.mark()
	return outage, r.fill(ctx, "delivering while side b is down", recipients, func(int) wire.Side { return wire.A }, tally.Normal)
}

// loseDisk delivers to a linked pair, and then leaves side b with nothing but its witness.
func loseDisk(ctx context.Context, r *rig, recipients []int) (mark, error) {
	if r.pair == nil || r.RivalOnly {
		return mark{}, errNotOurs
	}
	began := r.mark()
	if err := errors.Join(r.fill(ctx, "delivering the mail that side b will lose", recipients, usualSide, tally.Normal), r.awaitSafe(ctx, began)); err != nil {
		return began, err
	}
	r.takeDown()
	return began, errors.Join(os.RemoveAll(r.pair.B.Data), os.Mkdir(r.pair.B.Data, 0o755))
}

// An opener opens mailboxes that were in the backlog, and times each from
// connecting until it shows all of that backlog. From outside there is no
// telling which ones have crossed already, so about half will have.
type opener struct {
	live      *live
	mailboxes int
	backlog   mail.Token // its last message
	bothSides bool       // have something to learn, not only b

	current  atomic.Pointer[time.Time] // since when status has claimed that
	linked   time.Time
	took     load.Latencies
	selected load.Latencies // the part of that until the folder was selected, before it was listed
	refused  atomic.Int64   // opens that were repeated because a command was refused
	stale    atomic.Int64   // opens that were repeated because they showed a folder without all of its backlog
}

var errStale = fmt.Errorf("%w: the folder lacks part of its backlog", tally.ErrBehind)

// run begins when mail starts to cross: until then a side is rightly alone.
func (o *opener) run(stop context.Context, began mark, rate float64) error {
	const handshakeBytes = 16 << 10
	r := o.live.rig
	for r.wire.Bytes() < began.linkBytes()+handshakeBytes && load.Sleep(stop, tick) == nil {
	}
	o.linked = time.Now()
	return load.Pace(stop, rate, func(due time.Time) error {
		if o.live.held.Load() {
			return nil
		}
		side, account := wire.B, r.intN(o.mailboxes)
		if o.bothSides {
			side = wire.Side(r.intN(2))
		}
		var refused, stale bool
		var listing time.Duration
		claimed := o.current.Load() != nil
		err := eventually(stop, 10*r.Patience, func() error {
			err := r.session(side, account, func(c *client.IMAP) (err error) {
				listing, err = o.look(c, account)
				return err
			})
			_, no := errors.AsType[client.Refusal](err)
			refused, stale = refused || no, stale || errors.Is(err, errStale)
			return err
		})
		if refused {
			o.refused.Add(1)
		}
		if stale {
			o.stale.Add(1)
		}
		o.took.Add(due, time.Since(due))
		o.selected.Add(due, time.Since(due)-listing)
		if stop.Err() != nil {
			return nil // the servers may have been killed under it
		}
		if claimed && stale {
			return fmt.Errorf("%w: status said that the pair was current, and then %s lacked mail on side %v", errWrong, r.user(account), side)
		}
		return err
	})
}

// look opens the inbox, and lists the part of it where the backlog should be. It returns how long the listing took.
func (o *opener) look(c *client.IMAP, account int) (listing time.Duration, _ error) {
	opened, err := do(c, "EXAMINE INBOX")
	if _, refused := errors.AsType[client.Refusal](err); refused {
		return 0, fmt.Errorf("%w: %w", tally.ErrBehind, err)
	} else if err != nil {
		return 0, err
	}
	began := time.Now()
	// Only old mail is small.
	recent := slices.DeleteFunc(o.live.rig.tally.Entries(account), func(e tally.Entry) bool { return tally.SizeOf(e.Token) == tally.Small })
	listed, err := do(c, fmt.Sprintf("FETCH %d:* %s", max(1, int(opened.Folder().Messages)-len(recent)+1), tokenItem))
	if err != nil {
		return 0, fmt.Errorf("%w: %w", tally.ErrBehind, err) // a promotion may have expunged them
	}
	uids := uidsOf(listed)
	for _, e := range recent {
		if e.Token <= o.backlog && uids[e.Token] == 0 {
			return 0, fmt.Errorf("%w: message %d is missing", errStale, e.Token)
		}
	}
	return time.Since(began), nil
}
