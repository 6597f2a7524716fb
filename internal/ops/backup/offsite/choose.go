package offsite

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/transfer"
)

// Which point a side is restored from. It must go with what its peer has, or will be restored to.

var errAbandoned = errors.New("the other side has been restored since that copy was made, and that copy could delete its mail again, so nothing was written. " +
	"Copy the other side's account files here, and start this server with its empty data folder: the other will refill it. " +
	"If you are restoring the other side to this time too, add --both-sides")

// CheckHistory refuses to restore a side from a time that its peer has left behind, by a restore of its own.
// The peer says so if it is running. If not, the target shows that it has gone on by itself.
func (c *Copy) CheckHistory(ctx context.Context, side mailbox.Side, peer transfer.Client) error {
	p, err := c.pointFor(ctx, side)
	if err != nil || p.side != side {
		return err
	}
	then, err := p.header(ctx, c)
	if err != nil {
		return unlessDamage(err) // the restore will say more
	}
	soon, cancel := context.WithTimeout(ctx, silence/4)
	defer cancel()
	var validity uint32
	if call(soon, peer, askValidity, true, &validity, nil) != nil {
		latest := *c
		latest.points = c.histories()
		if p, err = latest.pointFor(ctx, side); err != nil || p.side == side {
			return err
		}
		now, err := p.header(ctx, c)
		if err != nil {
			return err
		}
		validity = now.Validity
	}
	if validity != then.Validity {
		return errAbandoned
	}
	return nil
}

// pointFor returns a side's last point, or its peer's if it has none that goes with that.
// One from before the peer was restored would bring back the deletions that the restore has undone.
func (c *Copy) pointFor(ctx context.Context, side mailbox.Side) (point, error) {
	own, newest := c.points[side].last(), c.newest()
	if own.at.IsZero() {
		return newest, nil
	}
	ours, err := own.header(ctx, c)
	theirs, theirErr := newest.header(ctx, c)
	err = cmp.Or(err, theirErr)
	if err != nil || ours.Validity == theirs.Validity {
		return own, unlessDamage(err)
	}
	return newest, nil
}

const onlyAccounts = "So this server gets only the account files: start it with its empty data folder, and the other side, once that is restored, will refill it"

func (c *Copy) errOnlyPeer(side mailbox.Side) error {
	if len(c.points[side]) == 0 {
		return fmt.Errorf("%v has no copy of side %v from then. %s", c, side, onlyAccounts)
	}
	return fmt.Errorf("the pair has been restored since side %v was last copied, and that copy could delete mail again. %s", side, onlyAccounts)
}
