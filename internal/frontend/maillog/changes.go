package maillog

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A change's Message-IDs are in its bodies. They are read after the command has been answered, and before collection
// gets to a deleted one. When that falls behind, the command writes its own lines, without: each has an id, which the delivery's line has too.
const (
	maxPending = 1 << 17 // deeds
	maxChanges = 1 << 14
	readAtOnce = 64
	// The headers of a command that comes in parts are read once no more has come for so long, as they take a third of its work.
	partsPause = 100 * time.Millisecond
)

// change is what one call to the store has done.
type change struct {
	at    time.Time
	by    *Session
	deeds []mailbox.Deed
}

// Did is a watcher for backend.WithWatcher.
func (s *Session) Did(deeds []mailbox.Deed) {
	if s != nil && s.log.opts.Tell != nil {
		s.log.opts.Tell(s.owner, deeds)
	}
	if s == nil || !s.log.enabled() {
		return
	}
	c := change{time.Now(), s, deeds}
	if len(deeds) > readAtOnce {
		s.log.lastPart.Store(new(c.at))
	}
	if s.log.pending.Add(int64(len(deeds))) <= maxPending {
		select {
		case s.log.changes <- c:
			return
		default:
		}
	}
	s.log.writeChange(c, false)
}

// Intend returns that option.
func (l *Log) Intend() func(auth.Account, []mailbox.Deed) func(bool) {
	if l == nil {
		return nil
	}
	return l.opts.Intend
}

// Run writes the changes, and warns of lost lines. When ctx ends it writes those that are left.
func (l *Log) Run(ctx context.Context) {
	tick := time.NewTicker(10 * time.Second)
	defer tick.Stop()
	for reported := int64(0); ; {
		select {
		case c := <-l.changes:
			l.awaitParts(ctx, c)
			l.writeChange(c, ctx.Err() == nil)
		case <-tick.C:
			if lost := l.opts.Dropped(); lost > reported {
				l.opts.Warn.Warn("the log has lost lines, as it was too slow or couldn't be written", "lines", lost-reported)
				reported = lost
			}
		case <-ctx.Done():
			for len(l.changes) > 0 {
				l.writeChange(<-l.changes, false)
			}
			return
		}
	}
}

// awaitParts puts off a part of a large command until that is over, or lines have been waiting for too long, or may have no room.
func (l *Log) awaitParts(ctx context.Context, c change) {
	const longest = 3 * time.Second
	for len(c.deeds) > readAtOnce && l.pending.Load() < maxPending/2 && len(l.changes) < maxChanges/2 && time.Since(c.at) < longest {
		if left := partsPause - time.Since(*l.lastPart.Load()); left <= 0 || !sleep.For(ctx, left) {
			return
		}
	}
}

func (l *Log) writeChange(c change, withMessageIDs bool) {
	for deeds := range slices.Chunk(c.deeds, readAtOnce) {
		ids := make([]string, len(deeds))
		if withMessageIDs {
			l.readMessageIDs(c.by.owner.Key(), deeds, ids)
		}
		for i, d := range deeds {
			folder, to := d.From.Name, d.To.Name
			if folder == "" {
				folder, to = to, ""
			}
			details := append(c.by.names(), slog.String("folder", folder), slog.String("to", to))
			if d.Content != (mailbox.ContentID{}) {
				details = append(details, slog.String("id", d.Content.Name()), slog.String("message_id", ids[i]), slog.Int64("size", d.Size))
			}
			l.write(c.at, string(d.Verb), c.by.Client, details...)
		}
		l.pending.Add(-int64(len(deeds)))
	}
}

func (l *Log) readMessageIDs(key string, deeds []mailbox.Deed, ids []string) {
	entries := make([]mailbox.Entry, len(deeds))
	for i, d := range deeds {
		entries[i] = mailbox.Entry{Content: d.Content, Size: d.Size}
	}
	account := l.opts.Store.Open(key)
	defer account.Close()
	account.Skim(entries, func(i int, body io.ReaderAt) bool {
		ids[i] = MessageID(body)
		return true
	})
}
