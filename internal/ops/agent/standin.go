package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/ops/runner"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	standInPort   = 1 // from the host's first
	standInMemory = 1 << 30
	pairsFile     = "pairs"
)

// standIn runs the host's, and admits the pairs whose orders name it.
type standIn struct {
	*machine
	wake    bell
	failure atomic.Pointer[string]
	lodging atomic.Pointer[[]string]
	keeps   atomic.Pointer[leftovers]
	guests  map[string]guest
	// wasLast has the pairs whose orders have had this host as their last stand-in, with no break since. Such an order lets it go only once it is read.
	wasLast map[string]bool
	seenAt  time.Time
	started bool
}

// leftovers are healing.Report's Keeps and Locked.
type leftovers struct{ keeps, locked []string }

// A guest is a line in the file of pairs.
type guest struct{ code, keyID string }

func (k *standIn) trouble() string {
	if why := k.failure.Load(); why != nil {
		return *why
	}
	return ""
}

func (k *standIn) process() runner.Process {
	home := k.state.path(standInDir)
	own := filepath.Join(home, ownDir)
	return runner.Process{Name: "_stand-in", Home: home, Folders: []string{own}, Memory: standInMemory,
		Args: []string{"stand-in", "serve", "--dir", own, "--pairs", filepath.Join(home, pairsFile), "--listen", k.host.bind(standInPort)}}
}

func (k *standIn) run(ctx context.Context) {
	path := filepath.Join(k.process().Home, pairsFile)
	text, _ := os.ReadFile(path) // the pairs' hosts can say it all again
	k.guests = parseGuests(string(text))
	looks := rate.Sometimes{Interval: lookEvery}
	k.wasLast = map[string]bool{}
	k.keeps.Store(new(k.unreleased(directory.View{})))
	k.lodging.Store(new(k.lately()))
	for ok := true; ok; ok = sleep.For(ctx, hurryEvery) && k.wake.wait(ctx, lookEvery) {
		if view, current := k.current(); current {
			k.keeps.Store(new(k.unreleased(view)))
			k.admit(ctx, view)
		} else {
			clear(k.wasLast)
		}
		looks.Do(func() { k.lodging.Store(new(k.lately())) })
		if err := k.keep(ctx, path); err == nil {
			k.failure.Store(nil)
		} else if k.failure.Swap(new("its stand-in: "+err.Error())) == nil {
			k.Log.Error("can't run the stand-in", "error", err)
		}
	}
}

// leastToRead is twice the usual pause between a side's readings of a stand-in.
const leastToRead = time.Minute

