package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// A habit is where an account's clients are.
type habit int

const (
	stays habit = iota // on side a
	moves              // on side b, and on a while b fails
	roams              // on both
	habits
)

// What is timed on side a: two kinds of delivery, and each habit's reads and changes.
var failoverKinds = [...]string{"delivery", "filed", "stay_read", "stay_change", "move_read", "move_change", "both_read", "both_change"}

// failoverUsers is the load. It is open: a request is timed from when it was due.
type failoverUsers struct {
	*failover
	rig               *rig
	recipients        mail.Zipf
	bDown, failedOver atomic.Bool
	clients           []*failoverClient
	resting           chan *failoverClient // the one that has rested longest comes first
	taken             []atomic.Int32       // by account: how much mail for INBOX side a has acknowledged
	times             [len(failoverKinds)]load.Latencies
	refusals          atomic.Int64 // by side a
}

// A failoverClient is one device, with its cache.
type failoverClient struct {
	sync.Mutex
	account int
	habit   habit
	side    wire.Side // where it is, or would be if nothing had failed
	flag    string    // on the first message; no other client changes it
	flagged bool
	unsure  bool // of that
	conn    *client.IMAP
	at      wire.Side
	shown   map[uint32]mail.Token
}

func newFailoverUsers(f *failover, r *rig) *failoverUsers {
	u := &failoverUsers{failover: f, rig: r, recipients: activity(f.Mailboxes), taken: make([]atomic.Int32, f.Mailboxes)}
	for account := range f.Mailboxes {
		h := habit(account) % habits
		for _, side := range [...][]wire.Side{stays: {wire.A}, moves: {wire.B}, roams: {wire.A, wire.B}}[h] {
			flag := [...]string{`\Flagged`, `\Seen`}[side]
			u.clients = append(u.clients, &failoverClient{account: account, habit: h, side: side, flag: flag, shown: map[uint32]mail.Token{}})
		}
	}
	u.resting = make(chan *failoverClient, len(u.clients))
	for _, c := range u.clients {
		u.resting <- c
	}
	r.sender.Tried = func(address, _ string, _ time.Time, err error) {
		if err != nil && address == r.pair.A.LMTP {
			u.refused(err)
		}
	}
	return u
}

func (u *failoverUsers) refused(err error) {
	u.rig.say("side a refused: %v", err)
	u.refusals.Add(1)
}

func (u *failoverUsers) eachClient(ctx context.Context, doing string, f func(*failoverClient) error) error {
	return u.rig.each(ctx, doing, len(u.clients), func(_ context.Context, i int) error {
		c := u.clients[i]
		c.Lock()
		defer c.Unlock()
		return f(c)
	})
}

func (u *failoverUsers) logIn(ctx context.Context) error {
	return u.eachClient(ctx, "logging in", func(c *failoverClient) error {
		err := u.connect(c, c.side)
		if err == nil && (c.habit != roams || c.side == wire.A) {
			_, err = c.conn.Do("CREATE %v", tally.Archive)
		}
		return err
	})
}

// sendBack ends the sessions of those who have failed over.
func (u *failoverUsers) sendBack(ctx context.Context) {
	_ = u.eachClient(ctx, "going back to side b", func(c *failoverClient) error { // it fails only with ctx
		if c.at != c.side {
			c.hangUp()
		}
		return nil
	})
}

func (u *failoverUsers) hangUp() {
	for _, c := range u.clients {
		c.hangUp()
	}
}

func (c *failoverClient) hangUp() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

func (u *failoverUsers) connect(c *failoverClient, side wire.Side) (err error) {
	if c.conn != nil && c.at == side {
		return nil
	}
	c.hangUp()
	c.at = side
	if c.conn, err = u.rig.login(side, c.account); err == nil {
		_, err = c.conn.Do("SELECT INBOX")
	}
	return err
}

// work runs until stop ends, and then lets what is under way finish.
func (u *failoverUsers) work(ctx, stop context.Context) error {
	all, stop := errgroup.WithContext(stop)
	for _, side := range []wire.Side{wire.A, wire.B} {
		all.Go(func() error {
			return load.Pace(stop, u.Rate, func(due time.Time) error { return u.deliver(ctx, side, due) })
		})
	}
	all.Go(func() error { return load.Pace(stop, u.Commands, u.command) })
	return all.Wait()
}

func (u *failoverUsers) deliver(ctx context.Context, side wire.Side, due time.Time) (err error) {
	if side == wire.B && u.bDown.Load() {
		return nil
	}
	r := u.rig
	account, filed := r.roll(u.recipients.Pick), r.intN(6) == 0
	to, kind := r.user(account), 0
	if filed {
		to, kind = strings.Replace(to, "@", "+"+tally.Archive.String()+"@", 1), 1
	}
	var taker wire.Side
	token := r.compose(account, tally.Normal, func(message func() []byte) { taker, err = r.sender.Deliver(ctx, side, to, message) })
	if filed {
		r.tally.Move(account, token, tally.Archive)
	} else if err == nil && taker == wire.A {
		u.taken[account].Add(1)
	}
	if side == wire.A {
		u.note(kind, account, due)
	}
	return err
}

func (u *failoverUsers) note(kind, account int, due time.Time) {
	took := time.Since(due)
	u.times[kind].Add(due, took)
	if u.Slow > 0 && took > u.Slow {
		u.rig.say("%s of %s took %v", failoverKinds[kind], u.rig.user(account), took.Round(time.Millisecond))
	}
}

