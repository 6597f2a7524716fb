package rig

import (
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// In these stories b's disk is slow, and a is the healthy side.

// Stall makes each sync of some parts of b's disk take a while, until the disk is cured.
func (r *Rig) Stall(while time.Duration, parts ...string) (cure func()) {
	cured := make(chan struct{})
	r.Inject(func(side int, op errorfs.Op) error {
		for _, part := range parts {
			if side == B && Syncs(op, part) {
				select {
				case <-cured:
				case <-time.After(while):
				}
			}
		}
		return nil
	})
	cure = sync.OnceFunc(func() { close(cured) })
	r.T.Cleanup(cure)
	return cure
}

func Reads(part string) func(errorfs.Op) bool {
	return func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, part) }
}
