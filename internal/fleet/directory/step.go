package directory

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Whoever can write an account's record can give it any password, or any other account's key. So where etcd has
// roles, no pair can. It leaves each step of a move under a prefix of its own, and a clerk checks it and takes it.

const (
	clerkAtOnce = 16
	// clerkRest is how long a clerk rests after trouble, and the longest that it trusts a silent watch.
	clerkRest = time.Second
	// watchPause follows a watch that has failed, as on a member without a leader.
	watchPause = 100 * time.Millisecond
)

var (
	// ErrOvertaken means that the move is no longer where the caller found it.
	ErrOvertaken = errors.New("the move has gone on to another step")
	// ErrNoClerk means that a pair's step is waiting for one.
	ErrNoClerk = errors.New("etcd's roles keep the pairs from recording a move, and no `twinbox pair clerk` is doing it for them")

	errNotAllowed = errors.New("a move allows that pair no such step")
)

// Step is all that a pair can do to an account's record.
type Step struct {
	Account string `json:"account"`
	Present string `json:"present"` // the Move's Step, as the pair found it
	// Phase is the one to enter, under the Step Next. Ended ends the move, and "" only changes the fields below Next.
	Phase   Phase    `json:"phase,omitempty"`
	Next    string   `json:"next,omitempty"`
	Trouble string   `json:"trouble,omitempty"`
	Leaves  []string `json:"leaves,omitempty"`
	Ready   bool     `json:"ready,omitempty"`
}

// Ended follows Freeing. No record has it.
const Ended Phase = "ended"

// StepTo returns the step that takes an account's move to a phase.
func (a Account) StepTo(p Phase) Step {
	return Step{Account: a.Name, Present: a.Move.Step, Phase: p, Next: rand.Text()}
}

// apply has the rules: which pair may take a move from which phase to which, and what else that changes.
func (s Step) apply(a *Account, by string) error {
	m := a.Move
	if m == nil || m.Step != s.Present {
		return ErrOvertaken
	}
	switch change := [2]Phase{m.Phase, s.Phase}; {
	case change == [2]Phase{Frozen, Copying} && (by == m.From || by == m.To): // any of the four servers may end a freeze
	case by != m.From:
		return errNotAllowed
	case s.Phase == "":
		m.Trouble, m.Leaves, m.Ready = s.Trouble, s.Leaves, m.Ready || s.Ready
		return nil
	case change == [2]Phase{Preparing, Copying}:
		m.Discard = false // the operator's word was for what To held then
	case change == [2]Phase{Copying, Frozen}:
		m.Witnessed = true
	case change == [2]Phase{Copying, Preparing}:
		m.Restarted, m.Ready = true, false
	case change == [2]Phase{Frozen, Freeing}:
		a.Pair, a.Arrived, a.Assumed = m.To, m.Step, 0
	case change == [2]Phase{Freeing, Ended}, change == [2]Phase{Reopening, Ended}:
		a.Move, a.LeftOn = nil, without(a.LeftOn, m.From, m.To)
	default:
		return errNotAllowed
	}
	m.Phase, m.Step, m.Trouble, m.Leaves = s.Phase, s.Next, s.Trouble, nil
	return nil
}

// Take takes a step for a pair, and returns the account as it then is. After an error it may be taken all the same.
func (c *Client) Take(ctx context.Context, pair string, s Step) (Account, error) {
	a, err := c.Update(ctx, s.Account, func(a *Account) error { return s.apply(a, pair) })
	if !errors.Is(err, rpctypes.ErrPermissionDenied) {
		return a, err
	}
	if err := c.askClerk(ctx, pair, s); err != nil || s.Phase == Ended {
		return Account{}, err
	}
	switch a, err = c.AccountAt(ctx, pair, s.Account); {
	case err != nil || s.Phase == "" || a.Move != nil && a.Move.Step == s.Next:
		return a, err
	case a.Move != nil && a.Move.Step == s.Present:
		return a, fmt.Errorf("the clerk says that %w; if it is of an older release, upgrade it", errNotAllowed)
	}
	return a, ErrOvertaken
}

