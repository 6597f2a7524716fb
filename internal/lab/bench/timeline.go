package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A timeline shows where a catch-up's time goes. It does nothing without a folder to write to.
type timeline struct {
	r       *rig
	dir     string
	moments []moment
}

// A moment has what is left to do, and what has been used since the clock started.
type moment struct {
	at                       float64
	accounts, changes, bytes int64
	cpu                      [2]float64 // by side
	busy, onDisk, idle       float64    // seconds of the whole machine's cores, the lab's work included
	linkMiB, fromDisksMiB    float64
}

func (t *timeline) follow(ctx context.Context, began mark) error {
	if t.dir == "" || t.r.pair == nil || t.r.admin == "" {
		return nil
	}
	var all errgroup.Group
	for _, s := range t.r.servers() {
		all.Go(func() error { return t.profile(ctx, s, began) })
	}
	all.Go(func() error { return t.sample(ctx, began) })
	return all.Wait()
}

func (t *timeline) sample(ctx context.Context, began mark) error {
	machine, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	table := bytes.NewBufferString("s\taccounts\tchanges\tMiB left\tcpu a\tcpu b\tall busy\ton disk\tlink MiB\tread MiB\n")
	var first moment
	for last := false; !last; {
		last = len(t.moments) > 0 && !sleep.For(ctx, 200*time.Millisecond)
		sides, _ := watch.Status(context.WithoutCancel(ctx), t.r.admin) // a side that can't say has nothing left
		stat, err := machine.Stat()
		if err != nil {
			return err
		}
		cores := stat.CPUTotal
		m := moment{at: time.Since(began.at).Seconds(), onDisk: cores.Iowait, linkMiB: float64(t.r.wire.Bytes()-began.linkBytes()) / mebibyte}
		m.busy = cores.User + cores.Nice + cores.System + cores.IRQ + cores.SoftIRQ
		m.idle = cores.Idle
		for i, s := range t.r.servers() {
			used := s.Usage()
			m.cpu[i], m.fromDisksMiB = used.CPU.Seconds(), m.fromDisksMiB+float64(used.Read)/mebibyte
			m.accounts, m.bytes = max(m.accounts, sides[i].Backlog.Accounts), m.bytes+sides[i].Backlog.Bytes
			m.changes += sides[i].Backlog.Changes
		}
		if len(t.moments) == 0 {
			first = m
		}
		m.cpu = [2]float64{m.cpu[0] - first.cpu[0], m.cpu[1] - first.cpu[1]}
		m.busy, m.onDisk, m.idle, m.fromDisksMiB = m.busy-first.busy, m.onDisk-first.onDisk, m.idle-first.idle, m.fromDisksMiB-first.fromDisksMiB
		t.moments = append(t.moments, m)
		fmt.Fprintf(table, "%.1f\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.0f\n",
			m.at, m.accounts, m.changes, m.bytes/mebibyte, m.cpu[0], m.cpu[1], m.busy, m.onDisk, m.linkMiB, m.fromDisksMiB)
	}
	return os.WriteFile(filepath.Join(t.dir, "timeline.tsv"), table.Bytes(), 0o644)
}

// profile saves what a side computes in each two seconds, and what its goroutines wait for at their end.
func (t *timeline) profile(ctx context.Context, s *pair.Server, began mark) error {
	token, err := s.Command(context.WithoutCancel(ctx), "config", "token")
	if err != nil {
		return fmt.Errorf("twinbox config token: %w: %s", err, token)
	}
	for sleep.For(ctx, watch.Every) {
		name := filepath.Join(t.dir, fmt.Sprintf("%v-%05.1f", s.Side, time.Since(began.at).Seconds()))
		for _, kind := range [][2]string{{"profile?seconds=2", ".cpu"}, {"goroutine?debug=1", ".waits"}} {
			data, err := watch.Profile(ctx, s.Admin, string(bytes.TrimSpace(token)), kind[0])
			if err != nil { // it has yet to start, or the clock has stopped
				break
			}
			if err := os.WriteFile(name+kind[1], data, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *timeline) addFigures() {
	if len(t.moments) == 0 {
		return
	}
	changes, bytes := func(m moment) int64 { return m.changes }, func(m moment) int64 { return m.bytes }
	for _, percent := range []int64{50, 90} {
		t.r.figures.add(fmt.Sprintf("changes_%d_s", percent), t.done(percent, changes).at)
		t.r.figures.add(fmt.Sprintf("bytes_%d_s", percent), t.done(percent, bytes).at)
	}
	last := t.moments[len(t.moments)-1]
	t.r.figures.add("cores_busy", last.busy/last.at)
	t.r.figures.add("cores_on_disk", last.onDisk/last.at)
	t.r.figures.add("cores_idle", last.idle/last.at) // the rest went to other virtual machines
}

// done returns the first moment, after the most was left, at which a share of that was done.
func (t *timeline) done(percent int64, left func(moment) int64) moment {
	peak := 0
	for i, m := range t.moments {
		if left(m) > left(t.moments[peak]) {
			peak = i
		}
	}
	after := t.moments[peak:]
	if i := slices.IndexFunc(after, func(m moment) bool { return left(m)*100 <= left(after[0])*(100-percent) }); i >= 0 {
		return after[i]
	}
	return after[len(after)-1]
}
