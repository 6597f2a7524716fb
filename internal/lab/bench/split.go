package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	// During a split, one mailbox in editedEvery has its user at work on its oldest messages.
	editedEvery    = 4
	editedMessages = 3
)

func isEdited(account int) bool { return account%editedEvery == 0 }

// split cuts the link, and delivers each message to either side. Then users
// read and edit: a third on a, a third on b, and a third on both, which forces
// a promotion.
func (c *catchup) split(ctx context.Context, r *rig, recipients []int) (mark, error) {
	edited := (c.Mailboxes + editedEvery - 1) / editedEvery
	if err := r.createArchives(ctx, edited, editedEvery); err != nil {
		return mark{}, err
	}
	r.wire.Cut()
	outage := r.mark()
	eitherSide := func(int) wire.Side { return wire.Side(r.intN(2)) }
	if err := r.fill(ctx, "delivering to both sides apart", recipients, eitherSide, tally.Normal); err != nil {
		return outage, err
	}
	return outage, r.each(ctx, "reading, flagging, moving and deleting", edited, func(_ context.Context, i int) error {
		account := i * editedEvery
		old := r.tally.Entries(account)[:editedMessages]
		sides := [][]wire.Side{{wire.A}, {wire.B}, {wire.A, wire.B}}[i%3]
		for _, side := range sides {
			// On both sides, the two sets of edits collide.
			var edits []edit
			if side == wire.Side(i/3%2) {
				edits = []edit{r.flag(account, old[0], tally.Seen), r.expunge(account, old[1])}
			} else {
				edits = []edit{r.flag(account, old[0], tally.Flagged), r.flag(account, old[1], tally.Seen), r.archive(account, old[2])}
			}
			if err := r.edit(side, account, edits...); err != nil {
				return err
			}
		}
		return nil
	})
}

// createArchives gives that folder to so many accounts, a stride apart, on both sides.
func (r *rig) createArchives(ctx context.Context, accounts, stride int) error {
	began := r.mark()
	err := r.each(ctx, "creating folders", accounts, func(_ context.Context, i int) error {
		return r.session(wire.A, i*stride, func(c *client.IMAP) error {
			created, err := c.Do("CREATE %v", tally.Archive)
			if _, exists := created.Code("ALREADYEXISTS"); exists {
				return nil
			}
			return err
		})
	})
	if err == nil {
		_, err = r.awaitQuiet(ctx, began, nil)
	}
	if err != nil || !r.RivalOnly {
		return err
	}
	// A rival's link can be silent while folders have yet to cross.
	return r.each(ctx, "waiting for the folders", accounts, func(ctx context.Context, i int) error {
		return eventually(ctx, r.Patience, func() error { return r.session(wire.B, i*stride, findArchive) })
	})
}

func findArchive(c *client.IMAP) error {
	if _, err := c.Do("STATUS %v (MESSAGES)", tally.Archive); err != nil {
		return fmt.Errorf("%w: %w", tally.ErrBehind, err)
	}
	return nil
}

// An edit is the IMAP commands for a change that the tally has recorded.
type edit []string

// make sends them one at a time: a server may run pipelined commands in any order that it finds harmless.
func (e edit) make(c *client.IMAP) error {
	for _, command := range e {
		if _, err := do(c, command); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) flag(account int, e tally.Entry, flags tally.Flags) edit {
	r.tally.Flag(account, e.Token, flags)
	return edit{fmt.Sprintf("UID STORE %d +FLAGS.SILENT (%s)", e.UID, strings.Join(flags.Names(), " "))}
}

func (r *rig) archive(account int, e tally.Entry) edit {
	r.tally.Move(account, e.Token, tally.Archive)
	return edit{fmt.Sprintf("UID MOVE %d %v", e.UID, tally.Archive)}
}

func (r *rig) expunge(account int, e tally.Entry) edit {
	r.tally.Delete(account, e.Token, e.Token)
	r.expunged.Store(e.Token, nil)
	return expungeUIDs(fmt.Sprint(e.UID))
}

func expungeUIDs(set string) edit {
	return edit{"UID STORE " + set + ` +FLAGS.SILENT (\Deleted)`, "UID EXPUNGE " + set}
}

// edit selects the inbox, which shows its new mail, and makes changes there.
func (r *rig) edit(side wire.Side, account int, edits ...edit) error {
	return r.session(side, account, func(c *client.IMAP) error {
		return append(edit{"SELECT INBOX"}, slices.Concat(edits...)...).make(c)
	})
}

// twoChanges counts the bytes on the link after a cut with a delivery on one
// side and a flag on the other, and takes off those after a cut with no change.
func twoChanges(ctx context.Context, r *rig) error {
	const account, cutFor, countFor = 0, time.Second, 3 * time.Second
	outage := func(work func() error) (int64, error) {
		r.wire.Cut()
		if err := work(); err != nil {
			return 0, err
		}
		time.Sleep(cutFor)
		healed := r.mark()
		if err := r.repair(ctx); err != nil {
			return 0, err
		}
		if err := load.Sleep(ctx, countFor-time.Since(healed.at)); err != nil {
			return 0, err
		}
		_, err := r.awaitQuiet(ctx, healed, nil)
		return r.wire.Bytes() - healed.linkBytes(), err
	}

	r.say("cutting the link, with no change")
	idle, err := outage(func() error { return nil })
	if err != nil {
		return err
	}
	r.say("cutting the link, with two changes")
	old, before := r.tally.Entries(account), r.deliveredBytes.Load()
	changed, err := outage(func() error {
		// Small, so that compressing it can't hide much else.
		if _, _, err := r.deliver(ctx, wire.A, account, tally.Small); err != nil {
			return err
		}
		return r.edit(wire.B, account, r.flag(account, old[len(old)/2], tally.Flagged))
	})
	if err != nil {
		return err
	}
	body := r.stopClock().bytes - before
	r.figures.add("depth", len(old))
	r.figures.add("link_bytes", changed)
	r.figures.add("idle_link_bytes", idle)
	r.figures.add("body_bytes", body)
	r.figures.add("extra_bytes", changed-idle-body)
	return r.prove(ctx)
}
