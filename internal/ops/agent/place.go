package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// create makes a Home, all at once. It has no mail yet.
func (t *tender) create(ctx context.Context, view directory.View, task healing.Task) error {
	keys, err := t.firstKeys(ctx, view, task)
	if err != nil {
		return err
	}
	t.placing.Lock()
	defer t.placing.Unlock()
	p, err := t.choosePlace(view)
	if err != nil {
		return err
	}
	p.Side = task.Side
	draft := t.home.aside()
	if err := errors.Join(os.RemoveAll(string(draft)), os.Mkdir(string(draft), 0o700)); err != nil {
		return err
	}
	if err = errors.Join(draft.writeKeys(keys...), writeJSON(draft.path(placeFile), p)); err == nil && task.Do == healing.Follow {
		err = disk.Mark(vfs.Default, draft.path(seedingFile))
	}
	if err != nil {
		return err
	}
	t.Log.Info("making a copy", "pair", t.pair, "side", task.Side, "volume", p.Volume, "seed", task.Do == healing.Follow)
	t.certified, t.configured, t.refuses, t.probe.bytes = "", source{}, healing.Refusal{}, 0
	t.refusal.Store(nil)
	t.probe.restart()
	t.wake.ring()
	return rename(string(draft), string(t.home))
}

// newSideRoom spreads sides that are still empty over the volumes.
const newSideRoom = 1 << 30

// survey returns a free slot, and what each volume has yet to get.
func (m *machine) survey(view directory.View) (slot int, coming map[string]int64, _ error) {
	homes, err := m.state.homes()
	if err != nil {
		return 0, nil, err
	}
	drafts, _ := fs.Glob(os.DirFS(m.state.path(sidesDir)), "*"+adoptingSuffix) // the pattern is well formed
	for _, name := range drafts {
		homes = append(homes, m.state.Home(name))
	}
	taken, coming := make([]bool, m.host.Sides), map[string]int64{}
	for _, home := range homes {
		var other place
		if err := readJSON(home.path(placeFile), &other); err != nil || other.Slot < 0 || other.Slot >= len(taken) {
			continue // its tender says so
		}
		if taken[other.Slot] = true; home.isSeed() {
			source := view.Pairs[home.pair()].Order.Hosts[other.Side.Peer()]
			coming[other.Volume] += max(0, view.Hosts[source].Report.Copies[home.pair()].Bytes-home.seedsState().Bytes)
		}
		coming[other.Volume] += newSideRoom
	}
	if slot = slices.Index(taken, false); slot < 0 {
		return 0, nil, fmt.Errorf("this host has all the %d copies that it joined for", len(taken))
	}
	return slot, coming, nil
}

// choosePlace takes the volume with most room, once the seeds that are on their way have arrived.
func (t *tender) choosePlace(view directory.View) (place, error) {
	slot, coming, err := t.survey(view)
	p := place{Slot: slot, Metadata: t.host.Metadata, Hot: t.host.Hot}
	if err != nil {
		return p, err
	}
	var most int64
	for i, path := range t.host.disks() { // by their surveys, so that one which hangs holds up no other
		v := t.volume(i)
		if v.Dead || v.Size == 0 || time.Since(v.at) > 5*lookEvery {
			continue
		} else if folder := filepath.Join(path, t.pair); exists(folder) {
			return p, fmt.Errorf("%s is in the way", folder)
		}
		if room := v.Free - coming[path]; path != p.Metadata && (p.Volume == "" || room > most) {
			p.Volume, most = path, room
		}
	}
	if p.Volume == "" {
		return p, errors.New("none of this host's volumes is there")
	}
	return p, nil
}

// followVolume finds a copy whose disk has come up at the mount point of another. The configuration is written first, as a side that started with the last would make a new folder.
func (t *tender) followVolume(ctx context.Context, view directory.View) error {
	was := t.place.Volume
	if t.copy.State == healing.Running || t.copy.State == healing.None || was == "" || checkMounted(was, t.host.Name) != nil || exists(filepath.Join(was, t.pair)) {
		return nil
	}
	for i, path := range t.host.Volumes {
		if t.volume(i).Dead || !exists(filepath.Join(path, t.pair)) {
			continue
		}
		if err := t.stop(ctx); err != nil {
			return err
		}
		t.place.Volume, t.configured = path, source{}
		if err := t.configure(ctx, view); err != nil || t.configured.settings == "" {
			return cmp.Or(err, fmt.Errorf("its disk has swapped its mount point, %s for %s, and it can't take the settings for that", was, path))
		}
		t.Log.Warn("two volumes have swapped their mount points: following a copy", "pair", t.pair, "from", was, "to", path)
		t.probe.restart()
		return writeJSON(t.home.path(placeFile), t.place)
	}
	return nil
}
