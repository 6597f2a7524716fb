package server

import (
	"context"
	"strconv"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/quota"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

func (s *Server) quotaRules() quota.Rules {
	return quota.Rules{Domains: &s.domains, Warnings: s.warnings, Grace: s.config.Quota.Grace, Extra: s.config.Quota.Extra, PeerKeepsUp: s.peerKeepsUp}
}

func (s *Server) peerKeepsUp() bool {
	side := s.monitor.Side(false)
	return side.Linked && !side.PeerLags
}

// filling is node.Options' Filling. A side that starts may finish a MOVE before its warnings are ready.
func (s *Server) filling(ready <-chan struct{}) func(context.Context, string) context.Context {
	return func(ctx context.Context, key string) context.Context {
		select {
		case <-ready:
		case <-ctx.Done():
			return ctx
		}
		if owner, here := s.accounts.WithKey(key); here {
			return s.warnings.Watch(ctx, owner)
		}
		return ctx
	}
}

// weighed is node.Options' Weighed.
func (s *Server) weighed(key string, bytes int64, busy bool) {
	s.domains.Note(key, bytes, busy)
	if len(s.config.Quota.Warn) > 0 {
		s.reweighed.Note(key)
	}
}

// warnedSide implements quota.Store. The level is in a memo, which 1.2.0 carries too. If that lapses, the account's next mail leaves another.
type warnedSide struct {
	*node.Node
	side     mailbox.Side
	accounts *auth.Accounts
}

const keepLevel = 365 * 24 * time.Hour

func (s warnedSide) Current() bool {
	status := s.Status()
	return status.Linked && status.Current && !status.Rebuilding
}

func (s warnedSide) AtHome(key string) (auth.Account, bool) {
	if mailbox.Home(key) != s.side {
		return auth.Account{}, false
	}
	return s.accounts.WithKey(key)
}

func (s warnedSide) NotedLevel(key, note string) (level int, noted bool) {
	_ = s.Consult(key, func(a replica.Reader) { // it fails only once the store is closed
		n, err := strconv.Atoi(a.Jotted(note))
		level, noted = n, err == nil
	})
	return level, noted
}

func (s warnedSide) NoteLevel(ctx context.Context, key, note string, level int) error {
	if _, here := s.accounts.WithKey(key); !here {
		return nil
	}
	return s.Change(ctx, key, func(a replica.Editor) error {
		a.Jot(note, strconv.Itoa(level), time.Now().Add(keepLevel).Unix())
		return nil
	})
}

// keepCountingDomains follows which accounts count towards which domain's quota. It rests as keepRechecking does.
func (s *Server) keepCountingDomains(ctx context.Context, n *node.Node) {
	names := s.manager(n).Names
	for {
		began, c := time.Now(), s.latest.Load().Quota
		var accounts []auth.Account
		if len(c.Domains) > 0 {
			for _, name := range names() {
				if a, here := s.accounts.Here(name); here {
					accounts = append(accounts, a)
				}
			}
		}
		s.domains.Follow(accounts, c.OfDomain, n.Weigh)
		sleep.For(ctx, 4*time.Since(began))
		select {
		case <-ctx.Done():
			return
		case <-s.domainsInDoubt:
		}
	}
}
