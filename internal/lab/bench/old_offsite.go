package bench

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/wire"
)

const offsiteRoundTrip = 70 * time.Millisecond

// offsite compares deliveries without and with a follower, which is a long way off and writes to a folder. It then restores side b from that.
func (t *trialOfStore) offsite(ctx context.Context, found *figures) error {
	target := filepath.Join(t.Dir, "offsite")
	defer os.RemoveAll(target)
	var alone figures
	err := t.deliveries(ctx, &alone)
	found.addUnder("unfollowed", alone)
	if err != nil {
		return err
	}
	before, err := t.followed(ctx, found, target)
	if err != nil {
		return err
	}
	t.halt()
	var restored figures
	download := localPass{localCopy.name, []string{""}, localCopy.stream} // of packs, parts and catalogs
	check := func() error { return t.checkCensus(ctx, before, inbox.keepsMailInAnyOrder) }
	err = t.onNewMachine(func() error { return t.restore(ctx, &restored, target, download, check) })
	found.addUnder("restore", restored)
	return cmp.Or(err, t.start(ctx))
}

// followed returns what the copy must hold.
func (t *trialOfStore) followed(ctx context.Context, found *figures, target string) (census, error) {
	line, err := wire.New(t.pair.A.Admin, t.pair.B.Admin)
	if err != nil {
		return nil, err
	}
	defer line.Close()
	line.SetDelay(offsiteRoundTrip / 2)
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	began := time.Now()
	follower.Go(func() {
		out, err := t.pair.A.Command(ctx, "backup", "--follow", target, "--every", min(t.Duration, 10*time.Second).String(),
			"--admin", line.Address(wire.A)+","+line.Address(wire.B))
		stop(fmt.Errorf("the follower has ended: %v: %s", err, out))
	})
	if err := awaitCopy(ctx, target); err != nil {
		return nil, err
	}
	found.add("first_s", time.Since(began).Seconds())
	found.add("first_mib", float64(line.Bytes())/mebibyte)

	if _, _, err := t.coldStart(ctx, ""); err != nil {
		return nil, err
	}
	began, sent := time.Now(), line.Bytes()
	if err := awaitCopy(ctx, target); err != nil {
		return nil, err
	}
	found.add("after_restart_s", time.Since(began).Seconds())
	found.add("after_restart_mib", float64(line.Bytes()-sent)/mebibyte)
	if err := t.followedTraffic(ctx, found, target, line); err != nil {
		return nil, err
	}
	before, err := t.settledCensus(ctx)
	return before, cmp.Or(err, awaitCopy(ctx, target))
}

func (t *trialOfStore) followedTraffic(ctx context.Context, found *figures, target string, line *wire.Wire) error {
	old, err := shelfOf(t.pair.B.Data, ".seg")
	if err != nil {
		return err
	}
	var worst time.Duration
	sent := line.Bytes()
	err = t.trafficDuring(ctx, found, t.Live, 0, func(ctx context.Context) (err error) {
		for end := time.Now().Add(t.Duration); err == nil && time.Now().Before(end); err = load.Sleep(ctx, 100*time.Millisecond) {
			worst = max(worst, time.Since(copiedUntil(target)))
		}
		return err
	})
	if err = cmp.Or(err, awaitCopy(ctx, target)); err != nil {
		return err
	}
	now, err := shelfOf(t.pair.B.Data, ".seg")
	var stored int64
	for _, b := range now.since(old) {
		stored += b.length
	}
	found.add("behind_max_s", worst.Seconds())
	found.add("sent_vs_stored", float64(line.Bytes()-sent)/float64(stored))
	return err
}

// copiedUntil returns the earlier of the sides' last points, or the zero time.
func copiedUntil(target string) time.Time {
	var last []time.Time
	for _, side := range []string{"a", "b"} {
		points, _ := fs.Glob(os.DirFS(target), "points/"+side+"-*") // the pattern is sound
		if len(points) == 0 {
			return time.Time{}
		}
		at, _ := time.Parse("20060102T150405Z", strings.Split(slices.Max(points), "-")[1])
		last = append(last, at)
	}
	return slices.MinFunc(last, time.Time.Compare)
}

// awaitCopy allows for a point's being named a moment after its state was fixed.
func awaitCopy(ctx context.Context, target string) error {
	for wanted := time.Now().Add(time.Second); copiedUntil(target).Before(wanted); {
		if load.Sleep(ctx, 100*time.Millisecond) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
