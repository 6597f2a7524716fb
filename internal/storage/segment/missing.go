package segment

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// fewSegments take about a millisecond to list, which is not worth saving.
	fewSegments = 1000
	// stampTick is the coarsest clock that a file system keeps. Two changes within one may leave the same time on a folder.
	stampTick = time.Second
	// listingRest is how many times as long as a listing took the next one waits. A busy server's own files change the folder all day.
	listingRest = 20
)

// lookout says when a large folder is worth listing: when its modification time has changed. See journal/upkeep-of-a-large-store.md.
type lookout struct {
	mu      sync.Mutex
	stamp   time.Time // the folder's
	noticed time.Time // when we first saw that
	listed  time.Time // when the last listing began
	rested  time.Time
}

func (l *lookout) due(stamp time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !stamp.Equal(l.stamp) {
		l.stamp, l.noticed = stamp, time.Now()
	}
	return l.listed.Before(l.noticed.Add(stampTick)) && !time.Now().Before(l.rested)
}

func (l *lookout) noteListing(began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listed, l.rested = began, time.Now().Add(min(listingRest*time.Since(began), time.Minute))
}

// DropMissing forgets the segments whose files somebody else has removed, and reports whether there were any.
// It lists those again that are awaited and back. While no file comes or goes, its cost does not grow with the folder.
func (d *Dir) DropMissing() (dropped bool) {
	var missing []*segment
	for _, v := range d.volumes {
		if v.detached.Load() {
			continue
		}
		if d.worthListing(v) {
			missing = append(missing, d.unlisted(v)...)
		} else {
			missing = append(missing, d.missingUnsealed(v)...)
		}
	}
	for _, s := range missing {
		d.park(s)
	}
	return len(missing) > 0
}

func (d *Dir) worthListing(v *Volume) bool {
	if v.files.Load() <= fewSegments {
		return true
	}
	info, err := d.fs.Stat(v.path)
	if err != nil {
		v.lookout.due(time.Time{}) // it may come back unchanged
		return true
	}
	return v.lookout.due(info.ModTime())
}

// unlisted returns the segments that a listing of their volume lacks.
func (d *Dir) unlisted(v *Volume) (missing []*segment) {
	began := time.Now()
	d.mu.Lock()
	d.listings++
	listing := d.listings
	d.mu.Unlock()
	names, err := d.fs.List(v.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	defer v.lookout.noteListing(began)
	for _, name := range names {
		if id, ok := parseID(name); ok && !d.see(id, listing) {
			d.welcome(v, id)
		}
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, s := range d.segments {
		if s.seen < listing && s.volume.Load() == v {
			missing = append(missing, s)
		}
	}
	return missing
}

func (d *Dir) see(id ID, listing int64) (listed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := d.segments[id]
	if s != nil {
		s.seen = max(s.seen, listing)
	}
	return s != nil
}

// Await has DropMissing look out for a segment that is not here, of which this is the last record.
// No other file that appears is listed, as it would pass for garbage.
func (d *Dir) Await(last Location) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.segments[last.Segment] == nil {
		d.awaited[last.Segment] = last.Offset + last.Length
	}
}

// welcome lists a file if it is awaited, and is neither on a disk that hides the volume nor still being copied.
func (d *Dir) welcome(v *Volume, id ID) {
	d.mu.RLock()
	length, awaited := d.awaited[id]
	d.mu.RUnlock()
	if !awaited {
		return
	}
	info, err := d.fs.Stat(d.nameOn(v, id))
	if err != nil || info.Size() < length || v.InPlace != nil && v.InPlace() != nil {
		return
	}
	d.listFound(v, id, info)
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.awaited, id)
	d.returned = append(d.returned, id)
}

// Returned returns the awaited segments that have been listed since the last call.
func (d *Dir) Returned() (ids []ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ids, d.returned = d.returned, nil
	return ids
}

// missingUnsealed looks for the files that new mail goes to, which can't wait for a listing.
func (d *Dir) missingUnsealed(v *Volume) []*segment {
	d.mu.RLock()
	unsealed := slices.Collect(maps.Values(d.unsealed))
	d.mu.RUnlock()
	return slices.DeleteFunc(unsealed, func(s *segment) bool {
		if s.volume.Load() != v {
			return true
		}
		_, err := d.fs.Stat(d.nameOn(v, s.id))
		return !errors.Is(err, fs.ErrNotExist) || s.volume.Load() != v // or it has just been moved
	})
}
