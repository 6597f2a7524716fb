package server

import (
	"context"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// outwaitEarlierRestore reports whether ctx has lasted. A backup on a new machine may get its UIDVALIDITYs from the
// clock alone, which gives a new one only every few seconds. An earlier restore of it may have been serving a moment ago.
func (s *Server) outwaitEarlierRestore(ctx context.Context) bool {
	_, noWitness := os.Stat(s.config.Witness)
	if noWitness == nil || !store.IsBackup(vfs.Default, s.config.Data) {
		return true
	}
	return sleep.For(ctx, ledger.ValidityLanes*time.Second)
}
