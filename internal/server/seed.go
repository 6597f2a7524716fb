package server

import (
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/seed"
	"twinbox.dev/twinbox/internal/storage/store"
)

// seatSeed comes before the data folder is opened. What it returns comes after the monitor has been made.
func (s *Server) seatSeed(ctx context.Context, o *node.Options) (tend func(*node.Node) (stop func()), _ error) {
	if !seed.Holds(filepath.Join(s.config.Data, store.SeedDir)) {
		return func(*node.Node) func() { return func() {} }, nil
	}
	if seed.Awaits(s.config.Data) {
		if dropped, err := node.DropRetiredWitness(vfs.Default, s.config.Witness); err != nil {
			return nil, err
		} else if dropped {
			s.log.Warn("deleted the witness of a machine that has retired, as this seed is a new one's", "witness", s.config.Witness)
		}
	}
	volumes, err := SurveyVolumes(s.config)
	if err != nil {
		return nil, err
	}
	tender := seed.NewTender(volumes, s.log)
	o.KeepUnusedUntil = tender.Settled()
	return func(n *node.Node) func() {
		s.monitor.AddFindings(tender.Findings)
		return inBackground(func(ctx context.Context) { tender.Tend(ctx, n) })
	}, seed.Seat(ctx, volumes, s.log)
}
