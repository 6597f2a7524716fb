package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	mtasPerSide  = 2
	usersPerSide = 5
	fullFolder   = 40 // users clear out what is above this, so that a long run's views stay small
	recentMail   = 8  // most changes are to the newest mail, so that they collide
	maxRepeats   = 32 // how far back an MTA goes when it sends mail again
	maxDawdle    = 1500 * time.Millisecond
	scratchLife  = 5 * time.Second // how long a scratch folder's name stays in fashion
)

// Traffic describes a Load.
type Traffic struct {
	Seed uint64
	// Pace is how long each worker rests between requests, on average.
	Pace time.Duration
	// NoRepeats stops the MTAs from sending acknowledged mail again, as if its reply had been lost.
	NoRepeats bool
	// TakeTurns lets only one user into an account at a time. MTAs and caching clients go on meanwhile.
	TakeTurns bool
	// Flood adds about this many deliveries a second for the first few accounts, so that an outage leaves each a large backlog.
	Flood int
}

// Load is uneven traffic on both sides: MTAs, users, and caching clients that roam.
//
// Accounts are picked by a Zipf law, and differ by their place in the list so
// that the sharper promises apply to some: see readers and tidy.
type Load struct {
	Traffic
	clients  *Clients
	accounts []string
	zipf     mail.Zipf
	began    time.Time
	turns    []sync.Mutex // by account
	caches   []*Cache
	stop     context.CancelFunc
	workers  sync.WaitGroup
}

// StartLoad starts traffic for some of the accounts.
func (c *Clients) StartLoad(ctx context.Context, accounts []string, traffic Traffic) *Load {
	l := &Load{Traffic: traffic, clients: c, accounts: accounts, zipf: mail.NewZipf(len(accounts)), began: time.Now()}
	l.turns = make([]sync.Mutex, len(accounts))
	ctx, l.stop = context.WithCancel(ctx)
	seeds := rand.New(rand.NewPCG(l.Seed, 1))
	start := func(step func(*rand.Rand)) {
		r := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		l.workers.Go(func() {
			for l.rest(ctx, r) {
				step(r)
			}
		})
	}
	// Workers keep to a side, so that one which hangs doesn't starve the other of traffic.
	for _, side := range history.Sides() {
		for range mtasPerSide {
			start(l.mta(ctx, side))
		}
		for range usersPerSide {
			start(func(r *rand.Rand) { l.user(ctx, r, side) })
		}
	}
	for i, account := range accounts[:min(3, len(accounts))] {
		for _, kind := range []history.Client{history.Follower, history.Resyncer, history.Idler} {
			cache := c.NewCache(kind, account, []string{Inbox, Work, Inbox}[i])
			l.caches = append(l.caches, cache)
			start(func(r *rand.Rand) {
				_ = cache.Sync(pick(r, readers(i))) // the record has the error
				sleep.For(ctx, between(r, 0, 8*l.Pace))
			})
		}
	}
	if l.Flood > 0 {
		l.flood(ctx, start)
	}
	return l
}

// Stop ends the traffic, and returns the caches for Finish.
func (l *Load) Stop() []*Cache {
	l.stop()
	l.workers.Wait()
	return l.caches
}

// rest pauses a worker. One second in four is a burst.
func (l *Load) rest(ctx context.Context, r *rand.Rand) bool {
	mean := l.Pace
	if time.Since(l.began)/time.Second%4 == 3 {
		mean /= 4
	}
	return sleep.For(ctx, time.Duration(r.ExpFloat64()*float64(mean)))
}

// readers lists the sides on which an account is read. Read on one only, it must never be renumbered.
func readers(account int) []history.Side {
	switch account % 6 {
	case 2:
		return []history.Side{history.A}
	case 5:
		return []history.Side{history.B}
	}
	return []history.Side{history.A, history.B}
}

func (l *Load) mta(ctx context.Context, side history.Side) func(*rand.Rand) {
	type delivery struct {
		account, folder string
		Message
	}
	var sent []delivery
	return func(r *rand.Rand) {
		d := delivery{l.accounts[l.zipf.Pick(r)], pick(r, []string{Inbox, Inbox, Inbox, Work}), l.clients.NewMessage()}
		to := side
		if !l.NoRepeats && len(sent) > 0 && r.IntN(6) == 0 {
			d, to = pick(r, sent), pick(r, []history.Side{side, side.Other(), side.Other()})
		}
		sent = append(sent[max(0, len(sent)-maxRepeats):], d)
		_ = l.clients.Relay(ctx, to, d.account, d.folder, d.Message) // the record has the error
	}
}

