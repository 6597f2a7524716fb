package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// afterwards is how long a disk must rest before all that a row has caused is taken to have been counted.
const afterwards = 3 * time.Second

// listing is the first ever of an account, on side a and then on side b.
func (t *trialOfDisks) listing(ctx context.Context, found *figures) error {
	account := t.intN(t.Mailboxes)
	messages := len(t.tally.Entries(account))
	return t.perMessage(found, func() (int, error) {
		first, _, err := t.list(wire.A, account, messages, found, "a")
		second, _, secondErr := t.list(wire.B, account, messages, found, "b")
		if err = cmp.Or(err, secondErr); err == nil && first != second {
			err = fmt.Errorf("%w: the sides' listings differ", errWrong)
		}
		return messages, err
	})
}

func (t *trialOfDisks) flags(ctx context.Context, found *figures) error {
	account := t.intN(t.Mailboxes)
	entries := t.tally.Entries(account)
	return t.perMessage(found, func() (int, error) {
		return len(entries), t.session(wire.A, account, func(c *client.IMAP) error {
			_, err := c.Do("SELECT INBOX")
			for i := 0; i < len(entries) && err == nil; i++ {
				t.tally.Flag(account, entries[i].Token, tally.Flagged)
				_, err = c.Do(`UID STORE %d +FLAGS (\Flagged)`, entries[i].UID)
			}
			return err
		})
	})
}

func (t *trialOfDisks) delivery(ctx context.Context, found *figures) error {
	return t.perMessage(found, func() (int, error) {
		stop, cancel := context.WithTimeout(ctx, t.Duration)
		defer cancel()
		var ack load.Latencies
		err := load.Pace(stop, t.Live, func(due time.Time) error {
			_, _, err := t.deliver(ctx, wire.A, t.Mailboxes+t.intN(liveAccounts), tally.Normal)
			ack.Add(due, time.Since(due))
			return err
		})
		found.addLatencies("ack", &ack)
		return ack.Len(), cmp.Or(err, t.awaitRest(ctx, afterwards))
	})
}

func (t *trialOfDisks) fetchAlone(ctx context.Context, found *figures) error {
	return t.inBackground(ctx, found, 0, func(ctx context.Context) error { return load.Sleep(ctx, t.Duration) })
}

// mbsync is a new device's first sync.
func (t *trialOfDisks) mbsync(ctx context.Context, found *figures) error {
	account, dir := t.intN(t.Mailboxes), filepath.Join(t.Dir, "maildir")
	defer os.RemoveAll(dir)
	entries := t.tally.Entries(account)
	err := t.perMessage(found, func() (int, error) {
		return len(entries), load.Mbsync(ctx, dir, t.imap[wire.A], t.user(account), pair.Password)
	})
	if err != nil {
		return err
	}
	var held []mail.Token
	err = load.ReadMaildir(dir, func(text []byte) error {
		token, _ := mail.TokenOf(text)
		held = append(held, token)
		_, err := t.tally.Source(token).Check(text)
		return err
	})
	slices.Sort(held)
	if err != nil || !slices.EqualFunc(held, entries, func(token mail.Token, e tally.Entry) bool { return token == e.Token }) {
		return errors.Join(fmt.Errorf("%w: mbsync's %d messages are not the account's %d", errWrong, len(held), len(entries)), err)
	}
	return nil
}

// copyOfAll is inBackground for work on all that side a holds.
func (t *trialOfDisks) copyOfAll(ctx context.Context, found *figures, work func(context.Context) error) error {
	bytes, err := t.stored(wire.A)
	if err != nil {
		return err
	}
	found.add("stored_mb", float64(bytes)/1e6)
	return t.inBackground(ctx, found, bytes, work)
}

func command(ctx context.Context, s *pair.Server, args ...string) error {
	if out, err := s.Command(ctx, args...); err != nil {
		return fmt.Errorf("twinbox %s: %w: %s", args[0], err, out)
	}
	return nil
}

func (t *trialOfDisks) verify(ctx context.Context, found *figures) error {
	return t.copyOfAll(ctx, found, func(ctx context.Context) error { return command(ctx, t.pair.A, "verify") })
}

// loseB leaves side b's volume empty, and side a alone.
func (t *trialOfDisks) loseB(ctx context.Context, metadataToo bool) error {
	return t.quickly(func() error {
		t.takeDown()
		lost, err := filepath.Glob(filepath.Join(t.volumes[wire.B], "*"))
		for _, path := range lost {
			err = cmp.Or(err, os.RemoveAll(path))
		}
		if metadataToo {
			err = cmp.Or(err, t.emptyB())
		} else {
			err = cmp.Or(err, command(ctx, t.pair.B, "volume", "accept", t.volumes[wire.B]))
		}
		return cmp.Or(err, t.outwaitLease(ctx), t.dropAllCaches(), t.awaitRest(ctx, time.Second))
	})
}

