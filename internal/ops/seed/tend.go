package seed

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const tendEvery = 250 * time.Millisecond

// A Tender looks after the seed of a running server. Until the rebuild has ended, that is the only second copy of the records.
type Tender struct {
	volumes *volume.Set
	log     *slog.Logger
	settled chan struct{}
	stays   atomic.Bool
}

// NewTender is for a data folder that has a seed.
func NewTender(volumes *volume.Set, log *slog.Logger) *Tender {
	return &Tender{volumes: volumes, log: log, settled: make(chan struct{})}
}

// Settled is closed once records name all the bodies that they are going to. Until then none may be collected.
func (t *Tender) Settled() <-chan struct{} { return t.settled }

// Tend removes the seed once the very data folder that it is of has rebuilt this one. After any other end it may have the last copy of some mail.
func (t *Tender) Tend(ctx context.Context, n *node.Node) {
	s, err := readState(rootOf(t.volumes.Data))
	for ; ctx.Err() == nil; sleep.For(ctx, tendEvery) {
		now, d := n.Status(), n.Disk()
		rebuilt := now.Linked && now.Safe && !now.Rebuilding
		if !rebuilt && !d.PeerGone && d.Fill != merge.Resumed {
			continue
		}
		sameSource := d.Pair == s.Source.Pair && d.PeerBirth == s.Source.Birth && len(d.Gaps.Open()) == 0 &&
			s.isWithin(slices.Concat(d.PeerEnds, protocol.History{d.PeerPosition()}))
		if err == nil && rebuilt && (sameSource || s.Source.Pair == 0) {
			if err = remove(t.volumes); err == nil {
				t.log.Info("the rebuild has ended, and the seed has been removed")
			}
		}
		if err != nil {
			t.log.Warn("can't remove the seed", "error", err)
		}
		close(t.settled)
		break
	}
	for t.stays.Store(Holds(rootOf(t.volumes.Data))); t.stays.Load() && sleep.For(ctx, time.Second); {
		t.stays.Store(Holds(rootOf(t.volumes.Data)))
	}
}

// Findings is for status.
func (t *Tender) Findings() []status.Finding {
	if !t.stays.Load() {
		return nil
	}
	return []status.Finding{{Kind: "seed-kept", Health: status.Warning, Text: fmt.Sprintf("the seed in %s is kept, as the data folder that it is of has not rebuilt this one: "+
		"restore it if mail is missing, or else delete it there and on each volume", rootOf(t.volumes.Data))}}
}
