// Package removal looks after the mail of removed accounts, in a lone pair or a fleet, until it is erased.
//
// That an account is erased is recorded outside the data folder, for good. Emptying it is an
// ordinary change by its home side. So whatever an old disk or a returning peer brings back
// lies under a key that no client can reach, and is emptied again.
package removal

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/server/node"
)

const (
	passEvery = time.Second
	// Accounts that have been dealt with are read again after each new link or when mail comes into one, and otherwise this seldom.
	rereadEvery = time.Hour
)

const strayMail = "removed, but a side that had not heard of it took mail for the name's new owner, so nothing is erased: " +
	"find it with `twinbox account list --removed`, save it with `twinbox export --key`, and run `twinbox account erase`"

// Register is where a pair's removed accounts are recorded. A change fails if the record is no longer the one that was read.
type Register interface {
	Removed() []auth.Removed
	Erase(context.Context, auth.Removed) error
	Note(context.Context, auth.Removed) error
}

// Keeper is one server's part. It does nothing unless the sides are linked and have caught up.
type Keeper struct {
	node     *node.Node
	register Register
	keep     time.Duration
	log      *slog.Logger
	askPeer  func(context.Context, auth.Removed) (due bool, err error)

	mu      sync.Mutex // held during a pass
	read    map[string]reading
	readAt  time.Time
	readFor [2]int64 // the counts of links and of revived accounts

	troubles atomic.Pointer[[]auth.Trouble]
}

// reading is what was found of an account, when its record was as given.
type reading struct {
	record auth.Removed
	stray  bool
}

// NewKeeper returns one that erases an account once it has been removed for keep.
func NewKeeper(n *node.Node, register Register, keep time.Duration, log *slog.Logger) *Keeper {
	k := &Keeper{node: n, register: register, keep: keep, log: log}
	k.askPeer = replica.Topic(n.Replica, "removal", func(_ context.Context, r auth.Removed) (bool, error) {
		same := func(ours auth.Removed) bool { return ours.Key == r.Key && ours.At.Equal(r.At) }
		return k.due(r) && slices.ContainsFunc(register.Removed(), same), nil
	})
	return k
}

func (k *Keeper) due(r auth.Removed) bool { return !r.Erased && time.Since(r.At) >= k.keep }

// Run makes a pass now and then, and whenever wake receives, until ctx ends.
func (k *Keeper) Run(ctx context.Context, wake <-chan struct{}) {
	for told := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		case <-time.After(passEvery):
		}
		if err := k.Pass(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, replica.ErrApart) && err.Error() != told {
			k.log.Warn("can't see to a removed account yet", "error", err)
			told = err.Error()
		}
	}
}

// Troubles returns what the operator must see to.
func (k *Keeper) Troubles() []auth.Trouble {
	if troubles := k.troubles.Load(); troubles != nil {
		return *troubles
	}
	return nil
}

// Pass does all that can be done now for the accounts whose home this side is.
func (k *Keeper) Pass(ctx context.Context) (first error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.node.Status()
	if !s.Linked || !s.CaughtUp || s.Rebuilding {
		return nil
	}
	if causes := [2]int64{s.Links, s.Revived}; causes != k.readFor || time.Since(k.readAt) > rereadEvery {
		k.read, k.readFor, k.readAt = map[string]reading{}, causes, time.Now()
		// An old disk may have sent an erased account's bodies without their messages, and then nothing says that they are garbage.
		if slices.ContainsFunc(k.register.Removed(), func(r auth.Removed) bool { return r.Erased }) {
			k.node.Collect()
		}
	}
	stray := auth.Trouble{What: strayMail}
	for _, r := range k.register.Removed() {
		if mailbox.Home(r.Key) != s.Side {
			continue
		}
		if err := k.tend(ctx, r); first == nil {
			first = err
		}
		if k.read[r.Key].stray {
			stray.Count(r.Name)
		}
	}
	troubles := slices.DeleteFunc([]auth.Trouble{stray}, func(t auth.Trouble) bool { return t.Accounts == 0 })
	k.troubles.Store(&troubles)
	return first
}

func (k *Keeper) tend(ctx context.Context, r auth.Removed) error {
	last := k.read[r.Key]
	if last.record != r || k.due(r) && !last.stray {
		stray, err := k.examine(ctx, r)
		if err != nil {
			return err
		}
		last = reading{r, stray}
		k.read[r.Key] = last
	}
	if !k.due(r) || last.stray {
		return nil
	}
	// One wrong clock, or one side's shorter keep_removed, erases nothing.
	if due, err := k.askPeer(ctx, r); err != nil || !due {
		return err
	}
	r.ErasedBy = "keep_removed"
	return k.register.Erase(ctx, r)
}

// examine brings an account's notes up to date, and empties it if it is erased.
func (k *Keeper) examine(ctx context.Context, r auth.Removed) (stray bool, err error) {
	notes, empty := r.Notes, false
	if err := k.node.Peek(r.Key, func(l *ledger.Ledger) {
		notes.Next = max(notes.Next, auth.GenerationAbove(r.Key, l.Counter, k.node.Disk().Base))
		stray, empty = hasStrayMail(l, r), isEmpty(l)
	}); err != nil {
		return false, err
	}
	if r.Erased && !stray && !(empty && r.Emptied) {
		if err := k.node.Install(ctx, r.Key, func(a *merge.Account) error {
			if stray = hasStrayMail(a.Ledger, r); !stray { // a replaced machine may have handed some over since
				a.Vacate()
			}
			return nil
		}); err != nil || stray {
			return stray, err
		}
		access.Audit(k.log, "action", "erase", "account", r.Name, "key", r.Key, "by", r.ErasedBy)
		notes.Emptied = true
	}
	if notes != r.Notes {
		r.Notes = notes
		err = k.register.Note(ctx, r)
	}
	return stray, err
}

func isEmpty(l *ledger.Ledger) bool {
	return l.Messages == 0 && len(l.AllNotes()) == 0 && !slices.ContainsFunc(l.Folders(), func(f *ledger.Folder) bool { return f.ID() > mailbox.LastDefaultID })
}

// hasStrayMail reports whether mail was delivered to an account after its name had gone
// to another. Its sender was told that it is safe, so only a later `account erase` erases it.
func hasStrayMail(l *ledger.Ledger, r auth.Removed) bool {
	if r.Reused.IsZero() || l.Messages == 0 {
		return false
	}
	since := r.Reused
	if r.Erased && r.At.After(since) {
		since = r.At
	}
	return slices.ContainsFunc(l.Recount(), func(m *ledger.Message) bool { return !m.Gone && m.Delivered && m.Date > since.Unix() })
}
