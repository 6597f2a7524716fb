// Package filter runs the operator's scripts and the user's on each delivery.
package filter

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

// Options configures a Filter.
type Options struct {
	sieve.Site
	// Before and After are the operator's scripts: files, or folders whose *.sieve files run in order of name.
	Before, After []string
	Global        string         // the folder for `include :global`, or ""
	Fairness      *fairness.Pool // nil for one of its own
	Log           *slog.Logger
	// Keys returns the pair's secrets, newest first. They seal redirected mail. If it is nil, the filter makes one up.
	Keys func() []string
	// Foreign, if set, reports whether a name stands for a folder of another account than the key's. No script creates one such, as it would hide that.
	Foreign func(key, folder string) bool
	// StopsForwards, if set, reports whether an account has a lock that stops its own scripts' redirects.
	StopsForwards func(key string) (bool, error)
}

// Filter implements backend.Filter.
type Filter struct {
	opts     Options
	operator atomic.Pointer[operator]
	compiled cache
	broken   atomic.Pointer[Broken]
}

// New reads the operator's scripts, which must all be sound.
func New(opts Options) (*Filter, error) {
	opts.Fairness = cmp.Or(opts.Fairness, fairness.NewPool(fairness.Limits{}))
	if opts.Keys == nil {
		own := []string{rand.Text()}
		opts.Keys = func() []string { return own }
	}
	f := &Filter{opts: opts, compiled: cache{site: opts.Site}}
	return f, f.reload()
}

// Always implements backend.Filter.
func (f *Filter) Always() bool {
	o := f.operator.Load()
	return len(o.before)+len(o.after) > 0
}

// named is a script, or why it is none.
type named struct {
	name string
	compiled
}

