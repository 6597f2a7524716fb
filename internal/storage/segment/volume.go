package segment

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/iosched"
)

// Shut is the room of a volume that must get no segment, even if all others are full.
const Shut = math.MinInt64

// stalledAfter is how long a call to a volume may take before new segments go to the others.
const stalledAfter = time.Second

// A Volume is one of a Dir's folders. No location names it, so a segment's file may lie in any.
type Volume struct {
	tier     Tier
	path     string
	fs       vfs.FS // for all that changes it, so that calls times that
	calls    disk.Watch
	bytes    atomic.Int64
	files    atomic.Int64
	room     atomic.Int64
	writing  atomic.Int32 // bulk writes that are under way
	lookout  lookout
	device   atomic.Uint64
	gate     *Gate // or nil
	detached atomic.Bool
	opened   bool        // its files have been listed once
	parked   map[ID]bool // see park; guarded by Dir.mu
	// Disk gives its background work turns, if it seeks.
	Disk *iosched.Disk
	// InPlace, if set before the first write, says whether the path still leads to this volume.
	InPlace func() error
	// Refused, likewise, is told when a file can't be made, written or removed there.
	Refused func()
}

// changed passes on the outcome of a change to the volume.
func (v *Volume) changed(err error) error {
	if err != nil && v.Refused != nil {
		v.Refused()
	}
	return err
}

// Stalled returns how long the oldest change that is under way there has taken.
func (v *Volume) Stalled() time.Duration { return v.calls.Stalled() }

// Bytes returns the size of its segments.
func (v *Volume) Bytes() int64 { return v.bytes.Load() }

// Empty reports whether it has no segment.
func (v *Volume) Empty() bool { return v.files.Load() == 0 }

// SetRoom says how many more bytes it should take. One that has no room gets segments only if none has any.
func (v *Volume) SetRoom(n int64) { v.room.Store(n) }

func (v *Volume) hasRoom() bool { return v.room.Load() > 0 }

// Volumes returns them in the order of the paths that were opened.
func (d *Dir) Volumes() []*Volume { return d.volumes }

// VolumeOf returns where a segment lies, or the first volume if it is nowhere.
func (d *Dir) VolumeOf(id ID) *Volume {
	if s := d.find(id); s != nil {
		return s.volume.Load()
	}
	for _, v := range d.volumes[1:] { // a file that was missed may have been put back
		if v.detached.Load() {
			continue
		}
		if _, err := d.fs.Stat(d.nameOn(v, id)); err == nil {
			return v
		}
	}
	return d.volumes[0]
}

func (d *Dir) name(id ID) string { return d.nameOn(d.VolumeOf(id), id) }

func (d *Dir) nameOn(v *Volume, id ID) string { return d.fs.PathJoin(v.path, id.String()) }

// createOn makes a file for mail. It fails if that has landed on another disk, which was mounted over the volume or lay under it.
func (d *Dir) createOn(v *Volume, name string) (vfs.File, error) {
	file, err := v.fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil || v.InPlace == nil {
		return file, v.changed(err)
	}
	if err = v.InPlace(); err == nil {
		_, err = d.fs.Stat(name) // the volume may only just have come back
	}
	if err != nil {
		_, _ = file.Close(), v.fs.Remove(name) // it is empty
		return nil, fmt.Errorf("volume %s: %w", v.path, err)
	}
	return file, nil
}

// choices returns the volumes for a new segment, best first. Among those with room that is the least busy, so that a
// backlog keeps all disks at work. Lots that are weighted by room settle a tie, so that they become full together.
// The other tier is better than none.
func (d *Dir) choices(tier Tier) []*Volume {
	type rank struct{ busy, lot float64 }
	ranks := map[*Volume]rank{}
	var open []*Volume
	for _, v := range d.volumes {
		switch room := v.room.Load(); {
		case room == Shut:
			continue
		case room > 0 && v.Stalled() > stalledAfter:
			ranks[v] = rank{math.MaxInt32, v.Stalled().Seconds()}
		case room > 0 && v.tier != tier:
			ranks[v] = rank{math.MaxInt16, rand.ExpFloat64() / float64(room)}
		case room > 0:
			ranks[v] = rank{float64(v.writing.Load()), rand.ExpFloat64() / float64(room)}
		default:
			ranks[v] = rank{math.Inf(1), -float64(room)}
		}
		open = append(open, v)
	}
	slices.SortFunc(open, func(a, b *Volume) int {
		return cmp.Or(cmp.Compare(ranks[a].busy, ranks[b].busy), cmp.Compare(ranks[a].lot, ranks[b].lot))
	})
	return open
}

