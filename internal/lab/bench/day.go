package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// Six hours of a working day on a dense pair. All but the first are for each account, on average.
const (
	dayMailboxes = 100_000
	dayDepth     = 100
	dayMessages  = 20
	dayChanges   = 30
	daySessions  = 0.2
	dayCommands  = 0.1 // a second

	dayHours = 6
	// mostSessions fits a process that may open 20,000 files.
	mostSessions = 15_000
	// In a partition, one user in roamsEvery is on the other side every other hour, which forces promotions.
	roamsEvery = 10
)

// activity says how busy each account is, and so how deep: the first has some twenty times the mean, and the last a fifth of it.
func activity(accounts int) mail.Zipf {
	return mail.NewZipfFrom(accounts, max(1, float64(accounts)/100))
}

func (c *catchup) sizeDay() error {
	if c.Full {
		c.Mailboxes = cmp.Or(c.Mailboxes, dayMailboxes)
	}
	c.Mailboxes = cmp.Or(c.Mailboxes, dayMailboxes/defaultShrink)
	c.Depth, c.activity = cmp.Or(c.Depth, dayDepth), activity(c.Mailboxes)
	c.Messages, c.Changes = cmp.Or(c.Messages, dayMessages*c.Mailboxes), cmp.Or(c.Changes, dayChanges*c.Mailboxes)
	c.Sessions = cmp.Or(c.Sessions, min(int(daySessions*float64(c.Mailboxes)), mostSessions))
	c.Commands = cmp.Or(c.Commands, dayCommands*float64(c.Mailboxes))
	if c.Sessions > c.Mailboxes/2 {
		return errors.New("--sessions must be at most half of --mailboxes")
	}
	return nil
}

// workingDay makes an outage in which mail comes hour by hour, and users then work on it, one message at a time.
func (c *catchup) workingDay(ctx context.Context, r *rig) (mark, error) {
	if err := r.createArchives(ctx, c.Mailboxes, 1); err != nil {
		return mark{}, err
	}
	mta := func(int) wire.Side { return wire.A }
	if c.partition() {
		r.wire.Cut()
		mta = func(int) wire.Side { return wire.Side(r.intN(2)) }
	} else {
		r.takeDown()
	}
	outage := r.mark()
	for hour := range dayHours {
		if err := r.fill(ctx, fmt.Sprintf("hour %d, delivering", hour+1), c.busyAccounts(r, c.Messages, hour), mta, tally.Normal); err != nil {
			return outage, err
		}
		changes := make([]int, c.Mailboxes)
		var users []int
		for _, account := range c.busyAccounts(r, c.Changes, hour) {
			if changes[account] == 0 {
				users = append(users, account)
			}
			changes[account]++
		}
		if err := r.each(ctx, fmt.Sprintf("hour %d, users at work", hour+1), len(users), func(_ context.Context, i int) error {
			return r.session(c.userSide(users[i], hour), users[i], func(session *client.IMAP) error {
				return r.workOnInbox(session, users[i], changes[users[i]])
			})
		}); err != nil {
			return outage, err
		}
	}
	return outage, nil
}

// busyAccounts picks an account for each of an hour's share of so many events.
func (c *catchup) busyAccounts(r *rig, events, hour int) []int {
	accounts := make([]int, events*(hour+1)/dayHours-events*hour/dayHours)
	for i := range accounts {
		accounts[i] = r.roll(c.activity.Pick)
	}
	return accounts
}

// userSide is where an account's user is in an hour of the outage.
func (c *catchup) userSide(account, hour int) wire.Side {
	switch {
	case !c.partition():
		return wire.A
	case account/2%roamsEvery == 0 && hour%2 == 1:
		return usualSide(account).Other()
	}
	return usualSide(account)
}

// staysOn returns the side that a user has been on throughout. One who has roamed may rightly miss their own changes until there is a link.
func (c *catchup) staysOn(account int) (_ wire.Side, stays bool) {
	return c.userSide(account, 0), c.userSide(account, 0) == c.userSide(account, 1)
}

// workOnInbox lists the newest messages, and flags, files or deletes so many of them.
func (r *rig) workOnInbox(session *client.IMAP, account, changes int) error {
	opened, err := do(session, "SELECT INBOX")
	if err != nil || opened.Folder().Messages == 0 {
		return err
	}
	listed, err := do(session, fmt.Sprintf("FETCH %d:* %s", max(1, int(opened.Folder().Messages)-changes+1), tokenItem))
	if err != nil {
		return err
	}
	uids := uidsOf(listed)
	shown := slices.DeleteFunc(r.tally.Entries(account), func(e tally.Entry) bool { return e.Folder != tally.Inbox || uids[e.Token] == 0 })
	for ; changes > 0 && len(shown) > 0; changes-- {
		i := len(shown) - 1 - r.intN((len(shown)+1)/2)
		shown[i].UID = uids[shown[i].Token]
		change, stays := r.anyEdit(account, &shown[i])
		if !stays {
			shown = slices.Delete(shown, i, i+1)
		}
		if err := change.make(session); err != nil {
			return err
		}
		r.edited.Add(1)
	}
	return nil
}

// anyEdit is what a user does to a message next: most are read first, and a few of those are flagged. It reports whether the message stays in the inbox.
func (r *rig) anyEdit(account int, e *tally.Entry) (_ edit, stays bool) {
	var flag tally.Flags
	switch roll := r.intN(10); {
	case e.Flags&tally.Seen == 0 && roll < 9:
		flag = tally.Seen
	case e.Flags&tally.Flagged == 0 && roll < 3:
		flag = tally.Flagged
	case roll < 7:
		return r.archive(account, *e), false
	default:
		return r.expunge(account, *e), false
	}
	e.Flags |= flag
	return r.flag(account, *e, flag), true
}
