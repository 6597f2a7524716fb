package bench

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// A census is every account as one side showed it, to hold a rebuilt or restored side to.
type census []inbox

type inbox struct {
	folder   client.Folder
	messages []imprint
}

// An imprint is small enough to keep for each of many millions of messages. All but the UID are checksums.
type imprint struct{ UID, Flags, Date, Bytes uint32 }

func imprintOf(m client.Message) imprint {
	sum := crc32.ChecksumIEEE
	return imprint{m.UID, sum([]byte(strings.Join(m.Flags, " "))), sum([]byte(m.Date)), sum(m.Body)}
}

func (t *trialOfStore) takeCensus(ctx context.Context, side wire.Side) (census, error) {
	all := make(census, t.Mailboxes)
	return all, t.each(ctx, "reading every message on side "+side.String(), len(all), func(_ context.Context, account int) error {
		return t.session(side, account, func(c *client.IMAP) (err error) {
			all[account], err = t.readInbox(c, account)
			return err
		})
	})
}

// settledCensus is of side a, once no UID can change.
func (t *trialOfStore) settledCensus(ctx context.Context) (census, error) {
	if err := t.awaitSafe(ctx, mark{}); err != nil {
		return nil, err
	}
	return t.takeCensus(ctx, wire.A)
}

// readInbox reads what is there, however much that is.
func (t *trialOfStore) readInbox(c *client.IMAP, account int) (inbox, error) {
	opened, err := do(c, "EXAMINE INBOX")
	if err != nil {
		return inbox{}, err
	}
	in := inbox{folder: opened.Folder()}
	count, atOnce := int(in.folder.Messages), 1+mebibyte/max(t.history.Mean, 2048)
	for first := 1; first <= count; first += atOnce {
		messages, err := t.read(c, account, first, min(first+atOnce-1, count))
		if err != nil {
			return in, err
		}
		for _, m := range messages {
			in.messages = append(in.messages, imprintOf(m))
		}
	}
	return in, nil
}

// checkCensus reads all of side b, which must be cut off.
func (t *trialOfStore) checkCensus(ctx context.Context, before census, keeps func(now, before inbox) error) error {
	now, err := t.takeCensus(ctx, wire.B)
	if err != nil {
		return err
	}
	for account := range before {
		if err := keeps(now[account], before[account]); err != nil {
			return fmt.Errorf("%w: %s on side b: %w", errWrong, t.user(account), err)
		}
	}
	return nil
}

// keeps allows only for mail that has come since.
func (in inbox) keeps(before inbox) error {
	now, was := in.folder, before.folder
	if now.UIDValidity != was.UIDValidity || now.UIDNext < was.UIDNext || len(in.messages) < len(before.messages) {
		return fmt.Errorf("INBOX was %+v, and is now %+v", was, now)
	}
	for i, m := range before.messages {
		if in.messages[i] != m {
			return fmt.Errorf("number %d was %+v, and is now %+v", i+1, m, in.messages[i])
		}
	}
	return nil
}

// keepsMail is for a side that has been resumed without its peer, which numbers every folder afresh.
func (in inbox) keepsMail(before inbox) error { return in.unnumbered().keeps(before.unnumbered()) }

func (in inbox) unnumbered() inbox {
	bare := inbox{client.Folder{Messages: in.folder.Messages}, slices.Clone(in.messages)}
	for i := range bare.messages {
		bare.messages[i].UID = 0
	}
	return bare
}

// keepsMailInAnyOrder is keepsMail for mail that came to both sides at once. It is numbered afresh by its arrival, which was not quite the order of its UIDs.
func (in inbox) keepsMailInAnyOrder(before inbox) error {
	in, before = in.unnumbered(), before.unnumbered()
	for _, messages := range [][]imprint{in.messages, before.messages} {
		slices.SortFunc(messages, func(a, b imprint) int {
			return cmp.Or(cmp.Compare(a.Bytes, b.Bytes), cmp.Compare(a.Date, b.Date), cmp.Compare(a.Flags, b.Flags))
		})
	}
	return cmp.Or(in.keeps(before), before.keeps(in))
}
