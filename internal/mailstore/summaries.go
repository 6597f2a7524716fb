package mailstore

import (
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/listed"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	summariesPerTurn = 64
	// summaryPause lets new mail gather, and its bodies cross.
	summaryPause = time.Second / 2
	// The work gets summaryShare of one core's time, and can save up summaryBurst. Or a user could leave both sides busy with one command.
	summaryShare, summaryBurst = 1.0 / 8, time.Second
)

func (h *account) Summaries(f mailbox.FolderID, kind backend.SummaryKind, entries []mailbox.Entry) []string {
	if len(entries) >= listed.Least {
		h.all.opts.Listings.Note(listed.Folder{Account: h.Name(), ID: f}, kind, entries[0].UID)
	}
	return h.all.opts.Bodies.Summaries(body.NewSeries(h.Name(), f, kind), entries)
}

func (h *account) Summarize(f mailbox.FolderID, kind backend.SummaryKind, e mailbox.Entry, summary string) {
	h.all.opts.Bodies.Summarize(body.NewSeries(h.Name(), f, kind), e, summary)
}

// A Summarizer works out a summary from a body. It returns "" if it can't.
type Summarizer func(kind backend.SummaryKind, body io.ReaderAt, size int64) string

// SummarizeArrivals gives every body its summaries, whether anybody lists it or not, if this server has a disk that seeks.
func (r *Store) SummarizeArrivals(ctx context.Context, summarize body.Summarizer) {
	body.MakeDigests(ctx, r.opts.Bodies, summarize, r.engine.CatchingUp)
}

// SummarizeAhead makes the summaries that the Listings call for, until ctx ends. It rests
// throughout a catch-up or while the disk is nearly full.
func (r *Store) SummarizeAhead(ctx context.Context, summarize Summarizer) {
	var putOff bool // the last folder's account is in the middle of a large change, which needs the processors more
	work := func(l listed.Listing, from mailbox.UID) (next mailbox.UID, more bool) {
		var entries []mailbox.Entry
		_ = r.engine.Peek(l.Account, func(a *ledger.Ledger) { // it fails only at a stop
			if putOff = a.InLargeChange(); !putOff {
				a.EntriesFrom(a.Folder(l.ID), from, summariesPerTurn, func(e *mailbox.Entry, _ uint64) { entries = append(entries, *e) })
			}
		})
		if len(entries) == 0 {
			return from, putOff
		}
		r.summarizeSome(ctx, l, entries, summarize)
		return entries[len(entries)-1].UID + 1, len(entries) == summariesPerTurn
	}
	allowance := rate.NewLimiter(summaryShare*rate.Limit(time.Second), int(summaryBurst))
	for {
		select {
		case <-r.opts.Listings.Due():
		case <-ctx.Done():
			return
		}
		for pause, due := summaryPause, true; due && sleep.For(ctx, pause); {
			if r.engine.CatchingUp() || !r.opts.Bodies.RoomForSummaries() {
				pause = summaryPause
				continue
			}
			began := time.Now()
			due, pause = r.opts.Listings.Turn(work), 0
			if putOff {
				putOff, pause = false, summaryPause/8
				continue
			}
			for owed := time.Since(began); owed > 0; owed -= summaryBurst { // the limiter grants no more at once
				pause = allowance.ReserveN(time.Now(), int(min(owed, summaryBurst))).Delay()
			}
		}
	}
}

// summarizeSome reads a body once for all the kinds that it lacks. One that isn't here is left to whoever lists it.
func (r *Store) summarizeSome(ctx context.Context, l listed.Listing, entries []mailbox.Entry, summarize Summarizer) {
	bodies, lacks := r.opts.Bodies, map[mailbox.UID][]backend.SummaryKind{}
	for kind, from := range l.From {
		first := slices.IndexFunc(entries, func(e mailbox.Entry) bool { return e.UID >= from })
		if first < 0 {
			continue
		}
		for _, e := range bodies.GatherSummaries(body.NewSeries(l.Account, l.ID, kind), entries[first:]) {
			lacks[e.UID] = append(lacks[e.UID], kind)
		}
	}
	unread := slices.DeleteFunc(slices.Clone(entries), func(e mailbox.Entry) bool { return lacks[e.UID] == nil })
	bodies.Skim(replica.ContentsOf(unread), func(i int, text io.ReaderAt) bool {
		e := unread[i]
		for _, kind := range lacks[e.UID] {
			summary := summarize(kind, untilDone{ctx, text}, e.Size)
			if summary == "" && ctx.Err() != nil {
				return false
			}
			bodies.StoreSummary(body.NewSeries(l.Account, l.ID, kind), e, summary)
		}
		return ctx.Err() == nil
	})
}

// untilDone stops the parsing of a message, which can take longer than a server has to stop.
type untilDone struct {
	ctx context.Context
	io.ReaderAt
}

func (r untilDone) ReadAt(p []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.ReaderAt.ReadAt(p, offset)
}
