package bench

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// deepOpens is how many deep accounts are opened a second.
const deepOpens = 2

// rebuild empties side b, and times its refilling from a cold side a. When status says safe, the link is cut and both are
// killed. Side b must then have, alone, all that side a had. The live mail is checked once the two have met again.
func (t *trialOfStore) rebuild(ctx context.Context, found *figures) error {
	return t.rebuildAfter(ctx, found, t.emptyB)
}

// restored is rebuild for a side that starts from a fresh backup of itself.
func (t *trialOfStore) restored(ctx context.Context, found *figures) error {
	return t.rebuildAfter(ctx, found, func() error { return t.restoreB(ctx) })
}

func (t *trialOfStore) restoreB(ctx context.Context) error {
	root := filepath.Join(t.Dir, "backups")
	defer os.RemoveAll(root)
	if _, _, err := t.command(ctx, "backup", root); err != nil {
		return err
	}
	dir, _, err := newestBackup(root)
	if err := cmp.Or(err, t.emptyB()); err != nil {
		return err
	}
	_, _, err = t.command(ctx, "restore", "server", dir)
	return err
}

func (t *trialOfStore) rebuildAfter(ctx context.Context, found *figures, loss func() error) error {
	before, err := t.settledCensus(ctx)
	if err != nil {
		return err
	}
	if _, _, err := t.coldStart(ctx, ""); err != nil {
		return err
	}
	stored, err := t.shelves()
	if err := cmp.Or(err, loss(), t.dropCache()); err != nil {
		return err
	}
	took, err := t.refill(ctx, found)
	if err != nil {
		return err
	}
	if err := t.checkCensus(ctx, before, inbox.keeps); err != nil {
		return err
	}
	t.halt()
	left, err := t.shelves()
	blocks := [2][]block{wire.A: left[wire.A].upTo(stored[wire.A]).since(nil)}
	if err := cmp.Or(err, t.addPlainCopy(ctx, found, blocks, took), t.repair(ctx)); err != nil {
		return err
	}
	return t.apart(ctx, mark{}, func() error { return t.checkAccounts(ctx) })
}

// refill is the timed part. Each side has half of the traffic. It leaves them restarted, and apart.
func (t *trialOfStore) refill(ctx context.Context, found *figures) (took time.Duration, err error) {
	sound, err := measureDisk(t.pair.A.Data)
	if err != nil {
		return 0, err
	}
	metadataWritten := watchMetadata(t.pair.B.Data)
	defer metadataWritten()
	t.slow(t.wire)
	began, clients := t.mark(), t.newTraffic(ctx)
	var linked time.Time
	defer func() {
		err = cmp.Or(clients.finish(found), err)
		// Side b has only just been killed. Until it is back, the other's clients wait out its lease, with or without a rebuild.
		for _, stream := range []string{"a.ack", "a.open"} {
			found.addLatencies(stream+"_linked", clients.took[stream].Between(linked, time.Now()))
		}
	}()
	clients.mix("a.", func() wire.Side { return wire.A }, t.Live/2, t.Opens/2)
	if err := t.start(clients.ctx); err != nil {
		return 0, err
	}
	clients.mix("b.", func() wire.Side { return wire.B }, t.Live/2, t.Opens/2)
	clients.pace("b.deep_open", deepOpens, t.deepOpener())
	linked, err = t.awaitRebuilt(clients.ctx, began)
	if err != nil {
		return 0, err
	}
	clients.interrupt()
	end := t.stopClock()

	took = end.at.Sub(began.at)
	found.add("safe_s", took.Seconds())
	found.add("cpu_s", (end.cpu - began.cpu).Seconds())
	found.add("cpu_ms_per_message", milliseconds(end.cpu-began.cpu)/float64(t.history.Messages))
	written, err := metadataWritten()
	found.add("metadata_written_mib", float64(written)/mebibyte)
	found.add("metadata_written_vs_size", float64(written)/float64(sound.metadata))
	for _, s := range t.servers() {
		found.add(s.Side.String()+".peak_rss_mib", float64(s.LatestUsage().PeakRSS)/mebibyte)
	}
	return took, cmp.Or(err, t.start(ctx))
}

// deepOpener opens each deep account only once, since that has it refilled.
func (t *trialOfStore) deepOpener() func() error {
	var opened atomic.Int64
	return func() error {
		n := int(opened.Add(1))
		if n > t.history.Deep {
			return errNothingToDo
		}
		return t.open(wire.B, t.Mailboxes-n)
	}
}

func (t *trialOfStore) awaitRebuilt(ctx context.Context, since mark) (linked time.Time, err error) {
	defer t.reportCrossing(since)()
	ctx, cancel := context.WithTimeout(ctx, 100*t.Patience)
	defer cancel()
	err = watch.Await(ctx, t.admin, func(s watch.Side) bool {
		if s.Linked && linked.IsZero() {
			linked = time.Now()
		}
		return caughtUp(s)
	})
	return linked, err
}
