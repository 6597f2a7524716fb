package body

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// drainTurn is how long one pass moves segments between volumes, before it leaves the rest to the next.
const drainTurn = 30 * time.Second

// A mount is a volume, with its segments and its file system.
type mount struct {
	*volume.Volume
	segments *segment.Volume
	device   uint64 // 0 if it isn't known
	home     bool   // its file system has the metadata too
}

func mountsOf(fs vfs.FS, volumes *volume.Set, segments *segment.Dir) (mounts []mount) {
	home := disk.Device(fs, volumes.Data)
	for i, v := range volumes.All {
		var device uint64
		if v.State().InUse() {
			device = disk.Device(fs, v.Dir)
		}
		mounts = append(mounts, mount{v, segments.Volumes()[i], device, device == home && (i == 0 || home != 0)})
	}
	return mounts
}

// capacity is that of a file system, or of several together.
type capacity struct {
	total         int64 // as df's percentage counts it: without the blocks that we may not use
	free, reserve int64
}

func (c capacity) room() int64 { return c.free - c.reserve }

func (c capacity) plus(d capacity) capacity {
	return capacity{c.total + d.total, c.free + d.free, c.reserve + d.reserve}
}

// wanted is the free space below which deleted mail gives way.
func (c capacity) wanted() int64 { return max(c.total/4, 2*c.reserve) }

// used is negative if there is no telling.
func (c capacity) used() float64 {
	if c.total == 0 {
		return -1
	}
	return 1 - float64(c.free)/float64(c.total)
}

func (s *space) capacityOf(dir string) capacity {
	usage, err := s.fs.GetDiskUsage(dir)
	if errors.Is(err, ErrAway) {
		return capacity{}
	} else if err != nil { // a file system that can't tell still refuses a write when it is full
		return capacity{free: math.MaxInt64 / 2 / int64(len(s.mounts))}
	}
	return capacity{int64(usage.UsedBytes + usage.AvailBytes), int64(usage.AvailBytes), reserveFor(int64(usage.TotalBytes), s.metadata.Load())}
}

// measureVolumes fills in m, and tells the segments where there is room. A delivery must not wait for a cold volume, so it passes the last measurement of those.
func (s *space) measureVolumes(m, ofCold *measurement) {
	spread := slices.ContainsFunc(s.mounts, func(v mount) bool { return !v.home && v.State() == volume.Active })
	type share struct {
		device uint64
		cold   bool
	}
	counted, tiers := map[uint64]bool{}, map[share]bool{}
	for i, v := range s.mounts {
		var c capacity
		if v.Cold && ofCold != nil {
			c = ofCold.volumes[i]
		} else if v.State().InUse() || v.Volume == s.volumes.All[0] {
			c = s.capacityOf(v.Dir)
		}
		switch {
		case v.Cold && ofCold != nil:
		case !v.home:
			c.reserve = min(c.reserve, baseReserve)
		case spread: // the metadata goes on growing once this volume is full
			c.reserve *= 2
		}
		m.volumes = append(m.volumes, c)
		if v.State() != volume.Active {
			v.segments.SetRoom(segment.Shut)
			continue
		}
		v.segments.SetRoom(c.room())
		m.active++
		if tier := (share{v.device, v.Cold}); !tiers[tier] {
			if tiers[tier] = v.device != 0; v.Cold {
				m.cold = m.cold.plus(c)
			} else {
				m.hot = m.hot.plus(c)
			}
		}
		if !counted[v.device] {
			counted[v.device] = v.device != 0
			m.bodies = m.bodies.plus(c)
			m.room, m.mostFree = m.room+max(0, c.room()), max(m.mostFree, c.free)
		}
	}
	if m.capacity = m.volumes[0]; spread {
		m.capacity = s.capacityOf(s.volumes.Data)
	}
}

