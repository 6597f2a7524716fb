package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const unplacedAccounts = "this pair had it before it joined the fleet, and the directory lacks it, so the fleet defers mail for all unknown names: " +
	"run `twinbox account import` with each side's account file (docs/runbook/second-pair.md)"

// lonePast is what a side of a fleet remembers of its time in a lone pair.
type lonePast struct {
	owners     map[string]string // keys by name
	former     []auth.Removed
	removed    []auth.Removed
	unplaced   atomic.Pointer[auth.Trouble] // nil unless the directory lacks some of the owners
	peerIsLone atomic.Bool
}

func (s *Server) readLonePast() {
	files := roster.Files{Memory: s.config.Witness}
	former, noHistory := files.FormerOwners()
	owners, noNames := files.Owners()
	s.lone.removed, _ = files.RemovedAlone() // it fails as FormerOwners does
	if err := errors.Join(noHistory, noNames); err != nil {
		s.log.Warn("can't read all of the record of the accounts that this side had before it joined the fleet", "error", err)
	}
	for _, r := range former {
		if owners[r.Name] == r.Key {
			delete(owners, r.Name)
		}
	}
	s.lone.owners, s.lone.former = owners, former
}

func (p *lonePast) removedKeys() map[string]bool {
	keys := map[string]bool{}
	for _, r := range p.former {
		if !r.At.IsZero() {
			keys[r.Key] = true
		}
	}
	return keys
}

func (p *lonePast) troubles() []auth.Trouble {
	if t := p.unplaced.Load(); t != nil {
		return []auth.Trouble{*t}
	} else if p.peerIsLone.Load() {
		return []auth.Trouble{{What: directory.ErrPeerIsLone.Error()}}
	}
	return nil
}

// tellLonePast gives the directory the keys that this side has seen used up in a lone pair, and those that are in use.
func (s *Server) tellLonePast(ctx context.Context) {
	for ok := true; ok; ok = sleep.About(ctx, witnessRetry) {
		err := s.directory.NoteFormerOwners(ctx, s.config.Pair, s.lone.former)
		if errors.Is(err, rpctypes.ErrPermissionDenied) {
			s.log.Error("can't tell the directory of the accounts that this side had removed before it joined the fleet", "error", err)
		} else if err != nil {
			continue
		}
		err = s.directory.Bring(ctx, s.config.Pair, s.config.Side(), s.lone.owners)
		if errors.Is(err, rpctypes.ErrPermissionDenied) {
			s.log.Error("can't tell the directory whose mail this side has: give the pair its role in etcd (docs/fleet.md)", "error", err)
		}
		if err == nil {
			return
		}
	}
}

// lookForPlaces returns those of some owners that the directory still lacks.
func (s *Server) lookForPlaces(ctx context.Context, n *node.Node, owners map[string]string) map[string]string {
	hasMail := func(key string) bool {
		kept, err := n.Keeps(key)
		return kept || err != nil
	}
	for ok := len(owners) > 0 || s.lone.peerIsLone.Load(); ok; ok = sleep.About(ctx, witnessRetry) {
		var awaited []mailbox.Side
		if !peerGone(n) {
			awaited = append(awaited, s.config.Side().Peer())
		}
		left, err := s.directory.Join(ctx, s.config.Pair, owners, hasMail, awaited...)
		if err != nil && !errors.Is(err, directory.ErrPeerIsLone) {
			continue
		}
		s.lone.peerIsLone.Store(err != nil)
		t := &auth.Trouble{What: unplacedAccounts, Critical: true}
		for name := range left {
			t.Count(name)
		}
		if len(left) == 0 {
			t = nil
		}
		s.lone.unplaced.Store(t)
		return left
	}
	return nil
}

// awaitPlaces repeats lookForPlaces until none is left. The removed accounts follow, and then the wait for the other side.
func (s *Server) awaitPlaces(ctx context.Context, n *node.Node, left map[string]string) {
	for _, t := range s.lone.troubles() {
		s.log.Warn(t.String())
	}
	for len(left) > 0 && sleep.For(ctx, time.Second) {
		left = s.lookForPlaces(ctx, n, left)
	}
	for _, r := range s.lone.removed {
		for !r.Emptied && s.directory.BringRemoval(ctx, s.config.Pair, r) != nil && sleep.About(ctx, witnessRetry) {
		}
	}
	for (len(left) > 0 || s.lone.peerIsLone.Load()) && sleep.For(ctx, time.Second) {
		left = s.lookForPlaces(ctx, n, left)
	}
}
