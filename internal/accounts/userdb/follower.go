package userdb

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Copy brings a copy of the accounts up to date with an answer, by way of Reconcile.
type Copy func(ctx context.Context, answer []auth.Record, leads ...Lead) (Plan, error)

// Follower keeps a copy up to date. It is safe for concurrent use.
type Follower struct {
	*DB
	// BeforeListing, unless it is nil, begins each round. It is for a copy that other followers write too.
	BeforeListing func(context.Context) error
	// AfterListing, likewise, hears how each round of Run has ended, and within what time the next should have.
	AfterListing func(ctx context.Context, outcome error, next time.Duration) error

	copy  Copy
	hurry chan struct{}
	next  atomic.Pointer[chan struct{}] // closed at the end of a round that has not begun yet
	last  atomic.Pointer[outcome]

	listed  atomic.Pointer[time.Time]
	plussed atomic.Pointer[map[string]bool] // the last answer's addresses that have a "+"
}

// outcome is what a round leaves for the operator.
type outcome struct {
	failed   bool
	refused  map[string]bool
	troubles []auth.Trouble
}

// Follow returns a follower, which needs Run or Once.
func (db *DB) Follow(copy Copy) *Follower {
	f := &Follower{DB: db, copy: copy, hurry: make(chan struct{}, 1)}
	f.next.Store(new(make(chan struct{})))
	f.last.Store(new(outcome))
	f.listed.Store(new(time.Time))
	return f
}

// Run makes a round now and then, until ctx ends.
func (f *Follower) Run(ctx context.Context) {
	for usual := time.Duration(0); ; {
		this, began := f.next.Swap(new(make(chan struct{}))), time.Now()
		err := f.Once(ctx)
		close(*this)
		// However it is hurried, it takes about a fifth of a core at most, and of the
		// database's time. But one slow round, or one that failed, was mostly waiting.
		took := time.Since(began)
		f.tell(ctx, err, f.config.Refresh.Duration+5*took)
		rest := 4 * min(took, usual)
		if usual = took; err != nil {
			rest, usual = min(rest, f.config.Refresh.Duration), min(usual, f.config.Refresh.Duration)
		}
		if !sleep.For(ctx, rest) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-f.hurry:
		case <-time.After(f.config.Refresh.Duration - rest):
		}
	}
}

func (f *Follower) tell(ctx context.Context, outcome error, next time.Duration) {
	if f.AfterListing == nil || ctx.Err() != nil {
		return
	}
	if err := f.AfterListing(ctx, outcome, next); err != nil && outcome == nil && ctx.Err() == nil {
		f.log.Warn("can't record that the copy of the database is up to date", "error", err)
	}
}

// Once makes one round, and logs what has changed. After an error from the database the copy is as it was.
func (f *Follower) Once(ctx context.Context) error {
	var plan Plan
	var answer Answer
	var err error
	const notCopied = "the copy of the database can't be brought up to date: "
	failed, began := notCopied, time.Now()
	if f.BeforeListing != nil {
		err = f.BeforeListing(ctx)
	}
	if err == nil {
		failed = "the database can't be read, so known accounts go on as they were, and mail for unknown names is deferred: "
		answer, err = f.List(ctx)
	}
	if err == nil {
		f.plussed.Store(new(Plussed(answer.Accounts)))
		failed = notCopied
		before := f.listed.Swap(&began) // first, so that no line is seen with an earlier listing's time
		if plan, err = f.copy(ctx, answer.Accounts, answer.Leads...); err != nil {
			f.listed.Store(before)
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	troubles := slices.Concat(answer.Troubles, plan.Troubles)
	if err != nil {
		troubles = append(troubles, auth.Trouble{What: failed + err.Error()})
	} else if len(plan.Put) > 0 {
		f.log.Info("copied changes from the database", "changed", len(plan.Put), "accounts", len(answer.Accounts))
	}
	before := f.last.Swap(&outcome{err != nil, plan.Refused, troubles}).troubles
	for _, t := range troubles {
		if !slices.Contains(before, t) {
			f.log.Warn(t.String())
		}
	}
	return err
}

// Plussed returns the names and aliases that have a "+", and so could be taken for another account's detail.
func Plussed(accounts []auth.Record) map[string]bool {
	addresses := map[string]bool{}
	note := func(address string) {
		if strings.Contains(address, "+") {
			addresses[address] = true
		}
	}
	for _, r := range accounts {
		note(r.Name)
		for _, alias := range r.Aliases {
			note(alias.Name)
		}
	}
	return addresses
}

// Lists reports whether the last answer had an address with a "+". The copy may not, as while a rename waits for its command.
func (f *Follower) Lists(address string) bool {
	addresses := f.plussed.Load()
	return addresses != nil && (*addresses)[address]
}

// Hurry has a round begin soon, and returns a channel that is closed at its end.
func (f *Follower) Hurry() <-chan struct{} {
	next := *f.next.Load()
	select {
	case f.hurry <- struct{}{}:
	default:
	}
	return next
}

// CatchUp is for a client that has found the copy to be behind on a name. It waits a while for a round, if one could help.
func (f *Follower) CatchUp(ctx context.Context, name string) {
	if f.last.Load().refused[name] {
		return
	}
	select {
	case <-f.Hurry():
	case <-ctx.Done():
	case <-time.After(patience):
	}
}

// Listed returns when the listing began that the copy is from. It is zero until there has been one.
func (f *Follower) Listed() time.Time { return *f.listed.Load() }

// Failing reports whether the last round did. The database's word on a name then counts for nothing.
func (f *Follower) Failing() bool { return f.last.Load().failed }

// Troubles returns what the last round found wrong. The caller must not change them.
func (f *Follower) Troubles() []auth.Trouble { return f.last.Load().troubles }
