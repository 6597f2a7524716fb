// Package segment keeps message bodies in append-only files.
//
// A segment is a short header and then records. The caller keeps the index, and learns a
// record's location only once the record is durable, or a Log has it. Nothing is ever added to a segment
// from an earlier run, or to one whose write failed. So a torn tail is out of reach from
// the start: no location names it. Cut removes it, once the caller knows where it begins.
package segment

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"twinbox.dev/twinbox/internal/storage/disk"
)

const (
	// magic starts every segment, and its last byte is the format's version.
	magic      = "twinbox bodies\n\x01"
	suffix     = ".seg"
	formatFile = "format-1"
)

// ID names a segment. It is random, so that a location from another time or disk names nothing here.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x%s", uint64(id), suffix) }

// parseID reports false if a file is not a segment.
func parseID(name string) (ID, bool) {
	number, _ := strconv.ParseUint(strings.TrimSuffix(name, suffix), 16, 64)
	return ID(number), ID(number).String() == name
}

// IsFile reports whether a name is that of a segment's file.
func IsFile(name string) bool {
	_, ok := parseID(name)
	return ok
}

// Location is where a record lies.
type Location struct {
	Segment        ID
	Offset, Length int64
}

// Dir is the segments in one folder or several. It is safe for concurrent use.
type Dir struct {
	// Live is for records that a client waits for, and Bulk for the rest. They never share a file or a sync.
	Live, Bulk *Stream
	Throttle   *Throttle
	Pulse      disk.Pulse

	cold    *Stream // nil without a cold volume
	fs      vfs.FS
	volumes []*Volume
	fail    func(error)
	failed  atomic.Pointer[error]
	runs    *hugeBuffers
	bytes   atomic.Int64
	trails  trails

	mu       sync.RWMutex
	segments map[ID]*segment
	unsealed map[ID]*segment // those of them that may take more records
	listings int64           // how many DropMissing has begun
	awaited  map[ID]int64    // see Await; how long each must be
	returned []ID
}

type segment struct {
	id      ID
	volume  atomic.Pointer[Volume]
	size    atomic.Int64
	written atomic.Int64 // when it last grew, in milliseconds of the time of day
	seen    int64        // the last listing that had its file, or that began before it was made; guarded by Dir.mu

	// The rest is for segments of this run.
	file      vfs.File
	name      string
	tier      Tier                      // that it was meant for
	unwritten atomic.Pointer[unwritten] // nil unless it is written behind a Log
	closeFile sync.Once
	trimmed   sync.Once
	spareFrom int64          // where a stream's room made ahead begins, if there is any; set during appends
	fileUsers atomic.Int32   // beside its writer
	sealed    bool           // takes no more records; guarded by Dir.mu
	unindexed sync.WaitGroup // counts appends that have yet to return
}

// Open opens or creates a folder of segments, and any others that are named, as one. It calls fail if a sync ever fails, and writes nothing after that.
func Open(fs vfs.FS, path string, fail func(error), others ...string) (*Dir, error) {
	folders := []Folder{{Path: path}}
	for _, path := range others {
		folders = append(folders, Folder{Path: path})
	}
	return OpenFolders(fs, folders, fail)
}

// A Folder describes a Volume.
type Folder struct {
	Path string
	Tier Tier
	// Gate is set if the file system's calls there go through one. A sync that fails there costs only its own file.
	Gate     *Gate
	Detached bool
}

// OpenFolders is Open for volumes.
func OpenFolders(fs vfs.FS, folders []Folder, fail func(error)) (*Dir, error) {
	d := &Dir{fs: fs, fail: fail, Throttle: newThrottle(len(folders)), segments: map[ID]*segment{}, unsealed: map[ID]*segment{}, awaited: map[ID]int64{}}
	for _, folder := range folders {
		if err := d.addVolume(folder); err != nil {
			return nil, err
		}
	}
	d.Live, d.Bulk, d.runs = newStream(d, false), newStream(d, true), newRunBuffers()
	d.openCold()
	return d, nil
}

func (d *Dir) grow(s *segment, n int64) {
	if s.size.Add(n); n > 0 {
		s.written.Store(time.Now().UnixMilli())
	}
	s.volume.Load().bytes.Add(n)
	d.bytes.Add(n)
}

