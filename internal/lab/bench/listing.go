package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// listAll asks for what a mail client shows of a folder.
const listAll = "FETCH 1:* (UID RFC822.SIZE ENVELOPE BODYSTRUCTURE)"

// listings lists the large account on side a. Then side b is started cold, side a is killed, and it is listed on b.
func (t *trialOfStore) listings(ctx context.Context, found *figures) error {
	if _, _, err := t.coldStart(ctx, ""); err != nil {
		return err
	}
	before, messages := t.pair.B.Usage(), t.history.Holds(0)-t.deleted[0]+len(t.tally.Entries(0))
	want, _, err := t.list(wire.A, 0, messages, found, "before")
	if err := cmp.Or(err, load.Sleep(ctx, t.Duration)); err != nil {
		return err
	}
	found.add("ahead_cpu_s", (t.pair.B.Usage().CPU - before.CPU).Seconds())
	for range 2 { // the first start replays the metadata's log, and so has what was in that in memory
		if _, _, err := t.coldStart(ctx, ""); err != nil {
			return err
		}
	}
	t.pair.A.Kill()
	const beyondLease = 3 * time.Second
	return cmp.Or(load.Sleep(ctx, beyondLease), t.timeListing(0, messages, found, want), t.rejoin(ctx))
}

// timeListing compares side b's first listing with a repeat.
func (r *rig) timeListing(account, messages int, found *figures, want string) error {
	got, took, err := r.list(wire.B, account, messages, found, "first_listing", "repeat")
	if err != nil {
		return err
	}
	if got != want {
		return fmt.Errorf("%w: side b's listing is not the one that side a gave", errWrong)
	}
	found.add("first_listing_vs_repeat", took[0].Seconds()/took[1].Seconds())
	return nil
}

// list lists an inbox of so many messages once for each key, in one session.
func (r *rig) list(side wire.Side, account, messages int, found *figures, keys ...string) (listing string, took []time.Duration, err error) {
	server := r.servers()[side]
	err = r.session(side, account, func(c *client.IMAP) error {
		if _, err := c.Do("EXAMINE INBOX"); err != nil {
			return err
		}
		for i, key := range keys {
			before, began := server.Usage(), time.Now()
			got, err := c.Do(listAll)
			if err != nil {
				return err
			}
			took = append(took, time.Since(began))
			after := server.Usage()
			found.add(key+"_ms", milliseconds(took[i]))
			found.add(key+"_cpu_ms", milliseconds(after.CPU-before.CPU))
			found.add(key+"_read_mib", float64(after.Read-before.Read)/mebibyte)
			text := fmt.Sprint(got.Untagged)
			if len(got.Messages()) != messages || i > 0 && text != listing {
				return fmt.Errorf("%w: a listing has %d of %d messages, or differs from the last", errWrong, len(got.Messages()), messages)
			}
			listing = text
		}
		return nil
	})
	return listing, took, err
}
