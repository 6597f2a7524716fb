package quota

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/mail"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/domain"
)

// maxWaiting is room for a warning to each recipient of a few large transactions.
const maxWaiting = 4096

// Store is what warnings need of a side.
type Store interface {
	backend.Store
	Usage(key string) (mailbox.Usage, error)
}

// Warnings tells users that their accounts are filling up. A nil one tells nobody.
type Warnings struct {
	levels  []int // percentages
	from    string
	store   Store
	log     *slog.Logger
	waiting chan warning
}

type warning struct {
	to    auth.Account
	level int
}

// NewWarnings returns nil if there are no levels. Run sends the mail.
func NewWarnings(levels []int, from string, store Store, log *slog.Logger) *Warnings {
	if len(levels) == 0 {
		return nil
	}
	return &Warnings{levels, from, store, log, make(chan warning, maxWaiting)}
}

// Level returns the highest that an account has reached on this side, or 0.
func (w *Warnings) Level(a auth.Account) (reached int) {
	if w == nil || a.Quota == 0 {
		return 0
	}
	used, _ := w.store.Usage(a.Key()) // it fails only once the store is closed
	for _, level := range w.levels {
		if 100*used.Bytes/a.Quota >= int64(level) {
			reached = max(reached, level)
		}
	}
	return reached
}

// Since warns an account that is now above the Level which it had before some mail was added. It doesn't wait for that.
func (w *Warnings) Since(a auth.Account, before int) {
	level := w.Level(a)
	if level <= before {
		return
	}
	select {
	case w.waiting <- warning{a, level}:
	default: // the disk is stuck; the user still gets the ALERT
	}
}

// Run delivers the warnings until ctx ends.
func (w *Warnings) Run(ctx context.Context) {
	for w != nil {
		select {
		case <-ctx.Done():
			return
		case next := <-w.waiting:
			err := w.deliver(ctx, next)
			if err != nil {
				w.log.Warn("couldn't deliver a quota warning", "account", next.to.Name, "error", err)
			} else {
				w.log.Info("delivered a quota warning", "account", next.to.Name, "percent", next.level)
			}
		}
	}
}

const letter = `From: %[1]s
To: %[2]s
Date: %[3]s
Subject: Your mailbox is %[4]d%% full
Auto-Submitted: auto-generated

Your mailbox has reached %[4]d%% of its limit of %[5]s.
When it is full, you will get no new mail.
Please delete what you no longer need, and then empty your Trash.
`

// deliver writes the same bytes all day and on either side. So the store takes a second warning for an MTA's retry, and keeps one.
func (w *Warnings) deliver(ctx context.Context, next warning) error {
	a := next.to
	from := cmp.Or(w.from, "postmaster@"+cmp.Or(domain.Of(a.Name), "localhost"))
	today := time.Now().UTC().Truncate(24 * time.Hour).Format(time.RFC1123Z)
	text := fmt.Sprintf(letter, from, &mail.Address{Address: a.Name}, today, next.level, amount.Size(a.Quota))
	body, err := w.store.Receive(ctx, strings.NewReader(strings.ReplaceAll(text, "\n", "\r\n")))
	if err != nil {
		return err
	}
	defer body.Release()
	return w.store.Deliver(ctx, backend.Delivery{Account: a.Key(), Recipient: a.Name, Body: body})
}
