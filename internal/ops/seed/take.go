package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// A seed is ready after a pass that took no longer than shortPass, or whose mail was no more than one part in nearlyAll.
	shortPass = time.Minute
	nearlyAll = 1000
	// followEvery is how long a ready seed rests. Each pass has the survivor make a checkpoint, and begin new files.
	followEvery = time.Minute
	retryEvery  = time.Second
	slowestTry  = 30 * time.Second
)

// Options describe a seed. Those from Follow on may be left out.
type Options struct {
	Side    mailbox.Side // that the new machine will be
	Volumes *volume.Set  // as store.SurveyVolumes finds them there
	Keys    func() []string
	From    string // where the survivor listens for its peer

	// Follow keeps a ready seed so, until the context ends.
	Follow bool
	// Patience is how long it goes on trying while it gets no further. Zero gives up at the first failure.
	Patience time.Duration
	// MaxRate is in bytes a second. Zero is no limit.
	MaxRate int64
	// Connections is how many files are copied at once. Zero goes by the round trip.
	Connections int
	// Report is called each second, and at each change of phase. The calls take turns, and must be quick.
	Report func(Progress)
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
}

// ErrOtherSource means that the seed is of a data folder that has since been lost or replaced. It may be all that is left of that.
var ErrOtherSource = errors.New("the server there has another data folder than the one that this seed is of")

// A taking is one run of Take.
type taking struct {
	Options
	root  string
	state state
	shelf *shelf
	meter *meter
	gone  sync.Map // of segment.ID: the files that the survivor was found not to have
	lack  *lack    // of the last pass that got so far
}

// Take begins a seed in an empty data folder, or goes on with one, and returns once it is ready. It may be stopped or killed at any moment.
func Take(ctx context.Context, o Options) (Progress, error) {
	t := &taking{Options: o, root: rootOf(o.Volumes.Data), meter: &meter{report: o.Report, lastAt: time.Now()}}
	if err := checkUnused(o.Volumes); err != nil {
		return Progress{}, err
	}
	lock, err := backup.Claim(o.Volumes.Data)
	if err != nil {
		return Progress{}, err
	}
	defer lock.Close()
	if err := t.open(); err != nil {
		return Progress{}, err
	}
	var reporting sync.WaitGroup
	ticking, stop := context.WithCancel(ctx)
	reporting.Go(func() {
		for sleep.For(ticking, reportEvery) {
			t.meter.update(func(*Progress) {})
		}
	})
	err = t.run(ctx)
	stop()
	reporting.Wait()
	return t.meter.now, err
}

func checkUnused(volumes *volume.Set) error {
	info, err := os.Stat(volumes.Data)
	if err == nil && os.Geteuid() == 0 && info.Sys().(*syscall.Stat_t).Uid != 0 {
		return fmt.Errorf("the server could not read what root writes: run this as the owner of %s", volumes.Data)
	}
	for _, v := range volumes.All {
		if !v.Blank() {
			return fmt.Errorf("a server has used %s, so it may hold mail that is nowhere else: start that server, which catches up by itself; or move the contents aside", v.Path)
		}
	}
	volumes.NeedAll()
	return volumes.Err()
}

func (t *taking) open() (err error) {
	if t.state, err = readState(t.root); err != nil {
		return err
	}
	folders := foldersOn(t.Volumes)
	for _, folder := range t.state.Folders {
		if entries, _ := os.ReadDir(folder); len(entries) > 0 && !slices.ContainsFunc(folders, func(f string) bool { return disk.Same(vfs.Default, f, folder) }) {
			return fmt.Errorf("part of the seed is on %s, which is no longer in `volumes`: list it again, or delete %s", filepath.Dir(folder), folder)
		}
	}
	for _, folder := range folders {
		if err := disk.MakeDir(vfs.Default, folder); err != nil {
			return err
		}
	}
	if t.shelf, err = openShelf(t.root, folders); err != nil {
		return err
	}
	t.state.Folders, t.meter.now.AsOf = folders, t.state.Whole
	return cmp.Or(t.state.write(t.root), t.shelf.sweep())
}

func (t *taking) run(ctx context.Context) error {
	var moved time.Time // when it last got further, or began to fail
	var pause time.Duration
	var failing bool
	for ctx.Err() == nil {
		t.meter.update(func(p *Progress) { p.Pass, p.Phase = p.Pass+1, Asking })
		began := time.Now()
		before, _ := t.shelf.totals()
		mail, err := t.pass(ctx)
		if ctx.Err() != nil {
			break
		} else if err == errOvertaken {
			continue
		}
		size, damaged := t.shelf.totals()
		if err == nil || size > before || !failing {
			moved, pause = time.Now(), retryEvery
		}
		failing = err != nil
		now := t.meter.update(func(p *Progress) {
			p.Phase, p.Error, p.Damaged, p.AsOf = Waiting, "", damaged, t.state.Whole
			if p.Ready = err == nil && (time.Since(began) <= shortPass || mail <= size/nearlyAll); err != nil {
				p.Phase, p.Error = Retrying, err.Error()
			}
		})
		switch {
		case err != nil && (isFinal(err) || time.Since(moved) >= t.Patience):
			return fmt.Errorf("seeding from %s: %w", t.From, err)
		case err != nil:
			sleep.For(ctx, pause)
			pause = min(2*pause, slowestTry)
		case now.Ready && !t.Follow:
			return nil
		case now.Ready:
			sleep.For(ctx, followEvery)
		}
	}
	return ctx.Err()
}

// isFinal reports whether only a person can put something right.
func isFinal(err error) bool {
	return slices.ContainsFunc([]error{ErrOtherSource, ErrNoRoom, peer.ErrWrongKey, peer.ErrSameSide, peer.ErrVersion}, func(final error) bool { return errors.Is(err, final) })
}