// Run implements backend.Filter. Each script runs only if the one before it has kept the message. One that fails has done nothing.
// If that is the account's, the operator's later ones run all the same. If it is the operator's, no other runs, and the message is kept.
func (f *Filter) Run(ctx context.Context, c backend.Case) (mailbox.Filing, error) {
	if c.Running != nil {
		c.Running <- struct{}{} // those ahead have limits on their time
		defer func() { <-c.Running }()
	}
	turn, err := f.opts.Fairness.BeginScript(ctx, c.Account, cmp.Or(c.Began, time.Now()), sieve.MemoryToRun(len(c.Script.Text), c.Body.Size()))
	defer turn.End()
	if err != nil {
		return mailbox.Filing{}, err
	}

	o := f.operator.Load()
	var own []named
	if c.Script.Exists {
		own = []named{{c.Script.Name, f.compiled.get(c.Script.Text)}}
	}
	asker := &account{Lookups: c.Lookups, operator: o, compiled: &f.compiled, key: c.Account, stopsForwards: f.opts.StopsForwards}
	d := &sieve.Delivery{
		Site: f.opts.Site, Mail: message.New(c.Mail, c.Body.Size()), Size: c.Body.Size(), Now: time.Now(),
		From: c.Sender, To: c.Recipient, Owner: auth.Addressee(c.Recipient, c.Detail), AccountKey: c.Account, Account: asker, Keys: f.opts.Keys,
		Pace: func(work time.Duration) error { return turn.Work(ctx, work) },
	}
	out := sieve.Outcome{Keep: true}
	var stake mailbox.Stake
	var personal bool // other scripts of the account's might have led to another outcome
	for i, s := range slices.Concat(o.before, own, o.after) {
		isOwn := i == len(o.before) && c.Script.Exists
		asker.asked = isOwn
		d.ByOperator = !isOwn
		next, err := s.run(d, out)
		if _, broken := errors.AsType[*sieve.Error](err); broken {
			f.opts.Log.Warn("kept a message in INBOX, as a script has failed", "account", c.Account, "script", s.name, "error", err)
			if b := f.broken.Load(); b != nil {
				_ = b.Check(c.Account) // it is noted
			}
			if isOwn {
				continue
			}
			break
		} else if err == sieve.ErrLoop {
			f.opts.Log.Warn("bounced a message that keeps coming back from a redirect of yours", "account", c.Account, "script", s.name)
			next = sieve.Outcome{Rejected: true, Reason: err.Error()}
		} else if errors.Is(err, sieve.ErrCostly) {
			f.opts.Log.Warn("deferred a message that a script could not get through", "account", c.Account, "script", s.name, "sender", c.Sender, "error", err)
			return mailbox.Filing{}, backend.ErrCostlyMail
		} else if err != nil {
			return mailbox.Filing{}, fmt.Errorf("running a script: %w", err)
		}
		if next.Unfit != out.Unfit && next.Unfit != nil {
			f.opts.Log.Warn("left out a redirect or a test of your script", "account", c.Account, "script", s.name, "sender", c.Sender, "error", next.Unfit)
		}
		if asker.asked {
			stake = max(stake, stakeOfPosts(out, next))
		}
		// The operator's later scripts run only if the account's keeps the mail, and the peer may have one where this side has none.
		personal = personal || asker.asked || i >= len(o.before)
		if out = next; !out.Keep {
			break
		}
	}
	if out.Withheld != "" {
		f.opts.Log.Info("did not redirect a message, as "+out.Withheld, "account", c.Account, "sender", c.Sender)
	}
	if personal && (out.Rejected || !out.Keep && len(out.Copies) == 0) {
		stake = mailbox.MailAtStake
	}
	if out.Stake = stake; out.Rejected {
		f.opts.Log.Info("a script has rejected a message", "account", c.Account, "sender", c.Sender)
		return mailbox.Filing{Stake: stake}, backend.Rejection(out.Reason)
	}
	for i := range out.Copies {
		if wanted := &out.Copies[i]; wanted.Create && f.opts.Foreign != nil {
			wanted.Create = !f.opts.Foreign(c.Account, wanted.Folder)
		}
	}
	if out.Keep {
		out.Copies = append(out.Copies, mailbox.Copy{Folder: backend.Kept, Flags: out.Flags})
	} else if len(out.Copies)+len(out.Redirects) == 0 {
		f.opts.Log.Info("a script has discarded a message", "account", c.Account, "sender", c.Sender)
	}
	if personal && out.Marks() {
		out.Stake = mailbox.MailAtStake
	}
	return out.Filing, nil
}

// stakeOfPosts goes by what one script has added.
func stakeOfPosts(before, after sieve.Outcome) mailbox.Stake {
	switch {
	case len(after.Redirects) > len(before.Redirects):
		return mailbox.MailAtStake
	case after.Reply != before.Reply:
		return mailbox.ReplyAtStake
	}
	return mailbox.NothingAtStake
}

// run lets no script stop the server, even one that meets a bug of ours.
func (s named) run(d *sieve.Delivery, before sieve.Outcome) (_ sieve.Outcome, err error) {
	defer func() {
		if panicked := recover(); panicked != nil {
			err = &sieve.Error{Problem: fmt.Sprintf("please report this: %v\n%s", panicked, debug.Stack())}
		}
	}()
	if s.err != nil {
		return before, s.err
	}
	return s.script.Run(d, before)
}

// account implements sieve.Account.
type account struct {
	backend.Lookups
	operator *operator
	compiled *cache
	asked    bool // the running script is the account's, or has gone by its scripts or its folders

	key           string
	stopsForwards func(key string) (bool, error)
}

func (a *account) ForwardsAreStopped() (bool, error) {
	if a.stopsForwards == nil {
		return false, nil
	}
	return a.stopsForwards(a.key)
}

func (a *account) HasFolder(name, use string) bool {
	a.asked = true
	return a.Lookups.HasFolder(name, use)
}

func (a *account) Include(name string, global bool) (*sieve.Script, error) {
	if global {
		return a.operator.global[name], nil
	}
	a.asked = true
	text, exists := a.Script(name)
	if !exists {
		return nil, nil
	}
	c := a.compiled.get(text)
	return c.script, c.err
}
