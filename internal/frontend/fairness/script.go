package fairness

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/mail/backend"
)

// scriptsOf begins the key under which an account's scripts are counted.
const scriptsOf = "SIEVE "

// By the count of their work.
const (
	// quickScript is about a thousand times what a usual script takes.
	quickScript = 10 * time.Millisecond
	// slowScriptAllowance is how much an account's scripts may work beyond that, as allowance is for its sessions.
	slowScriptAllowance = 250 * time.Millisecond
)

// By the clock, as the count may miss something. These only ever defer mail, so how it is filed doesn't depend on the load.
const (
	// accountPatience is how long a message waits for other runs of its account's.
	accountPatience = 2 * time.Second
	// leastPatience is what is left of that to a recipient who comes late, through a wait for the disk or the peer.
	leastPatience = 100 * time.Millisecond
	// messagePatience is how long a message waits until the last of its recipients' scripts has begun.
	messagePatience = 20 * time.Second
	// A run that is still working after longScript counts as slow, and after longestScript it is given up.
	longScript, longestScript = 500 * time.Millisecond, time.Minute
)

// scriptClasses bound the memory of all runs together. Each has its own, so that no mail queues behind much larger messages.
var scriptClasses = [...]struct{ each, together int64 }{{4 << 20, 32 << 20}, {16 << 20, 64 << 20}, {64 << 20, 192 << 20}}

// Script is one delivery's right to run its account's Sieve scripts. It is for one goroutine.
//
// A delivery that waits holds one of the MTA's few connections, which all accounts need. So while an
// account's scripts are slow, one delivery runs them, and the others get backend.ErrSlowScripts instead of a turn.
type Script struct {
	account *Account
	turn    *Turn
	// These are taken in this order, so that an account's deliveries queue for what is its own.
	place        Claim // one of a few, as a single step can outlast a turn
	ownMemory    Claim
	sharedMemory Claim

	only   Claim
	began  time.Time
	worked time.Duration
}

// BeginScript waits until scripts may run, and take so much memory. The recipients of a
// message share its limits on waiting, which run from when it came. The caller calls End, whatever the error.
func (p *Pool) BeginScript(ctx context.Context, key string, came time.Time, memory int64) (*Script, error) {
	// Scripts have an allowance apart from the account's sessions, so its mail never waits for its IMAP.
	a := p.Open(scriptsOf + key)
	s := &Script{account: a, turn: a.Turn(), place: Claim{of: a.scripts, most: 1}, only: Claim{of: a.slowScript, most: 1},
		ownMemory: a.Memory(), sharedMemory: p.scriptMemory.claim(memory)}
	waited := time.Since(came)
	if waited > messagePatience {
		return s, backend.ErrSlowScripts
	}
	if err := s.giveWay(0); err != nil {
		return s, err
	}
	ownBy := came.Add(max(accountPatience, waited+leastPatience))
	if err := awaitUntil(ctx, ownBy, &s.place, 1); err != nil {
		return s, err
	}
	if err := s.giveWay(0); err != nil {
		return s, err
	}
	if err := awaitUntil(ctx, ownBy, &s.ownMemory, memory); err != nil {
		return s, err
	}
	if err := awaitUntil(ctx, came.Add(messagePatience), &s.sharedMemory, memory); err != nil {
		return s, err
	}
	s.began = time.Now()
	s.turn.heavy = memory > scriptClasses[1].each // its first step may read all of a large message
	return s, s.Work(ctx, 0)
}

// awaitUntil is Claim.Await that defers the delivery at a deadline.
func awaitUntil(ctx context.Context, deadline time.Time, c *Claim, n int64) error {
	if c.Try(n) {
		return nil
	}
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, backend.ErrSlowScripts)
	defer cancel()
	if c.Await(ctx, n) != nil {
		return context.Cause(ctx)
	}
	return nil
}

// Work is Turn.Work, after so much more of it by the count.
func (s *Script) Work(ctx context.Context, more time.Duration) error {
	s.worked += more
	// A stranger can start a run in any number of accounts, so only a usual one, which ends before its first count, goes on the allowance.
	s.turn.heavy = s.turn.heavy || more > 0
	slowWork := min(more, max(0, s.worked-quickScript))
	switch lasted := time.Since(s.began); {
	case lasted > longestScript:
		return backend.ErrSlowScripts
	case lasted > longScript:
		slowWork += lasted
	}
	if err := s.giveWay(slowWork); err != nil {
		return err
	}
	return s.turn.Work(ctx)
}

func (s *Script) giveWay(slowWork time.Duration) error {
	// Time pays off an account's debt, but none of this run's: on a starved machine it would do so as fast as the script worked.
	debt := s.account.slowScripts.add(slowWork)
	if own := s.worked - quickScript; own > debt {
		debt = s.account.slowScripts.add(own - debt)
	}
	if debt <= slowScriptAllowance {
		return nil
	}
	if !s.only.Try(1) {
		return backend.ErrSlowScripts
	}
	s.place.Release() // so that those who wait for it get their answer now, even if it is the only one
	return nil
}

// End undoes BeginScript.
func (s *Script) End() {
	s.turn.Rest()
	s.sharedMemory.Release()
	s.ownMemory.Release()
	s.place.Release()
	s.only.Release()
	s.account.Close()
}

// scriptMemory is what the runs of all accounts share. A stranger can start one for each recipient of each of his messages.
type scriptMemory [len(scriptClasses)]*semaphore.Weighted

func newScriptMemory() (m scriptMemory) {
	for i, class := range scriptClasses {
		m[i] = semaphore.NewWeighted(class.together)
	}
	return m
}

// claim returns an empty one, for a run that will ask for so much.
func (m scriptMemory) claim(bytes int64) (c Claim) {
	for i, class := range scriptClasses {
		if c = (Claim{of: m[i], most: class.each}); bytes <= class.each {
			break
		}
	}
	return c
}