// lately returns the guests that have written within the grace.
func (k *standIn) lately() (pairs []string) {
	streams, since := os.DirFS(k.process().Folders[0]), time.Now().Add(-max(k.grace(), leastToRead))
	for _, pair := range slices.Sorted(maps.Keys(k.guests)) {
		files, _ := fs.ReadDir(streams, pair) // one that has never lodged has no folder
		if slices.ContainsFunc(files, func(f fs.DirEntry) bool {
			info, err := f.Info()
			return err == nil && info.ModTime().After(since)
		}) {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

// unreleased returns the guests that may not know of their streams here.
func (k *standIn) unreleased(view directory.View) (left leftovers) {
	if view.Hosts[k.host.Name].Pulse != healing.Alive || time.Since(k.seenAt) > unshownPatience { // it may have been given up meanwhile
		clear(k.wasLast)
	}
	k.seenAt = time.Now()
	for _, pair := range slices.Sorted(maps.Keys(k.guests)) {
		p, isHosted := view.Pairs[pair]
		k.wasLast[pair] = p.Order.LastStandIn == k.host.Name || k.wasLast[pair] && !p.Entry.Doubted && p.Order.StandIn != k.host.Name
		switch key := view.KeyOf(pair); {
		case p.Order.LodgesAt(k.host.Name), k.wasLast[pair], isHosted != view.Current, !standin.HasStreams(k.process().Folders[0], pair):
		case key != "" && key != k.guests[pair].keyID:
			left.locked = append(left.locked, pair)
		default:
			left.keeps = append(left.keeps, pair)
		}
	}
	return left
}

func (k *standIn) keep(ctx context.Context, path string) error {
	p := k.process()
	if !k.started {
		if err := disk.MakeDir(vfs.Default, p.Folders[0]); err != nil {
			return err
		}
	}
	var lines strings.Builder
	for _, pair := range slices.Sorted(maps.Keys(k.guests)) {
		fmt.Fprintf(&lines, "%s %s %v # %s\n", pair, k.guests[pair].code, k.settings.Load().StandInQuota, k.guests[pair].keyID)
	}
	switch changed, err := update(path, []byte(lines.String()), forSide); {
	case err != nil:
		return err
	case k.started && changed:
		return k.runner.Reload(ctx, p)
	case k.started:
		return nil
	}
	if err := k.runner.Prepare(ctx, p); err != nil {
		return err
	}
	ran := filepath.Join(p.Home, "version")
	if last, err := os.ReadFile(ran); err == nil && string(last) != k.Version {
		if err := k.runner.Stop(ctx, p); err != nil {
			return err
		}
	}
	_, err := update(ran, []byte(k.Version), secret)
	err = errors.Join(err, k.runner.Start(ctx, p))
	k.started = err == nil
	return err
}

func parseGuests(text string) map[string]guest {
	guests := map[string]guest{}
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) == 5 && isHostable(words[0]) && standin.Code(words[1]).Valid() {
			guests[words[0]] = guest{words[1], words[4]}
		}
	}
	return guests
}

// admit keeps a pair that has another stand-in until both its sides have all: this one may have the last copy of some change. It deletes no stream.
func (k *standIn) admit(ctx context.Context, view directory.View) {
	for pair, p := range view.Pairs {
		g, known := k.guests[pair]
		if !known && !p.Order.LodgesAt(k.host.Name) || !isHostable(pair) {
			continue
		}
		var sides [2]healing.Copy
		for side, host := range p.Order.Hosts {
			if h := view.Hosts[host]; h.Pulse == healing.Alive {
				sides[side] = h.Report.Copies[pair]
			}
		}
		if !p.Order.LodgesAt(k.host.Name) {
			left := k.keeps.Load()
			if p.Order.StandIn != "" && sides[0].Peer == healing.Safe && sides[1].Peer == healing.Safe && !slices.Contains(slices.Concat(left.keeps, left.locked), pair) {
				delete(k.guests, pair)
				delete(k.wasLast, pair)
				k.tidy(pair)
			}
			continue
		}
		for side, c := range sides {
			if rekeyed := c.Key != g.keyID && sides[0].Key == sides[1].Key; c.Key != "" && (!known || rekeyed) && k.enrol(ctx, view, pair, p.Order.Hosts[side]) {
				break
			}
		}
	}
}

// tidy leaves nothing of a pair whose sides have dropped all their streams here. The folder is the stand-in's user's, so no link is followed out of it.
func (k *standIn) tidy(pair string) {
	root, err := os.OpenRoot(k.process().Folders[0])
	if err == nil {
		err = errors.Join(standin.ForgetDropped(root, pair), root.Close())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		k.Log.Warn("can't remove what is left of a pair's streams", "pair", pair, "error", err)
	}
}

func (k *standIn) enrol(ctx context.Context, view directory.View, pair, from string) bool {
	const patience = 2 * time.Second // other pairs may be waiting
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answer, err := k.fetch(ctx, view, from, codeWord, pair)
	if err != nil || len(answer) != 2 {
		return false // the pair's status says that it has no stand-in
	}
	g, valid := parseGuests(fmt.Sprintln(pair, answer[0], "- #", answer[1]))[pair]
	if valid {
		k.guests[pair] = g
		k.Log.Info("standing in for a pair", "pair", pair)
	}
	return valid
}
