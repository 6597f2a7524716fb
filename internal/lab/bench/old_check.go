package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// open does what a client does: it selects INBOX, and reads a screenful of the newest messages that the store came with.
func (t *trialOfStore) open(side wire.Side, account int) error {
	return t.session(side, account, func(c *client.IMAP) error {
		if _, err := t.examine(c, account); err != nil {
			return err
		}
		old := t.history.Holds(account) - t.deleted[account]
		_, err := t.read(c, account, old-screenful+1, old)
		return err
	})
}

func (t *trialOfStore) examine(c *client.IMAP, account int) (client.Folder, error) {
	opened, err := do(c, "EXAMINE INBOX")
	want := t.history.Holds(account) - t.deleted[account] + len(t.tally.Entries(account))
	if got := int(opened.Folder().Messages); err == nil && got != want {
		err = fmt.Errorf("%w: it has %d messages, and not %d", errWrong, got, want)
	}
	return opened.Folder(), err
}

// read fetches messages by their sequence numbers. It checks that each is sound, and that each old one is in its place.
func (t *trialOfStore) read(c *client.IMAP, account, first, last int) ([]client.Message, error) {
	fetched, err := do(c, fmt.Sprintf("FETCH %d:%d (UID FLAGS INTERNALDATE BODY.PEEK[])", first, last))
	if err != nil {
		return nil, err
	}
	var messages []client.Message
	for _, m := range fetched.Messages() {
		place := int(m.Seq) - 1 + t.deleted[account]
		old := place < t.history.Holds(account)
		if m.Body == nil { // when UIDs jump for a lost disk, an open session is told all flags again
			if old && slices.Contains(m.Flags, `\Seen`) != t.history.Seen(place) {
				return nil, fmt.Errorf("%w: number %d is said to have the flags %v", errWrong, m.Seq, m.Flags)
			}
			continue
		}
		messages = append(messages, m)
		token, _ := mail.TokenOf(m.Body)
		source := t.tally.Source(token)
		if old {
			if source = t.source; token != t.history.Token(account, place) || slices.Contains(m.Flags, `\Seen`) != t.history.Seen(place) {
				return nil, fmt.Errorf("%w: number %d is message %d, with the flags %v", errWrong, m.Seq, token, m.Flags)
			}
		}
		if _, err := source.Check(m.Body); err != nil {
			return nil, fmt.Errorf("%w: %w", errWrong, err)
		}
	}
	if len(messages) != last-first+1 {
		return nil, fmt.Errorf("%w: %d messages came for %d:%d", errWrong, len(messages), first, last)
	}
	return messages, nil
}

// checkAccount reads all its new mail on both sides, its oldest message, and another at random.
func (t *trialOfStore) checkAccount(account int) error {
	old, added := t.history.Holds(account)-t.deleted[account], len(t.tally.Entries(account))
	var copies [2]tally.Copy
	for side := range copies {
		if err := t.session(wire.Side(side), account, func(c *client.IMAP) (err error) {
			_, err = t.examine(c, account)
			for _, n := range []int{1, 1 + t.intN(old)} {
				if err == nil {
					_, err = t.read(c, account, n, n)
				}
			}
			if err != nil || added == 0 {
				return err
			}
			messages, err := t.read(c, account, old+1, old+added)
			for _, m := range messages {
				token, _ := mail.TokenOf(m.Body)
				copies[side].Entries = append(copies[side].Entries, tally.Entry{Token: token, UID: m.UID, Flags: tally.ParseFlags(m.Flags)})
			}
			return err
		}); err != nil {
			return err
		}
	}
	return t.compare(account, copies)
}

func (t *trialOfStore) checkAccounts(ctx context.Context) error {
	return t.each(ctx, "checking every mailbox on both sides", t.Mailboxes, func(_ context.Context, account int) error { return t.checkAccount(account) })
}

// checkVerified wants each side to have gone through every account, and found nothing.
func checkVerified(out []byte, accounts int) error {
	type findings struct {
		Accounts, Skipped int
		Folders           int `json:"repaired_folders"`
		Bodies            int `json:"repaired_bodies"`
	}
	var said struct{ Sides [2]findings }
	err := json.Unmarshal(out, &said)
	sound := findings{Accounts: accounts}
	if err != nil || said.Sides != [2]findings{sound, sound} {
		return fmt.Errorf("%w: of %d sound accounts, twinbox verify says: %s", errWrong, accounts, out)
	}
	return nil
}