// create makes an empty segment, which is neither durable nor listed yet. It passes over a volume that refuses.
func (d *Dir) create(tier Tier) (*segment, error) {
	if err := d.failed.Load(); err != nil {
		return nil, *err
	}
	s, err := &segment{id: ID(rand.Uint64()), tier: tier}, error(syscall.ENOSPC)
	for _, v := range d.choices(tier) {
		s.name = d.nameOn(v, s.id)
		s.file, err = d.createOn(v, s.name)
		if err == nil {
			s.volume.Store(v)
			s.written.Store(time.Now().UnixMilli())
			return s, nil
		}
	}
	return nil, err
}

func (d *Dir) list(s *segment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.segments[s.id], s.seen = s, d.listings
	s.volume.Load().files.Add(1)
	if !s.sealed {
		d.unsealed[s.id] = s
	}
}

// sync makes a segment's bytes durable, and its name too if it is new.
func (d *Dir) sync(s *segment, isNew bool) error {
	if err := d.synced(s.file.SyncData(), s.name); err != nil || !isNew {
		return err
	}
	v := s.volume.Load()
	return d.syncDir(v, v.path)
}

func (d *Dir) syncDir(v *Volume, path string) error {
	dir, err := v.fs.OpenDir(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return d.synced(dir.Sync(), path)
}

// synced makes a failed sync final: the kernel may have dropped the data, and a second sync would not say so.
// Behind a gate that is left to the caller, who must count on nothing that it has written to the file since the last.
func (d *Dir) synced(result error, path string) error {
	if d.Pulse.Beat(); result != nil {
		for _, v := range d.volumes[1:] {
			if v.gate != nil && (path == v.path || d.fs.PathDir(path) == v.path || path == d.fs.PathDir(v.path)) {
				return v.changed(fmt.Errorf("syncing %s: %w", path, result))
			}
		}
		err := fmt.Errorf("syncing %s: %w; check the disk before restarting", path, result)
		if d.failed.CompareAndSwap(nil, &err) {
			d.fail(err)
		}
	}
	return d.failure()
}

// failure returns the error of the sync that has failed, if one has.
func (d *Dir) failure() error {
	if err := d.failed.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *segment) close() { s.closeAfter(func() {}) }

// closeAfter calls last only if the file is still open.
func (s *segment) closeAfter(last func()) {
	s.closeFile.Do(func() {
		if s.file != nil {
			last()
			s.leaveFile()
		}
	})
}

func (s *segment) leaveFile() {
	if s.fileUsers.Add(-1) < 0 {
		s.file.Close() // all that matters in it has been synced
	}
}

// Bytes returns the size of all segments.
func (d *Dir) Bytes() int64 { return d.bytes.Load() }

// Limit returns the size at which a segment is full. It grows with the store, so that a
// small store can be collected in little spare room and a large one has few files.
func (d *Dir) Limit() int64 { return min(max(d.Bytes()/16, 2<<20), 64<<20) }

// Sizes returns how many bytes each segment holds after its header.
func (d *Dir) Sizes() map[ID]int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	sizes := make(map[ID]int64, len(d.segments))
	for id, s := range d.segments {
		sizes[id] = max(0, s.size.Load()-int64(len(magic)))
	}
	return sizes
}

func (d *Dir) find(id ID) *segment {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.segments[id]
}

// Has reports whether a location lies within a segment that is here.
func (d *Dir) Has(at Location) bool {
	s := d.find(at.Segment)
	return s != nil && at.Offset+at.Length <= s.size.Load()
}

// Read opens a segment. The file stays readable if the segment is removed. What fails is
// repeated for a moment, as a body that counts as damaged can cost its messages their UIDs.
func (d *Dir) Read(id ID) (vfs.File, error) {
	return d.open(id, func(name string) (vfs.File, error) { return disk.OpenInsistent(d.fs, name) })
}

// open follows a segment that is moved meanwhile.
func (d *Dir) open(id ID, open func(name string) (vfs.File, error)) (vfs.File, error) {
	for {
		v := d.VolumeOf(id)
		unwritten := d.unwrittenOf(id) // first: it goes only once the file has all
		if v.detached.Load() && d.find(id) == nil {
			return nil, fs.ErrNotExist
		}
		file, err := open(d.nameOn(v, id))
		if err == nil && unwritten != nil {
			return overlaid{file, unwritten}, nil
		}
		if err == nil || d.VolumeOf(id) == v {
			return file, err
		}
	}
}