// rejoin starts side b, and returns once status says that it has all.
func (t *trialOfDisks) rejoin(ctx context.Context) error {
	defer t.reportCrossing(t.mark())()
	ctx, cancel := context.WithTimeout(ctx, 10*t.Patience)
	defer cancel()
	return cmp.Or(t.repair(ctx), watch.Await(ctx, t.admin, caughtUp))
}

// proven checks, at once and with the sides apart, what status has claimed.
func (t *trialOfDisks) proven(ctx context.Context, err error) error {
	if err != nil {
		return err
	}
	return t.quickly(func() error { return t.checkApart(ctx, mark{}) })
}

// seed's rate is that of the copy. The rebuild that follows it is timed by itself.
func (t *trialOfDisks) seed(ctx context.Context, found *figures) error {
	if err := t.loseB(ctx, true); err != nil {
		return err
	}
	err := t.copyOfAll(ctx, found, func(ctx context.Context) error { return command(ctx, t.pair.B, "seed", "--patience", "0s") })
	if err != nil {
		return err
	}
	began := time.Now()
	err = t.rejoin(ctx)
	found.add("seated_s", time.Since(began).Seconds())
	return t.proven(ctx, err)
}

func (t *trialOfDisks) rebuild(ctx context.Context, found *figures) error {
	if err := t.loseB(ctx, true); err != nil {
		return err
	}
	return t.proven(ctx, t.copyOfAll(ctx, found, t.rejoin))
}

// refill gives side b an empty volume in place of its own.
func (t *trialOfDisks) refill(ctx context.Context, found *figures) error {
	if err := t.loseB(ctx, false); err != nil {
		return err
	}
	return t.proven(ctx, t.copyOfAll(ctx, found, func(ctx context.Context) error {
		all, err := t.stored(wire.A)
		// Status may say safe before side b has looked for its files.
		err = cmp.Or(err, t.rejoin(ctx), t.awaitStored(ctx, wire.B, func(bytes int64) bool { return bytes > all*8/10 }))
		ctx, cancel := context.WithTimeout(ctx, 10*t.Patience)
		defer cancel()
		return cmp.Or(err, watch.AwaitSafe(ctx, t.admin))
	}))
}

func (t *trialOfDisks) awaitStored(ctx context.Context, side wire.Side, enough func(bytes int64) bool) error {
	ctx, cancel := context.WithTimeout(ctx, 10*t.Patience)
	defer cancel()
	for {
		if bytes, err := t.stored(side); err != nil || enough(bytes) {
			return err
		}
		if err := load.Sleep(ctx, time.Second/4); err != nil {
			return fmt.Errorf("side %v's volume has not reached the size that was expected: %w", side, err)
		}
	}
}

// collect empties two mailboxes in five, and waits until side a's volume has shrunk by a quarter.
func (t *trialOfDisks) collect(ctx context.Context, found *figures) error {
	before, err := t.stored(wire.A)
	for account := t.Mailboxes * 3 / 5; account < t.Mailboxes && err == nil; account++ {
		t.tally.Delete(account, 0, t.tally.Latest())
		err = t.edit(wire.A, account, expungeUIDs("1:*"))
	}
	if err != nil {
		return err
	}
	return t.inBackground(ctx, found, 0, func(ctx context.Context) error {
		return t.awaitStored(ctx, wire.A, func(bytes int64) bool { return bytes < before*3/4 })
	})
}

// move has all old mail go down, on both sides at once. The clock runs from side a's first write there.
func (t *trialOfDisks) move(ctx context.Context, found *figures) error {
	var old [2][]string
	for side, s := range t.servers() {
		old[side], _ = filepath.Glob(filepath.Join(s.Data, "bodies", "*.seg")) // the pattern is sound
	}
	t.sender.HangUp()
	err := cmp.Or(t.pair.B.Stop(), t.pair.A.Stop(), t.configure("2s"), t.repair(ctx), t.configure("30d"))
	if err = cmp.Or(err, t.awaitStored(ctx, wire.A, func(bytes int64) bool { return bytes > 0 })); err != nil {
		return err
	}
	awaitGone := func(ctx context.Context, side wire.Side) error {
		return t.awaitStored(ctx, side, func(int64) bool {
			return !slices.ContainsFunc(old[side], func(path string) bool { _, err := os.Stat(path); return err == nil })
		})
	}
	before, err := t.stored(wire.A)
	began := time.Now()
	err = cmp.Or(err, t.inBackground(ctx, found, 0, func(ctx context.Context) error { return awaitGone(ctx, wire.A) }))
	after, storedErr := t.stored(wire.A)
	found.add("mb_s", float64(after-before)/1e6/time.Since(began).Seconds())
	return cmp.Or(err, storedErr, awaitGone(ctx, wire.B))
}
