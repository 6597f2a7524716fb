package share

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/frontend/backend"
)

// quickScript is about a thousand times what a usual script takes.
const quickScript = 10 * time.Millisecond

// slowScriptAllowance is how much an account's scripts may work beyond that, as allowance is for its sessions.
const slowScriptAllowance = 250 * time.Millisecond

// Script is one delivery's right to run its account's Sieve scripts. It is for one goroutine.
//
// A delivery that waits holds one of the MTA's few connections, which all accounts need. So while an
// account's scripts are slow, one delivery runs them, and the others get backend.ErrSlowScripts instead of a turn.
type Script struct {
	account *Account
	turn    *Turn
	place   Claim // one of a few, as a single step can outlast a turn
	only    Claim
	worked  time.Duration
}

// BeginScript waits until scripts may run. The caller calls End, whatever the error.
func (p *Pool) BeginScript(ctx context.Context, key string) (*Script, error) {
	// Scripts have a share apart from the account's sessions, so its mail never waits for its IMAP.
	a := p.Open("SIEVE " + key)
	s := &Script{account: a, turn: a.Turn(), place: Claim{of: a.scripts, most: 1}, only: Claim{of: a.slowScript, most: 1}}
	if err := s.giveWay(0); err != nil {
		return s, err
	}
	if err := s.place.Await(ctx, 1); err != nil {
		return s, err
	}
	return s, s.Work(ctx, 0)
}

// Work is Turn.Work, after so much more of it. That is by count and not by the clock, so a busy machine makes no script slow.
func (s *Script) Work(ctx context.Context, more time.Duration) error {
	s.worked += more
	if err := s.giveWay(min(more, max(0, s.worked-quickScript))); err != nil {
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
	s.place.Release()
	s.only.Release()
	s.account.Close()
}