func (d *Dir) unwrittenOf(id ID) *unwritten {
	if s := d.find(id); s != nil {
		return s.unwritten.Load()
	}
	return nil
}

// Seal ends the writing of a segment. When it returns, every record in the segment has been indexed or given up,
// and is in its file unless that has refused it.
func (d *Dir) Seal(id ID) {
	if s := d.find(id); s != nil {
		d.seal(s)
	}
}

// seal reports whether the file is whole.
func (d *Dir) seal(s *segment) bool {
	s.trimmed.Do(func() { d.Live.behind.trim(s) }) // so no file gets shorter once any seal has returned
	d.retire(s)
	s.unindexed.Wait()
	s.closeAfter(func() {
		if s.spareFrom > 0 {
			_ = s.volume.Load().shorten(s.file, s.spareFrom) // or else the next start does
		}
	})
	return d.Live.behind.finish(s)
}

// hold keeps a segment from being sealed until n appends are done. It reports false if it is too late.
func (d *Dir) hold(s *segment, n int) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if !s.sealed {
		s.unindexed.Add(n)
	}
	return !s.sealed
}

// Sealed reports whether a segment takes no more records. If so, it returns when Seal would.
func (d *Dir) Sealed(id ID) bool {
	d.mu.RLock()
	open := d.segments[id] != nil && !d.segments[id].sealed
	d.mu.RUnlock()
	if !open {
		d.Seal(id)
	}
	return !open
}

// SealAll seals every segment, and returns them.
func (d *Dir) SealAll() (all []ID) {
	for id := range d.Sizes() {
		d.Seal(id)
		all = append(all, id)
	}
	return all
}

func (d *Dir) retire(s *segment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s.sealed = true
	delete(d.unsealed, s.id)
}

// Cut removes whatever follows end in a sealed segment. If a crash brings that back, it is only garbage.
func (d *Dir) Cut(id ID, end int64) error {
	s := d.find(id)
	if s == nil || s.size.Load() <= end {
		return nil
	}
	// To look at each last page, as below, would cost every start a seek for each segment. What stays is garbage, which a scour rewrites.
	if s.size.Load() == disk.RoundUp(end) && s.volume.Load().seeks() {
		return nil
	}
	if info, err := d.fs.Stat(d.name(id)); err != nil || info.Size() <= end {
		return err
	}
	v := s.volume.Load()
	defer v.calls.End(v.calls.Begin())
	file, err := d.fs.OpenReadWrite(d.name(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	// Zeros to the end of the page are how most segments end. Cutting those would make the next backup copy them all.
	if s.size.Load() == disk.RoundUp(end) {
		rest := make([]byte, disk.RoundUp(end)-end)
		if _, err := file.ReadAt(rest, end); err != nil || len(bytes.Trim(rest, "\x00")) == 0 {
			return err
		}
	}
	if file.Fd() == vfs.InvalidFd {
		return nil // only a real file can be shortened
	}
	if err := syscall.Ftruncate(int(file.Fd()), end); err != nil {
		return fmt.Errorf("cutting the tail of %s: %w", d.name(id), err)
	}
	d.grow(s, end-s.size.Load())
	return nil
}

// Padding returns how much of a size from Sizes only fills the page in which the last record ends.
func Padding(size, end int64) int64 {
	if length := size + int64(len(magic)); length == disk.RoundUp(end) {
		return length - end
	}
	return 0
}

// Remove deletes a sealed segment and returns its size. If a crash brings it back, it is only garbage.
func (d *Dir) Remove(id ID) (int64, error) {
	if s := d.find(id); s != nil {
		return s.size.Load(), d.remove(s)
	}
	return 0, nil
}

func (d *Dir) remove(s *segment) error {
	v := s.volume.Load()
	if err := v.fs.RemoveAll(d.nameOn(v, s.id)); err != nil { // unlike Remove, content with a file that is gone
		return v.changed(err)
	}
	d.forget(s)
	return nil
}

// forget may be called twice.
func (d *Dir) forget(s *segment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.segments[s.id] == s {
		s.volume.Load().files.Add(-1)
	}
	delete(d.segments, s.id)
	delete(d.unsealed, s.id)
	d.grow(s, -s.size.Load())
}

// Close closes the files that are open for writing. No append may be running.
func (d *Dir) Close() {
	d.SealAll()
	for _, v := range d.volumes {
		v.Disk.Close()
	}
}
