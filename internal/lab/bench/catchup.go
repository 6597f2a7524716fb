package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// The six-hour outage of journal/main-job.md. The default is a twentieth of it.
const (
	fullMailboxes, fullDeepMailboxes, fullMessages = 400_000, 5000, 900_000
	defaultShrink                                  = 20
)

type catchup struct {
	Shape string `enum:"wide,deep,split,rebuild,seed,two,day,day-split" default:"split" help:"wide: side b was down. deep: the same, in few mailboxes. split: a partition, with work and readers on both sides. rebuild: side b returns with an empty disk. seed: the same after \"twinbox seed\", and then again without. two: two changes to one large folder. day: side b was down for six hours of a working day, and clients stay attached. day-split: the same as a partition."`
	// Full measures the size that is promised in 60 s: the split shape took 47 s. It is off because of the disk that it needs. Use it
	// before a release. See journal/cost-of-the-fixes.md.
	Full      bool    `help:"A six-hour outage: 900,000 messages in 400,000 mailboxes (deep: 5,000), which takes 65 GB. day: 2 million messages and 3 million changes in 100,000 mailboxes. By default a twentieth."`
	Mailboxes int     `help:"Mailboxes that change."`
	Messages  int     `help:"Messages delivered during the outage: one to each mailbox, and the rest by Zipf's law."`
	Depth     int     `help:"Small messages that each of them holds beforehand. By default 1 (two: 100,000; day: 100 on average)."`
	Unchanged int     `help:"Further mailboxes, with one small message each, that don't change."`
	Live      float64 `default:"500" help:"Deliveries a second during the catch-up."`
	Opens     float64 `default:"50" help:"Changed mailboxes opened a second during the catch-up."`
	Changes   int     `help:"day: single flag changes, moves and expunges during the outage. By default 30 for each mailbox."`
	Sessions  int     `help:"day: clients that stay attached, of which half change sides. By default one for five mailboxes, and at most 15,000."`
	Commands  float64 `help:"day: what they all send in a second. By default one for ten mailboxes."`
	Indexed   bool    `help:"Search every mailbox on both sides beforehand, so that each has a search index."`
	Timeline  string  `type:"existingdir" placeholder:"FOLDER" help:"Write there what is left to do and what the machine is busy with, five times a second, and both sides' profiles. It costs a few percent."`

	activity mail.Zipf
}

func (c *catchup) day() bool       { return c.Shape == "day" || c.Shape == "day-split" }
func (c *catchup) partition() bool { return c.Shape == "split" || c.Shape == "day-split" }

// AfterApply is called by kong, and fills in the sizes that depend on the shape.
func (c *catchup) AfterApply() error {
	if c.day() {
		return c.sizeDay()
	}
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
	case c.day():
		return 1 + int(float64(c.Depth*c.Mailboxes)*c.activity.Fraction(account))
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
	if c.Indexed {
		if err := r.indexAll(ctx); err != nil {
			return err
		}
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
	if c.Shape == "seed" {
		return c.seed(ctx, r, after[wire.A])
	}
	if c.Shape == "rebuild" {
		before = [2]shelf{}
	}
	l := newLive(r, c.Mailboxes)
	o := &opener{live: l, mailboxes: c.Mailboxes, backlog: r.tally.Latest(), bothSides: c.partition()}
	clients := new(attached)
	if c.day() {
		l.recipients = c.activity
		clients, err = attach(ctx, o, c.Sessions, c.staysOn)
	}
	defer clients.hangUp()
	if err != nil {
		return err
	}
	r.say("%d messages in %d mailboxes are waiting; dropping the page cache", c.Messages, c.Mailboxes)
	if err := r.dropCache(); err != nil {
		return err
	}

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
	course := &timeline{r: r, dir: c.Timeline}
	all.Go(func() error { return course.follow(stop, began) })
	all.Go(func() error { return o.run(stop, began, c.Opens) })
	all.Go(func() error { return clients.run(stop, c.Commands) })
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
	r.figures.add("first_byte_s", o.linked.Load().Sub(began.at).Seconds())
	r.figures.add("live_held_s", l.heldFor.Seconds())
	l.addFigures()
	course.addFigures()
	r.figures.addLatencies("open", &o.took)
	r.figures.addLatencies("select", &o.selected)
	r.figures.add("open_refused", o.refused.Load())
	r.figures.add("open_stale", o.stale.Load())
	if err := clients.addFigures(r); err != nil {
		return err
	}
	r.addCosts(began, end, end.delivered-outage.delivered)
	if c.day() && r.pair != nil {
		changes := end.delivered - outage.delivered + r.edited.Load()
		r.figures.add("changes", changes)
		r.figures.add("cpu_ms_per_change", milliseconds(end.cpu-began.cpu)/float64(changes))
	}
	backlog := [2][]block{after[wire.A].since(before[wire.A]), after[wire.B].since(before[wire.B])}
	if err := r.addPlainCopy(ctx, &r.figures, backlog, took); err != nil {
		return err
	}
	if err := r.prove(ctx); err != nil {
		return err
	}
	return r.checkDeleted(ctx)
}

// diverge makes the outage and its backlog, and returns the mark where they began.
func (c *catchup) diverge(ctx context.Context, r *rig) (mark, error) {
	if c.day() {
		return c.workingDay(ctx, r)
	}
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
	if c.Shape == "rebuild" || c.Shape == "seed" {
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
	return began, r.emptyB()
}

func (r *rig) emptyB() error {
	r.takeDown()
	return errors.Join(os.RemoveAll(r.pair.B.Data), os.Mkdir(r.pair.B.Data, 0o755))
}