// user is one short session. Errors need no handling: the record has them.
func (l *Load) user(ctx context.Context, r *rand.Rand, side history.Side) {
	account := l.zipf.Pick(r)
	if !slices.Contains(readers(account), side) {
		return
	}
	if l.TakeTurns {
		l.turns[account].Lock()
		defer l.turns[account].Unlock()
	}
	_ = l.clients.Visit(side, l.accounts[account], func(s *Session) error {
		folders, err := s.List()
		if err != nil {
			return err
		}
		scratch := slices.DeleteFunc(folders, func(name string) bool { return !isScratch(name) })
		if r.IntN(8) == 0 {
			return l.tidy(r, s, account, scratch)
		}
		folders = []string{Inbox, Inbox, Inbox, Work, Work, Kept}
		if len(scratch) > 0 {
			folders = append(folders, pick(r, scratch), pick(r, scratch))
		}
		if _, err := s.Look(pick(r, folders)); err != nil {
			return err
		}
		for range 1 + r.IntN(4) {
			if err := l.change(ctx, r, s, pick(r, folders[2:])); outcome(err) == history.Unknown {
				return err
			}
		}
		for ctx.Err() == nil && len(s.view.Entries) > fullFolder {
			if err := s.Remove(pick(r, s.view.Entries[:fullFolder/2])); err != nil {
				return err
			}
		}
		return nil
	})
}

// change does one thing in the selected folder. Sometimes the user dawdles, so
// that the session's numbers are stale, or a promotion comes in between.
func (l *Load) change(ctx context.Context, r *rand.Rand, s *Session, elsewhere string) error {
	dawdle := func() {
		if r.IntN(40) == 0 {
			sleep.For(ctx, between(r, 0, maxDawdle))
		}
	}
	dawdle()
	entries, dice := s.view.Entries, r.IntN(20)
	if len(entries) == 0 || dice == 0 {
		m := l.clients.NewMessage()
		if err := s.Append(elsewhere, m, pick(r, [][]string{nil, {`\Seen`}, {`\Draft`, "Later"}})...); err != nil || r.IntN(4) > 0 {
			return err
		}
		return s.Append(elsewhere, m) // the same bytes, on purpose
	}
	entry := pick(r, entries[max(0, len(entries)-recentMail):])
	if r.IntN(3) == 0 {
		entry = pick(r, entries)
	}
	switch {
	case dice <= 2:
		if err := s.Store(entry, deleted, true); err != nil {
			return err
		}
		dawdle()
		return s.Expunge(entry)
	case dice <= 6 && elsewhere != s.folder:
		return s.Move(entry, elsewhere)
	case dice == 7:
		return s.Copy(entry, elsewhere)
	case dice <= 9:
		return s.Fetch(entry)
	}
	flag := pick(r, []string{`\Seen`, `\Flagged`, "Later"})
	return s.Store(entry, flag, slices.Contains(entry.Flags, flag) == (r.IntN(5) == 0)) // now and then a change of nothing
}

const scratchPrefix = "Scratch"

// isScratch tells the folders that come and go, including those that a collision gave a suffix.
func isScratch(name string) bool { return strings.HasPrefix(name, scratchPrefix) }

// tidy creates, renames or deletes a folder, from so few names that the sides collide.
// Only every third account does all three, as only without one of them can the record
// tell exactly which mail a DELETE may have taken.
func (l *Load) tidy(r *rand.Rand, s *Session, account int, scratch []string) error {
	const enough = 4
	name := fmt.Sprint(scratchPrefix, int(time.Since(l.began)/scratchLife)+r.IntN(3))
	renames, deletes := account%3 != 0, account%3 != 2
	switch {
	case len(scratch) <= r.IntN(enough):
		return s.Create(name)
	case renames && (!deletes || r.IntN(2) == 0):
		return s.Rename(pick(r, scratch), name)
	}
	return s.Delete(pick(r, scratch))
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)+1))
}