func (u *failoverUsers) command(due time.Time) error {
	c := <-u.resting
	c.Lock()
	defer func() {
		c.Unlock()
		u.resting <- c
	}()
	side := c.side
	if c.habit == moves && u.failedOver.Load() {
		side = wire.A
	}
	if side == wire.B && u.bDown.Load() {
		return nil
	}
	kind, do := 2+2*int(c.habit), u.read
	if u.rig.intN(3) == 0 {
		kind, do = kind+1, u.change
	}
	err := u.connect(c, side)
	if err == nil {
		err = do(c)
	}
	if side == wire.A {
		u.note(kind, c.account, due)
	}
	switch {
	case errors.Is(err, errWrong):
		return fmt.Errorf("%s on side %v: %w", u.rig.user(c.account), side, err)
	case err != nil && side == wire.A:
		u.refused(err)
	}
	if err != nil {
		c.hangUp()
	}
	return nil
}

func (u *failoverUsers) change(c *failoverClient) error {
	c.flagged, c.unsure = !c.flagged, true
	answer, err := c.conn.Do("STORE 1 %sFLAGS (%s)", map[bool]string{true: "+", false: "-"}[c.flagged], c.flag)
	if err != nil {
		return err
	}
	c.unsure = false
	return c.checkFlag(answer)
}

// checkFlag is for a client that keeps to one side. The other may have acknowledged a change by itself.
func (c *failoverClient) checkFlag(answer client.Result) error {
	for _, m := range slices.Backward(answer.Messages()) {
		if m.Seq != 1 || m.Flags == nil {
			continue
		}
		if c.habit != moves && !c.unsure && slices.Contains(m.Flags, c.flag) != c.flagged {
			return fmt.Errorf("%w: the first message has %v, after %s was stored as %t", errWrong, m.Flags, c.flag, c.flagged)
		}
		break
	}
	return nil
}

func (u *failoverUsers) read(c *failoverClient) error {
	r := u.rig
	least := 1
	if c.at == wire.A {
		least += int(u.taken[c.account].Load())
	}
	switch r.intN(4) {
	case 0:
		answer, err := c.conn.Do("FETCH 1 FLAGS")
		return errors.Join(err, c.checkFlag(answer))
	case 1:
		_, err := c.conn.Do("STATUS %v (MESSAGES UIDNEXT)", tally.Archive)
		return err
	case 2:
		answer, err := c.conn.Do("SELECT INBOX")
		if n := int(answer.Folder().Messages); err == nil && (n < least || n > len(r.tally.Entries(c.account))) {
			return fmt.Errorf("%w: INBOX has %d messages, after this side has acknowledged %d", errWrong, n, least)
		}
		return err
	}
	answer, err := c.conn.Do("UID FETCH * (BODY.PEEK[])")
	for _, m := range answer.Messages() {
		if m.Body == nil {
			continue
		}
		token, _ := mail.TokenOf(m.Body)
		if _, damage := r.tally.Source(token).Check(m.Body); damage != nil {
			return fmt.Errorf("%w: UID %d: %w", errWrong, m.UID, damage)
		}
		if was, known := c.shown[m.UID]; known && was != token {
			return fmt.Errorf("%w: UID %d named both message %d and message %d", errWrong, m.UID, was, token)
		}
		c.shown[m.UID] = token
	}
	return err
}

// clearFlags leaves them as the tally has them.
func (u *failoverUsers) clearFlags(ctx context.Context) error {
	return u.eachClient(ctx, "clearing flags", func(c *failoverClient) error {
		c.hangUp() // its server may have been killed
		c.flagged = true
		if err := u.connect(c, c.side); err != nil {
			return err
		}
		return u.change(c)
	})
}

// renumbered counts the UIDs that clients have fetched, and that haven't lasted. The tally must have been checked.
func (u *failoverUsers) renumbered() string {
	var n [habits]int
	for _, c := range u.clients {
		for uid, token := range c.shown {
			if e, _ := u.rig.tally.Entry(c.account, token); e.UID != uid {
				n[c.habit]++
			}
		}
	}
	return fmt.Sprintf("stay:%d,move:%d,both:%d", n[stays], n[moves], n[roams])
}

// report gives the longest waits as figures, and more in a table.
func (u *failoverUsers) report(periods []eventSpan) {
	r := u.rig
	row := func(name string, cell func(kind int) string) {
		line := fmt.Sprintf("%-17s", name)
		for kind := range failoverKinds {
			line += fmt.Sprintf("%15s", cell(kind))
		}
		r.say("%s", line)
	}
	r.say("on side a: the longest wait in ms / its 99th percentile / the percentage over 250 ms")
	row("", func(kind int) string { return failoverKinds[kind] })
	for _, p := range periods {
		row(p.name, func(kind int) string {
			l, slow := u.times[kind].Between(p.from, p.until), 0
			if l.Len() == 0 {
				return "-"
			}
			for _, took := range l.All() {
				if took > 250*time.Millisecond {
					slow++
				}
			}
			r.figures.add(p.name+"."+failoverKinds[kind]+"_max_ms", milliseconds(l.Quantile(1)))
			return fmt.Sprintf("%d/%d/%d", l.Quantile(1).Milliseconds(), l.Quantile(0.99).Milliseconds(), 100*slow/l.Len())
		})
	}
	r.figures.add("refusals", u.refusals.Load())
}
