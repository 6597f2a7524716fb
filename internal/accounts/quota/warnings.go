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
	// Current reports whether every account on this side has the peer's changes.
	Current() bool
	// AtHome returns an account of this pair, if this side is its home.
	AtHome(key string) (auth.Account, bool)
	// NotedLevel and NoteLevel read and write one of an account's notes. Of two with one name, the later wins.
	NotedLevel(key, note string) (level int, noted bool)
	NoteLevel(ctx context.Context, key, note string, level int) error
}

// Warnings tells users that their accounts are filling up. A nil one tells nobody.
type Warnings struct {
	levels  []int // percentages
	from    string
	store   Store
	log     *slog.Logger
	waiting chan warning
	changes *Changes
	first   firstLevels
	failed  time.Time // when a warning or its note last did; only Run uses it
}

type warning struct {
	key, name string // the account's
	quota     int64
	level     int
}

// NewWarnings returns nil if there are no levels. Run sends the mail.
func NewWarnings(levels []int, from string, store Store, changes *Changes, log *slog.Logger) *Warnings {
	if len(levels) == 0 {
		return nil
	}
	return &Warnings{levels: levels, from: from, store: store, changes: changes, log: log, waiting: make(chan warning, maxWaiting)}
}

// Level returns the highest that an account has reached on this side, or 0.
func (w *Warnings) Level(a auth.Account) int {
	if w == nil || a.Quota == 0 {
		return 0
	}
	used, _ := w.store.Usage(a.Key()) // it fails only once the store is closed
	return w.levelAt(used.Bytes, a.Quota)
}

func (w *Warnings) levelAt(bytes, quota int64) (reached int) {
	for _, level := range w.levels {
		if 100*bytes/quota >= int64(level) {
			reached = max(reached, level)
		}
	}
	return reached
}

// Watch returns a context for calls that add mail to an account. One whose own mail takes it to a higher level has it warned.
// What the peer or a rebuild brings meanwhile is left to check.
func (w *Warnings) Watch(ctx context.Context, a auth.Account) context.Context {
	if w == nil || a.Quota == 0 {
		return ctx
	}
	key, name, quota := a.Key(), a.Name, a.Quota
	return backend.WithScale(ctx, func(account string, before, after int64) {
		if account != key {
			return
		}
		seen, from := warning{key, name, quota, w.levelAt(after, quota)}, w.levelAt(before, quota)
		w.first.note(key, seen.level)
		if seen.level > from {
			w.queue(seen)
		}
	})
}

func (w *Warnings) queue(next warning) {
	select {
	case w.waiting <- next:
	default: // the disk is stuck; the user still gets the ALERT
	}
}

// Run delivers the warnings until ctx ends.
func (w *Warnings) Run(ctx context.Context) {
	if w == nil {
		return
	}
	again := time.NewTicker(checkAfter)
	defer again.Stop()
	for {
		select {
		case <-again.C:
			w.check(ctx)
		case <-ctx.Done():
			return
		case next := <-w.waiting:
			w.send(ctx, next)
		}
	}
}

// sendWaiting comes before a check, which would take their levels for news.
func (w *Warnings) sendWaiting(ctx context.Context) {
	for range len(w.waiting) {
		w.send(ctx, <-w.waiting)
	}
}

func (w *Warnings) send(ctx context.Context, next warning) {
	if err := w.deliver(ctx, next); err != nil {
		w.failed = time.Now()
		w.log.Warn("couldn't deliver a quota warning", "account", next.name, "error", err)
		return
	}
	if !w.noteLevel(ctx, next.key, knownNote, next.level) {
		w.failed = time.Now()
	}
	w.log.Info("delivered a quota warning", "account", next.name, "percent", next.level)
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
	from := cmp.Or(w.from, "postmaster@"+cmp.Or(domain.Of(next.name), "localhost"))
	today := time.Now().UTC().Truncate(24 * time.Hour).Format(time.RFC1123Z)
	text := fmt.Sprintf(letter, from, &mail.Address{Address: next.name}, today, next.level, amount.Size(next.quota))
	body, err := w.store.Receive(ctx, strings.NewReader(strings.ReplaceAll(text, "\n", "\r\n")))
	if err != nil {
		return err
	}
	defer body.Release()
	return w.store.Deliver(ctx, backend.Delivery{Account: next.key, Recipient: next.name, Body: body})
}
