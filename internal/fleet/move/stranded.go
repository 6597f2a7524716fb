package move

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	strandedMail = "its mail is on this pair, where no client can see it, and no move has taken it away: " +
		"see \"Mail on two pairs\" in docs/runbook/grow.md"
	// strandedAfter is how far the copies of the portion and of the removals may be apart.
	strandedAfter = 2 * time.Second
)

// WatchStranded looks for the mail of accounts that the pair doesn't own and never handed over, until ctx ends.
// It passes over the keys that the pair had removed as a lone one.
func (s *Server) WatchStranded(ctx context.Context, removals *directory.Removals, removedAlone map[string]bool) {
	var since map[string]time.Time
	for rest := time.Second; sleep.For(ctx, rest); {
		now, found := time.Now(), map[string]time.Time{}
		t := auth.Trouble{What: strandedMail, Critical: true}
		for _, key := range removals.Without(s.unowned(removedAlone)) {
			first, known := since[key]
			if !known {
				first = now
			}
			found[key] = first
			if now.Sub(first) >= strandedAfter {
				t.Count(key)
			}
		}
		before := s.stranded.Swap(&t)
		if t.Accounts > 0 && (before == nil || *before != t) {
			s.Log.Warn(t.String())
		}
		since, rest = found, min(max(time.Second, 200*time.Since(now)), 10*time.Second)
	}
}

func (s *Server) unowned(except map[string]bool) (keys []string) {
	if status := s.Replica.Status(); !status.Ready || status.Rebuilding { // an old disk has accounts that have left since
		return nil
	}
	s.Replica.Kept(func(key string) {
		if except[key] || s.Portion.Open(key) {
			return
		}
		// Once a move is past its first phase, it answers for what both pairs have.
		if a, found := s.Portion.WithKey(key); !found || a.Pair != s.Pair && a.In(directory.Preparing) {
			keys = append(keys, key)
		}
	})
	return keys
}
