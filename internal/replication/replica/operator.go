package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/store"
)

// hooks are set once the replica runs, by those who watch it.
type hooks struct {
	answer atomic.Pointer[peer.Answerer]
	topics sync.Map // name -> peer.Answerer
	lag    atomic.Pointer[func(time.Duration)]
}

// AnswerWith says who answers the peer's AskPeer.
func (r *Replica) AnswerWith(answer peer.Answerer) { r.hooks.answer.Store(&answer) }

func (r *Replica) answer(ctx context.Context, request []byte) ([]byte, error) {
	if rest, onTopic := bytes.CutPrefix(request, topicMark); onTopic {
		return r.answerTopic(ctx, rest)
	}
	if answer := r.hooks.answer.Load(); answer != nil {
		return (*answer)(ctx, request)
	}
	return nil, errors.New("the server is still starting")
}

// AskPeer carries an operator's request over the link. Without one it returns ErrApart.
func (r *Replica) AskPeer(ctx context.Context, request []byte) ([]byte, error) {
	l := r.state.Load().link
	if l == nil {
		return nil, ErrApart
	}
	return l.Calls.Call(ctx, append([]byte{callOperator}, request...))
}

// AskApart is AskPeer on a connection of its own, for a side that has left the link.
func (r *Replica) AskApart(ctx context.Context, request []byte) ([]byte, error) {
	return r.opts.Peer.Ask(ctx, request)
}

// Peek runs look on an account's records as they are. It is not a client's read: it waits
// for no round, numbers nothing, and marks nothing as served. look must only read.
func (r *Replica) Peek(name string, look func(*ledger.Ledger)) error {
	return r.peekFor(name, toUse, look)
}

func (r *Replica) peekFor(name string, why purpose, look func(*ledger.Ledger)) error {
	a := r.acquireFor(name, why)
	defer a.release()
	a.mu.Lock()
	defer a.mu.Unlock()
	s := r.state.Load()
	if s.closed {
		return store.ErrClosed
	}
	look(ledger.Open(r.store.Account(name), r.base(s, name)))
	return nil
}

// AccountsWithMail reads the whole store's list of them, and leaves out those that are known.
func (r *Replica) AccountsWithMail(known func(account string) bool) ([]string, error) {
	return r.accountsWith(1, known)
}

// AccountsWithRecords is AccountsWithMail, and has those without any too.
func (r *Replica) AccountsWithRecords(known func(account string) bool) ([]string, error) {
	return r.accountsWith(0, known)
}

func (r *Replica) accountsWith(messages int64, known func(account string) bool) (names []string, _ error) {
	if !r.enlist() {
		return nil, store.ErrClosed
	}
	defer r.workers.Done()
	unknown := func(after string) ([]store.Queued, error) { return r.store.AccountsBut(after, known) }
	err := Each(r.ctx, unknown, func(q store.Queued) error {
		if q.Changes >= messages {
			names = append(names, q.Account)
		}
		return nil
	})
	return names, err
}

// OnLag has observe told how long changes took to reach the peer's disk. It runs inside a step.
func (r *Replica) OnLag(observe func(time.Duration)) { r.hooks.lag.Store(&observe) }

// stopwatch times one of an account's changes at a time, as TCP times one segment:
// the log holds no times, and a busy account is never without a backlog.
type stopwatch struct {
	seq     uint64 // the change, in the log
	started time.Time
	running bool
	// The changes that are made meanwhile wait too: oldest is when the first that may still wait was made, and next the first after seq.
	oldest, next time.Time
}

// timeLag ends each step.
func (a *account) timeLag(now time.Time) {
	w := &a.stopwatch
	if w.running && w.next.IsZero() && a.ledger.Own > w.seq {
		w.next = now
	}
	if w.running && (a.ledger.Safe >= w.seq || a.ledger.Stored >= w.seq && a.ledger.PeerMisses().Messages == 0) {
		w.running = false
		if observe := a.r.hooks.lag.Load(); observe != nil {
			(*observe)(now.Sub(w.started))
		}
	}
	if w.running {
		return
	}
	if a.ledger.Backlog.Changes+a.ledger.PeerMisses().Messages == 0 {
		w.next = time.Time{}
		return
	}
	if w.started.IsZero() && a.ledger.Backlog.Since < now.Unix()-1 { // it was loaded with this backlog
		now = time.Unix(a.ledger.Backlog.Since, 0)
	}
	*w = stopwatch{seq: a.ledger.Own, started: now, running: true, oldest: cmp.Or(w.next, now)}
}

// stopIdleWatches follows a watermark. An idle account would otherwise count the time until its next step as lag.
func (r *Replica) stopIdleWatches() {
	for i := range r.accounts.shards {
		sh := &r.accounts.shards[i]
		var timing []string
		sh.mu.Lock()
		for name, a := range sh.loaded {
			if a.users == 0 && a.stopwatch.running {
				timing = append(timing, name)
			}
		}
		sh.mu.Unlock()
		for _, name := range timing {
			r.nudge(name, func(*account) {})
		}
	}
}

// Oldest returns the account that has waited longest for the peer to store a change or a body,
// and since when at the earliest. It reads the whole queue of dirty accounts.
func (r *Replica) Oldest(ctx context.Context) (account string, since time.Time, err error) {
	older := func(t time.Time) bool { return account == "" || t.Before(since) }
	err = Each(ctx, r.dirtyUnlessClosed, func(q store.Queued) error {
		began := time.Unix(q.Since, 0)
		if q.Changes+q.PeerLacks.Messages == 0 || !older(began) {
			return nil
		}
		a := r.acquire(q.Account)
		defer a.release()
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.stopwatch.running {
			began = a.stopwatch.oldest
		} else if a.rounds != nil {
			return nil // it has caught up since the page was read
		}
		if older(began) {
			account, since = q.Account, began
		}
		return nil
	})
	return account, since, err
}

// dirtyUnlessClosed is for a caller that Close doesn't wait for.
func (r *Replica) dirtyUnlessClosed(after string) ([]store.Queued, error) {
	if !r.enlist() {
		return nil, store.ErrClosed
	}
	defer r.workers.Done()
	return r.store.Dirty(after)
}