// crowdedOut reports whether a segment should end early, as its volume is full or of the wrong tier, and another is not.
func (d *Dir) crowdedOut(s *segment) bool {
	if on := s.volume.Load(); !on.hasRoom() {
		return slices.ContainsFunc(d.volumes, (*Volume).hasRoom)
	} else if on.tier == s.tier {
		return false
	}
	return slices.ContainsFunc(d.volumes, func(v *Volume) bool { return v.tier == s.tier && v.hasRoom() && v.Stalled() <= stalledAfter })
}

// extend and shorten are the calls that don't go through the file.
func (v *Volume) extend(file vfs.File, offset, length int64) error {
	if v.gate == nil || file.Fd() == vfs.InvalidFd {
		return extend(file, offset, length)
	}
	return v.gate.Do(func() error { return extend(file, offset, length) })
}

func (v *Volume) shorten(file vfs.File, length int64) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	defer v.calls.End(v.calls.Begin())
	cut := func() error { return syscall.Ftruncate(int(file.Fd()), length) }
	if v.gate == nil {
		return cut()
	}
	return v.gate.Do(cut)
}

func (d *Dir) addVolume(folder Folder) error {
	v := &Volume{path: folder.Path, tier: folder.Tier, gate: folder.Gate, parked: map[ID]bool{}}
	v.fs, v.Disk = v.calls.Writes(d.fs), d.newDisk(v)
	d.volumes = append(d.volumes, v)
	if v.detached.Store(folder.Detached); folder.Detached {
		return nil
	}
	err := d.openVolume(v, true)
	if errors.Is(err, ErrAway) {
		d.Detach(v)
		return nil
	}
	return err
}

// openVolume opens or creates a folder.
func (d *Dir) openVolume(v *Volume, atStart bool) error {
	path := v.path
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	if err := d.openDisk(v); err != nil {
		return err
	}
	names, err := d.fs.List(path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name != formatFile && strings.HasPrefix(name, "format-") {
			return fmt.Errorf("%s holds bodies in %s, which this twinbox can't read; run a newer one", path, name)
		}
	}
	for _, name := range names {
		if err := d.load(v, name, atStart); err != nil {
			return err
		}
	}
	if !slices.Contains(names, formatFile) {
		if err := v.unlessUnwritable(d.mark(v)); err != nil {
			return err
		}
	}
	err = v.unlessUnwritable(errors.Join(d.syncDir(v, path), d.syncDir(v, d.fs.PathDir(path))))
	v.opened = err == nil
	return err
}

// unlessUnwritable passes over the failure of a change that can wait, on a volume that the server can go on reading.
func (v *Volume) unlessUnwritable(err error) error {
	if v.gate == nil || errors.Is(err, ErrAway) {
		return err
	}
	_ = v.changed(err)
	return nil
}

// mark records the format in a file's name, where neither a torn write nor a flipped bit can change it.
func (d *Dir) mark(v *Volume) error {
	file, err := d.fs.Create(d.fs.PathJoin(v.path, formatFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

func (d *Dir) load(v *Volume, name string, atStart bool) error {
	if strings.HasSuffix(name, suffix+movingSuffix) {
		return v.unlessUnwritable(d.fs.Remove(d.fs.PathJoin(v.path, name)))
	}
	id, ok := parseID(name)
	if !ok {
		return nil
	}
	info, err := d.fs.Stat(d.nameOn(v, id))
	if err != nil {
		return err
	}
	switch twin := d.find(id); {
	case twin == nil:
	case twin.volume.Load() == v: // an earlier try has got this far
		return nil
	case !atStart && info.Size() <= twin.size.Load(): // a crash in a move has left it
		return v.unlessUnwritable(d.fs.Remove(d.nameOn(v, id)))
	case !atStart:
		return nil
	default:
		kept, err := d.dropLesser(twin, v)
		if err != nil || kept != v {
			return err
		}
	}
	d.listFound(v, id, info)
	return nil
}

func (d *Dir) listFound(v *Volume, id ID, info vfs.FileInfo) {
	s := &segment{id: id, sealed: true}
	s.volume.Store(v)
	d.grow(s, info.Size())
	s.written.Store(info.ModTime().UnixMilli())
	d.list(s)
}
