package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// tokenItem fetches just enough of a message to tell which one it is.
const tokenItem = "(UID BODY.PEEK[HEADER.FIELDS (MESSAGE-ID)])"

func (r *rig) user(account int) string { return pair.User(r.Running.FirstAccount + account) }

// usualSide is where an account's mail goes first. Keeping each on one side is
// what a provider does, and it spares Dovecot most of its collisions.
func usualSide(account int) wire.Side { return wire.Side(account % 2) }

// deliver sends a new message, and returns the side that took it.
func (r *rig) deliver(ctx context.Context, first wire.Side, account int, size tally.Size) (token mail.Token, side wire.Side, err error) {
	token = r.compose(account, size, func(message func() []byte) { side, err = r.sender.Deliver(ctx, first, r.user(account), message) })
	return token, side, err
}

// compose records a new message when send asks for it, which that must do once.
func (r *rig) compose(account int, size tally.Size, send func(message func() []byte)) (token mail.Token) {
	var buf *[]byte
	send(func() []byte {
		token, buf = r.tally.Add(account, size), r.buffers.Get().(*[]byte)
		*buf = r.tally.Source(token).Append((*buf)[:0], token)
		return *buf
	})
	r.delivered.Add(1)
	r.deliveredBytes.Add(int64(len(*buf)))
	r.buffers.Put(buf)
	return token
}

// fill delivers one message for each element of accounts.
func (r *rig) fill(ctx context.Context, doing string, accounts []int, side func(account int) wire.Side, size tally.Size) error {
	return r.each(ctx, doing, len(accounts), func(ctx context.Context, i int) error {
		_, _, err := r.deliver(ctx, side(accounts[i]), accounts[i], size)
		return err
	})
}

// furnish starts the pair, gives each account depth(account) small messages,
// and waits until both sides have them.
func (r *rig) furnish(ctx context.Context, depth func(account int) int) error {
	r.say("starting a pair with %d accounts", r.tally.Accounts())
	if err := r.start(ctx); err != nil {
		return err
	}
	var recipients []int
	for account := range r.tally.Accounts() {
		for range depth(account) {
			recipients = append(recipients, account)
		}
	}
	r.shuffle(recipients)
	began := r.mark()
	if err := r.fill(ctx, "delivering old mail", recipients, usualSide, tally.Small); err != nil {
		return err
	}
	if _, err := r.awaitQuiet(ctx, began, nil); err != nil {
		return err
	}
	defer r.slow(r.wire)
	return r.checkAll(ctx, r.Patience)
}

func (r *rig) shuffle(accounts []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dice.Shuffle(len(accounts), func(i, j int) { accounts[i], accounts[j] = accounts[j], accounts[i] })
}

// login opens a session, which the caller closes.
func (r *rig) login(side wire.Side, account int) (*client.IMAP, error) {
	var secure *tls.Config
	if r.Running.TLS {
		secure = &tls.Config{InsecureSkipVerify: true}
	}
	c, err := client.DialIMAPS(r.imap[side], r.Patience, secure)
	if err != nil {
		return nil, err
	}
	if err := c.Login(r.user(account), pair.Password); err != nil {
		c.Close()
		return nil, fmt.Errorf("logging in as %s on side %v: %w", r.user(account), side, err)
	}
	return c, nil
}

// session logs in, calls f, and hangs up.
func (r *rig) session(side wire.Side, account int, f func(*client.IMAP) error) error {
	c, err := r.login(side, account)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := f(c); err != nil {
		return fmt.Errorf("%s on side %v: %w", r.user(account), side, err)
	}
	return nil
}

// do pipelines commands, and returns the last one's result.
func do(c *client.IMAP, commands ...string) (last client.Result, err error) {
	for _, command := range commands {
		c.Send("%s", command)
	}
	for _, command := range commands {
		if last, err = c.Wait(); err != nil {
			return last, fmt.Errorf("%.60s: %w", command, err)
		}
	}
	return last, nil
}

// uidsOf reads the answer to a fetch of tokenItem.
func uidsOf(fetched client.Result) map[mail.Token]uint32 {
	uids := map[mail.Token]uint32{}
	for _, m := range fetched.Messages() {
		if token, ok := mail.TokenOf(m.Body); ok {
			uids[token] = m.UID
		}
	}
	return uids
}

// checkAll checks every account, and gives each that is behind this long.
func (r *rig) checkAll(ctx context.Context, patience time.Duration) error {
	return r.each(ctx, "checking every mailbox on both sides", r.tally.Accounts(), func(ctx context.Context, account int) error {
		return eventually(ctx, patience, func() error { return r.check(account) })
	})
}

// check reads all of an account on both sides, and compares it with the tally.
func (r *rig) check(account int) error {
	copies, err := r.read(account)
	if err != nil {
		return err
	}
	return r.compare(account, copies)
}

func (r *rig) read(account int) (copies [2]tally.Copy, _ error) {
	for _, side := range []wire.Side{wire.B, wire.A} {
		err := r.session(side, account, func(c *client.IMAP) (err error) {
			if copies[side], err = r.tally.Read(c, account); err != nil {
				return fmt.Errorf("%w: %w", errWrong, err)
			}
			return nil
		})
		if err != nil {
			return copies, err
		}
	}
	return copies, nil
}

func (r *rig) compare(account int, copies [2]tally.Copy) error {
	if err := r.tally.Check(account, copies); err != nil {
		return fmt.Errorf("%w: %s: %w", errWrong, r.user(account), err)
	}
	return nil
}

// eventually calls f again while it finds a side behind, for so long at most.
func eventually(ctx context.Context, patience time.Duration, f func() error) error {
	for began := time.Now(); ; {
		err := f()
		waited := time.Since(began)
		if !errors.Is(err, tally.ErrBehind) || waited >= patience {
			return err
		}
		if err := load.Sleep(ctx, max(5*time.Millisecond, waited/4)); err != nil {
			return err
		}
	}
}