// VolumeStats describes the data folder, or a volume.
type VolumeStats struct {
	Path   string       `json:"path"`
	State  volume.State `json:"state"` // as a place for bodies
	Data   bool         `json:"metadata"`
	Stored int64        `json:"stored_bytes"`
	Size   int64        `json:"size_bytes"` // of its file system; 0 if there is no telling
	Free   int64        `json:"free_bytes"`
	Full   bool         `json:"full"`
	Cold   bool         `json:"cold,omitempty"`
	// MissingSeconds is how long it has been missing while the server ran.
	MissingSeconds int64 `json:"missing_seconds,omitempty"`
	// OnlyCopy says of a missing one that the peer may lack its mail, as it is being rebuilt or lacks a volume too. So it is not given up.
	OnlyCopy bool `json:"only_copy,omitempty"`
}

// volumeStats goes by the last measurement. It returns nothing if all is in the data folder, and that takes mail.
func (s *space) volumeStats(onlyCopy bool) (all []VolumeStats) {
	if len(s.mounts) == 1 && s.anyVolume(volume.Active) {
		return nil
	}
	for i, c := range s.last.Load().volumes {
		v := s.mounts[i]
		if v.State() == volume.Dead && !v.Listed() {
			continue
		}
		all = append(all, VolumeStats{Path: v.Path, State: v.State(), Data: i == 0, Cold: v.Cold, Stored: v.segments.Bytes(), Size: c.total, Free: min(c.free, c.total),
			Full: c.room() <= 0 && v.State().InUse(), MissingSeconds: int64(v.MissingFor() / time.Second), OnlyCopy: onlyCopy && v.State() == volume.Missing})
	}
	return all
}

// stateOf returns that of a segment's volume.
func (s *space) stateOf(id segment.ID) volume.State {
	return s.mounts[slices.Index(s.segments.Volumes(), s.segments.VolumeOf(id))].State()
}

func (s *space) anyVolume(state volume.State) bool { return s.volumes.Any(state) }

// canEmpty reports whether collection may take a segment on. To copy from a file that then stays would only use up room.
func (s *space) canEmpty(u usage) bool {
	switch s.stateOf(u.segment) {
	case volume.Missing, volume.Dead:
		return false
	case volume.Unwritable: // if that is for want of inodes or quota, a removal is the cure
		return u.live == 0
	}
	return s.canCopy(u.live)
}

// sheds reports whether a volume's segments should move to others, and can without leaving new mail short.
// It is retiring, or the metadata needs its room.
func (s *space) sheds(on *segment.Volume) bool {
	m, i := s.current(), slices.IndexFunc(s.mounts, func(v mount) bool { return v.segments == on })
	v, c := s.mounts[i], m.volumes[i]
	crowded := v.home && v.State() == volume.Active && c.free < c.reserve/4*3
	return (crowded || v.State() == volume.Retiring) && !on.Empty() && m.room > m.bodies.reserve/2
}

func (s *space) anySheds() bool { return slices.ContainsFunc(s.segments.Volumes(), s.sheds) }

// drain moves whole files, which costs the index nothing, and leaves the next backup nothing to copy.
// One that can't be read is emptied as collection does it, which saves what it can and has the peer send the rest.
func (c *collector) drain(ctx context.Context) error {
	if !c.space.anySheds() {
		return nil
	}
	var moves errgroup.Group
	moves.SetLimit(len(c.space.mounts))
	var mu sync.Mutex
	var unreadable []usage
	began := time.Now()
	for id, size := range c.segments.Sizes() {
		if time.Since(began) > drainTurn || ctx.Err() != nil {
			c.Freed(c.segments.Bytes()) // for another pass at once
			break
		}
		if !c.space.sheds(c.segments.VolumeOf(id)) {
			continue
		}
		moves.Go(func() error {
			err := c.segments.Move(ctx, id, c.segments.VolumeOf(id).Tier())
			if !errors.Is(err, ErrDamaged) || c.isUnread(id) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			unreadable = append(unreadable, usage{id, size, size})
			return nil
		})
	}
	err := moves.Wait()
	return errors.Join(err, c.evacuate(ctx, unreadable, c.Volumes.tierOf))
}
