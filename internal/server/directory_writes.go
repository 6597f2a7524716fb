package server

import (
	"context"
	"fmt"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// watchDirectoryWrites has status warn while etcd refuses writes. A side seldom writes, and its copies go on as ever.
func (s *Server) watchDirectoryWrites(ctx context.Context) {
	if s.directory == nil {
		return
	}
	var findings atomic.Pointer[[]status.Finding]
	findings.Store(new([]status.Finding))
	s.monitor.AddFindings(func() []status.Finding { return *findings.Load() })
	go func() {
		for ok := true; ok; ok = sleep.About(ctx, s.keyring.WriteCheckEvery()) {
			var found []status.Finding
			if err := s.directory.RefusedWrites(ctx, s.config.Pair, s.config.Side()); err != nil {
				found = []status.Finding{{Kind: "directory-writes", Health: status.Warning, Text: fmt.Sprintf(
					"the directory refuses writes (%v), so no account can be added, locked or moved: see \"If etcd refuses writes\" in docs/fleet.md", err)}}
			}
			if before := findings.Swap(&found); len(found) > len(*before) {
				s.log.Warn(found[0].Text)
			}
		}
	}()
}
