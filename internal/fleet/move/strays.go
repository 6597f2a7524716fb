package move

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const strayCopy = "it has been removed, and this pair still has a copy from a move that the directory has forgotten: " +
	"`twinbox account erase` erases that too, even if you have run it before"

// WatchStrays tells the directory of the sealed copies that no record leads to, until ctx ends.
// It passes over the keys that the pair had removed as a lone one.
func (s *Server) WatchStrays(ctx context.Context, removals *directory.Removals, removedAlone map[string]bool) {
	var wasRemoved map[string]bool // has each stray of the last round
	for rest := strandedAfter; sleep.For(ctx, rest); {
		began, isRemoved := time.Now(), map[string]bool{}
		t := auth.Trouble{What: strayCopy}
		for _, key := range removals.Without(s.sealedAndUnlisted(removedAlone)) {
			isRemoved[key] = false
			if _, lasts := wasRemoved[key]; lasts {
				isRemoved[key], _ = s.Portion.NoteStray(ctx, key) // status says if the directory is away
			}
			if wasRemoved[key] && isRemoved[key] {
				t.Count(key)
			}
		}
		s.strays.Store(&t)
		wasRemoved, rest = isRemoved, min(max(strandedAfter, 100*time.Since(began)), time.Minute)
	}
}

func (s *Server) sealedAndUnlisted(except map[string]bool) (keys []string) {
	if status := s.Replica.Status(); !status.Ready || status.Rebuilding {
		return nil
	}
	s.Replica.Sealed(func(key, _ string) {
		if _, listed := s.Portion.WithKey(key); !listed && !except[key] {
			keys = append(keys, key)
		}
	})
	return keys
}
