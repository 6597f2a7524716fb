package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

type hot struct {
	Cases    []string      `enum:"linked,cut,cut-one,flap,flap-one" default:"linked,cut,cut-one,flap,flap-one" help:"What happens to the link. With -one, only one side is read."`
	Rate     float64       `default:"50" help:"Deliveries a second on each side."`
	Duration time.Duration `default:"10s" help:"How long each case delivers. A cut lasts for the middle three fifths."`
	Members  int           `help:"Share the folder with so many other accounts, which all idle on it in place of its owner."`
}

func (h *hot) accounts() int { return len(h.Cases) + h.Members }

func (h *hot) run(ctx context.Context, r *rig) error {
	if err := r.furnish(ctx, func(int) int { return 1 }); err != nil {
		return err
	}
	for account, name := range h.Cases {
		r.say("%s: %v a second on each side for %v", name, h.Rate, h.Duration)
		c := hotCase{hot: h, rig: r, name: name, account: account}
		if err := r.note(c.run(ctx)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// A hotCase is one busy folder, through one kind of trouble.
type hotCase struct {
	*hot
	rig     *rig
	name    string
	account int

	ack  load.Latencies
	cuts []mail.Token // the latest message as each cut began
	sent sync.Map     // of each token, its sending
}

// sending is when a message was due, and which side took it.
type sending struct {
	due  time.Time
	side wire.Side
}

func (c *hotCase) run(ctx context.Context) error {
	r := c.rig
	sides := []wire.Side{wire.A, wire.B}
	if c.name == "cut-one" || c.name == "flap-one" {
		sides = []wire.Side{wire.Side(r.intN(2))}
	}
	var idlers []*idler
	var idling sync.WaitGroup
	defer idling.Wait()
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	folder, err := c.share()
	if err != nil {
		return err
	}
	for n := range max(len(sides), c.Members) {
		account := c.account
		if c.Members > 0 {
			account = len(c.Cases) + n%c.Members
		}
		i, err := newIdler(r, sides[n%len(sides)], account, folder)
		if err != nil {
			return err
		}
		idlers = append(idlers, i)
		idling.Go(func() { i.follow(reading) })
	}
	began := r.mark()
	if err := c.deliver(ctx); err != nil {
		return err
	}

	// The readers come first. Checking reads both sides, and to do that before
	// the folder has joined would itself be a reason to renumber.
	cachesMatch := func() (err error) {
		for _, i := range idlers {
			err = errors.Join(err, i.matches(r.tally.Entries(c.account)))
		}
		return err
	}
	delivered := time.Now()
	unread := eventually(ctx, r.Patience, cachesMatch)
	settled := time.Since(delivered)
	check := func() error { return eventually(ctx, r.Patience, func() error { return r.check(c.account) }) }
	if err := r.apart(ctx, began, check); err != nil {
		unread = errors.Join(unread, err)
	} else if unread == nil {
		unread = eventually(ctx, r.Patience, cachesMatch) // now with the final UIDs
	}
	stopReading()
	idling.Wait()

	shown, mixed := bySide(idlers, len(sides))
	n, broken := judgeNumbers(r.tally.Entries(c.account), shown, c.cuts)
	key := func(name string) string { return c.name + "." + name }
	r.figures.add(key("messages"), c.ack.Len())
	r.figures.add(key("breaks"), len(c.cuts))
	r.figures.add(key("invalidated_uids"), n.invalidated)
	r.figures.add(key("worst_renumbering"), n.worst)
	r.figures.add(key("ambiguous_uids"), n.ambiguous)
	r.figures.add(key("ack_p99_ms"), milliseconds(c.ack.Quantile(0.99)))
	if c.Members > 0 {
		r.figures.add(key("heard_p99_ms"), milliseconds(c.heard(idlers).Quantile(0.99)))
		r.figures.add(key("settled_ms"), milliseconds(settled))
	}
	if err := errors.Join(broken, mixed, unread); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %s: %w", errWrong, c.name, err)
	}
	return ctx.Err()
}

// share gives the members their rights, and returns what the readers call the folder.
func (c *hotCase) share() (folder string, _ error) {
	if c.Members == 0 {
		return "INBOX", nil
	}
	return "Shared/" + c.rig.user(c.account) + "/INBOX", c.rig.session(wire.A, c.account, func(owner *client.IMAP) (err error) {
		for n := 0; n < c.Members && err == nil; n++ {
			_, err = owner.Do("SETACL INBOX %s lrswite", c.rig.user(len(c.Cases)+n))
		}
		return err
	})
}

// bySide takes all the readers of a side for one, which has been shown whatever any of them has.
func bySide(idlers []*idler, sides int) (shown []map[uint32]mail.Token, err error) {
	for n, i := range idlers {
		if n < sides {
			shown = append(shown, map[uint32]mail.Token{})
		}
		for uid, token := range i.shown {
			if other, known := shown[n%sides][uid]; known && other != token {
				err = fmt.Errorf("on side %v, UID %d named both message %d and message %d", i.side, uid, other, token)
			}
			shown[n%sides][uid] = token
		}
	}
	return shown, err
}

// heard returns how long the readers took to have the mail that their own side was sent.
func (c *hotCase) heard(idlers []*idler) *load.Latencies {
	all := new(load.Latencies)
	for _, i := range idlers {
		for token, at := range i.heard {
			if s, sent := c.sent.Load(token); sent && s.(sending).side == i.side {
				all.Add(s.(sending).due, at.Sub(s.(sending).due))
			}
		}
	}
	return all
}

// deliver runs the load and the trouble, and leaves the link whole.
func (c *hotCase) deliver(ctx context.Context) error {
	all, ctx := errgroup.WithContext(ctx)
	stop, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	for _, side := range []wire.Side{wire.A, wire.B} {
		all.Go(func() error {
			return load.Pace(stop, c.Rate, func(due time.Time) error {
				token, taker, err := c.rig.deliver(ctx, side, c.account, tally.Normal)
				c.sent.Store(token, sending{due, taker})
				c.ack.Add(due, time.Since(due))
				return err
			})
		})
	}
	all.Go(func() error {
		// The last fifth is always linked, so that some mail follows the last break.
		trouble, cancel := context.WithTimeout(stop, c.Duration*4/5)
		defer cancel()
		switch c.name {
		case "cut", "cut-one":
			_ = load.Sleep(trouble, c.Duration/5)
			return c.breakLink(ctx, trouble, c.rig.wire.Cut, c.Duration)
		case "flap", "flap-one":
			return c.flap(ctx, trouble)
		}
		return nil
	})
	return all.Wait()
}

// flap breaks the link, by reset and by silence in turn, for less than a lease
// or for more, and often again while the sides are still joining.
func (c *hotCase) flap(ctx, trouble context.Context) error {
	const long, short = 2600 * time.Millisecond, 400 * time.Millisecond
	for n := 0; load.Sleep(trouble, time.Duration(20+c.rig.intN(1000))*time.Millisecond) == nil; n++ {
		how := []func(){c.rig.wire.Cut, c.rig.wire.Silence}[n%2]
		if err := c.breakLink(ctx, trouble, how, []time.Duration{long, short, short, long}[n%4]); err != nil {
			return err
		}
	}
	return nil
}

func (c *hotCase) breakLink(ctx, trouble context.Context, how func(), period time.Duration) error {
	c.cuts = append(c.cuts, c.rig.tally.Latest())
	how()
	_ = load.Sleep(trouble, period) // either end heals it
	return c.rig.repair(ctx)
}

// numbering is what readers saw happen to a folder's UIDs.
type numbering struct {
	invalidated int // UIDs that were shown, and didn't last
	worst       int // the most of those for one message and reader
	ambiguous   int // UIDs that named two messages
}

// judgeNumbers checks the UIDs that each reader was ever shown against the
// final ones. With one reader nothing may be renumbered. With two, each may see
// a message renumbered once for each break that it can have met, unless both had
// seen its number. The count is per reader because a message that is on both
// disks but has no number when the link breaks gets one in each lane.
func judgeNumbers(final []tally.Entry, shown []map[uint32]mail.Token, cuts []mail.Token) (n numbering, broken error) {
	complain := func(format string, args ...any) {
		if broken == nil {
			broken = fmt.Errorf(format, args...)
		}
	}
	named, last := map[uint32]mail.Token{}, map[mail.Token]uint32{}
	for _, e := range final {
		named[e.UID], last[e.Token] = e.Token, e.UID
	}
	for _, reader := range shown {
		lost := map[mail.Token][]uint32{}
		for uid, token := range reader {
			if other, taken := named[uid]; taken && other != token {
				n.ambiguous++
				complain("UID %d named both message %d and message %d", uid, other, token)
			}
			// If the sides never converged there is no final UID, and that has been reported.
			if named[uid] = token; last[token] != 0 && uid != last[token] {
				lost[token] = append(lost[token], uid)
				if len(shown) == 2 && shown[0][uid] == shown[1][uid] {
					complain("message %d was UID %d on both sides, and is now %d", token, uid, last[token])
				}
			}
		}
		for token, uids := range lost {
			// Of the breaks that began before it was sent, only the last can have touched it.
			before, _ := slices.BinarySearch(cuts, token)
			allowed := len(cuts) - max(0, before-1)
			if len(shown) == 1 {
				allowed = 0
			}
			n.invalidated, n.worst = n.invalidated+len(uids), max(n.worst, len(uids))
			if len(uids) > allowed {
				complain("one reader saw message %d as %v before %d, but it may be renumbered %d times at most", token, uids, last[token], allowed)
			}
		}
	}
	return n, broken
}
