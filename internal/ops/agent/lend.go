package agent

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/runner"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// A former machine that can't run may have the last copy of some changes in the folder beside its witness.
// In its place runs a process that needs no volume, and lends that folder to the pair. See journal/last-copies.md.

// HasStreams reports whether that folder has any.
func (h Home) HasStreams() bool {
	return standin.HasStreams(h.path(ownDir), node.StandInDir(witnessFile))
}

func (h Home) isLending() bool { return exists(h.path(lendingFile)) }

// lender decides which of the two runs. They have one name, and so one user.
type lender struct {
	// gaveUp says that this agent has seen the side fail though its folders are there. Otherwise the side has the first turn.
	gaveUp bool
}

// turn reports whether the side is not to be started, as the lender runs.
func (l *lender) turn(ctx context.Context, t *tender, isFormer bool) (lends bool, _ error) {
	lends = t.home.isLending()
	if !lends && (!isFormer || !t.copy.Lends) {
		return false, nil
	}
	side := t.process()
	hasFolders := side.Mounted() == nil && !slices.ContainsFunc(side.Folders, func(folder string) bool { return !exists(folder) })
	switch mark := t.home.path(lendingFile); {
	case lends && hasFolders && (!l.gaveUp || !t.copy.Lends):
		if err := t.stop(ctx); err != nil {
			return true, err
		}
		if err := t.runner.Prepare(ctx, side); err != nil { // or a boot would start the lender, unknown to the agent
			return true, err
		}
		t.probe.restart()
		return false, disk.Unmark(vfs.Default, mark)
	case !lends && hasFolders && t.copy.State != healing.Dead:
		return false, nil
	case !lends:
		if err := t.stop(ctx); err != nil {
			return true, err
		}
		t.Log.Info("a former machine can't run: lending its stand-in folder to the pair", "pair", t.pair)
		l.gaveUp = hasFolders
		if err := disk.Mark(vfs.Default, mark); err != nil {
			return true, err
		}
	}
	if t.started {
		return true, nil
	}
	p := runner.Process{Name: side.Name, Args: []string{"host", "lend", side.Home}, Home: side.Home, Folders: []string{t.home.path(ownDir)}, Memory: side.Memory}
	if err := t.runner.Prepare(ctx, p); err != nil {
		return true, err
	}
	err := t.runner.Start(ctx, p)
	t.started, t.stopped = err == nil, false
	return true, err
}