func stepsOf(pair, account string) string { return stepKey + pair + "/" + account + " " }

// askClerk returns once a clerk has taken or refused the step.
func (c *Client) askClerk(ctx context.Context, pair string, s Step) error {
	key := stepsOf(pair, s.Account) + rand.Text()
	asked, err := c.txn(ctx, nil, []etcd.Op{etcd.OpPut(key, encode(s))})
	if err != nil || c.awaitEvent(ctx, patience, key, etcd.WithRev(asked.Header.Revision+1)) {
		return err
	}
	// Or steps would pile up while there is no clerk.
	withdrawn, err := c.txn(ctx, []etcd.Cmp{present(key)}, []etcd.Op{etcd.OpDelete(key)})
	if err == nil && withdrawn.Succeeded {
		return ErrNoClerk
	}
	return err
}

// awaitEvent reports whether a watch has had one in time.
func (c *Client) awaitEvent(ctx context.Context, within time.Duration, key string, options ...etcd.OpOption) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	watch := func() bool {
		ctx, cancel := c.members.whileTrusted(ctx)
		defer cancel()
		for news := range c.etcd.Watch(ctx, key, options...) {
			if len(news.Events) > 0 {
				return true
			}
		}
		return false
	}
	for again := true; again; again = sleep.For(ctx, watchPause) {
		if watch() {
			return true
		}
	}
	return false
}

// StepAwaitingClerk returns a name for the oldest step of an account's move that no clerk has taken yet, or "".
func (c *Client) StepAwaitingClerk(ctx context.Context, a Account) string {
	r, err := c.get(ctx, stepsOf(a.Move.From, a.Name), etcd.WithFirstCreate()...)
	if err != nil || len(r.Kvs) == 0 {
		return ""
	}
	return string(r.Kvs[0].Key)
}

// Clerk takes the steps that pairs ask for, until ctx ends. Any number can run at once.
func (c *Client) Clerk(ctx context.Context, log *slog.Logger) {
	for ctx.Err() == nil {
		var steps errgroup.Group
		steps.SetLimit(clerkAtOnce)
		revision, err := c.scan(ctx, stepKey, func(name string, value []byte, _ int64) error {
			steps.Go(func() error { return c.takeAsked(ctx, name, value, log) })
			return nil
		})
		if trouble := errors.Join(err, steps.Wait()); trouble != nil && ctx.Err() == nil {
			log.Warn("can't record the steps of moves", "error", trouble)
		}
		if err != nil {
			sleep.For(ctx, clerkRest)
		} else { // so one step that fails holds up no other
			c.awaitEvent(ctx, clerkRest, stepKey, etcd.WithPrefix(), etcd.WithRev(revision+1), etcd.WithFilterDelete())
		}
	}
}

// takeAsked needn't remove the step in the write that takes it: the move is then at another, so it can't be taken twice.
func (c *Client) takeAsked(ctx context.Context, name string, value []byte, log *slog.Logger) error {
	pair, _, _ := strings.Cut(name, "/") // etcd lets only that pair write here
	var s Step
	err := errNotAllowed
	if json.Unmarshal(value, &s) == nil {
		_, err = c.Update(ctx, s.Account, func(a *Account) error { return s.apply(a, pair) })
	}
	switch {
	case errors.Is(err, errNotAllowed), errors.Is(err, auth.ErrUnknown):
		log.Warn("refused a step of a move", "pair", pair, "account", s.Account, "phase", s.Phase, "error", err)
	case err != nil && !errors.Is(err, ErrOvertaken):
		return err
	}
	_, err = c.txn(ctx, nil, []etcd.Op{etcd.OpDelete(stepKey + name)})
	return err
}
