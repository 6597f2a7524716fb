package server

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/quota"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/support/sleep"
)

func (s *Server) quotaRules() quota.Rules {
	return quota.Rules{Domains: &s.domains, Warnings: s.warnings, Grace: s.config.Quota.Grace, Extra: s.config.Quota.Extra}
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
