package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
)

var errOtherDisk = errors.New("its label is gone, or another disk or an older copy has been mounted there")

// A sighting is what a volume is known by while the server runs.
type sighting struct {
	id     string
	stamp  uint64
	folder inode
}

type inode struct{ device, number uint64 }

// inodeOf returns the zero value for a file system in memory.
func inodeOf(info fs.FileInfo) inode {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return inode{uint64(stat.Dev), stat.Ino}
	}
	return inode{}
}

// Gated returns a file system on which a volume that hangs or has gone gives segment.ErrAway, and is Missing from then on.
func (s *Set) Gated(fsys vfs.FS) vfs.FS {
	return segment.Gated(fsys, func(path string) *segment.Gate {
		for _, v := range s.gated {
			if rest, under := strings.CutPrefix(path, s.nameOf(v.Path)); under && (rest == "" || rest[0] == '/') {
				return v.gate
			}
		}
		return nil
	})
}

// Gate returns nil for bodies that come and go with the metadata.
func (v *Volume) Gate() *segment.Gate { return v.gate }

func (s *Set) addGate(v *Volume) {
	v.gate = &segment.Gate{Gone: func(hung bool) bool {
		if v.returning.Load() && !hung {
			return s.isGone(v)
		}
		if v.known.Load() != nil && (hung || v.State().InUse() && s.isGone(v)) {
			v.miss()
		}
		return v.known.Load() != nil && v.State() == Missing
	}}
	s.gated = append(s.gated, v)
}

func (s *Set) isGone(v *Volume) bool {
	err := s.checkMount(v, true)
	return err != nil && !disk.OutOfFiles(err)
}

// Check looks for the volumes at once. It is for a caller who has missed a file, and waits for no Review.
func (s *Set) Check() {
	for _, v := range s.gated {
		v.gate.Gone(false)
	}
}

// miss makes it Missing, unless it is dead.
func (v *Volume) miss() {
	for was := v.State(); was != Dead; was = v.State() {
		v.missedAt.CompareAndSwap(nil, new(time.Now()))
		if v.state.CompareAndSwap(was, Missing) {
			return
		}
	}
}

// MissingFor returns how long it has been missing while the server ran, in earlier runs too.
func (v *Volume) MissingFor() time.Duration {
	if at := v.missedAt.Load(); at != nil && v.State() == Missing {
		return time.Since(*at)
	}
	return 0
}

// ask is for a look at whether a volume is there, whose failure must not call for another.
func ask[T any](s *Set, v *Volume, call func() (T, error)) (T, error) {
	defer s.writes.End(s.writes.Begin())
	if v.gate == nil {
		return call()
	}
	return segment.Bounded(v.gate, call)
}

// checkMount fails unless a volume is the one that was locked. A disk that has failed still has its label in the cache: uncached asks the disk.
func (s *Set) checkMount(v *Volume, uncached bool) error {
	known := v.known.Load()
	if known == nil {
		return nil
	}
	file := s.labelOf(v)
	if last := v.checked.Load(); uncached || last == nil || *last != file || file.inode == (inode{}) {
		now, damaged, err := s.readLabel(v, uncached)
		if !damaged && (now == nil || now.ID != known.id || now.Stamp < known.stamp) { // the next stamp replaces a damaged one
			v.checked.Store(nil)
			return cmp.Or(err, errOtherDisk)
		}
		v.checked.Store(&file)
	}
	return s.InPlace(v)
}

// A version tells a file from those that replace it. So an idle disk is not asked for a label that has left the cache.
type version struct {
	inode
	written int64
}

func (s *Set) labelOf(v *Volume) version {
	info, err := ask(s, v, func() (vfs.FileInfo, error) { return s.bare.Stat(s.bare.PathJoin(v.Dir, labelFile)) })
	if err != nil {
		return version{}
	}
	return version{inodeOf(info), info.ModTime().UnixNano()}
}

// InPlace fails unless a volume's path leads to the very folder that was locked: a fresh copy has the same label. It waits for no other volume.
func (s *Set) InPlace(v *Volume) error {
	known := v.known.Load()
	if known == nil {
		return nil
	}
	now, err := s.folderOf(v)
	if err != nil || now != known.folder {
		return cmp.Or(err, errOtherDisk)
	}
	return nil
}

func (s *Set) folderOf(v *Volume) (inode, error) {
	info, err := ask(s, v, func() (vfs.FileInfo, error) { return s.bare.Stat(v.Dir) })
	if err != nil {
		return inode{}, err
	}
	return inodeOf(info), nil
}

// takeBack locks a volume that was missing, if a start would take it. A disk may come back as another device, but its folder keeps its number.
func (s *Set) takeBack(v *Volume) error {
	l, _, err := s.readLabel(v, true)
	if l == nil || l.ID != v.recorded.ID || l.Stamp < v.recorded.Stamp || l.Stamp > v.recorded.Stamp+1 {
		return cmp.Or(err, errOtherDisk)
	}
	folder, err := s.folderOf(v)
	known := v.known.Load()
	switch {
	case err != nil:
		return err
	case known != nil && (folder.number != known.folder.number || l.Stamp < known.stamp):
		return errOtherDisk
	}
	v.label = l
	v.Suspect() // it may have come back read-only
	return s.lock(v)
}

// Lock keeps other processes off the volumes, until Unlock.
func (s *Set) Lock() error {
	for _, v := range s.All {
		if !s.needsLabel(v) || !v.State().InUse() {
			continue
		}
		if v.gate == nil {
			s.addGate(v)
		}
		err := disk.MakeDir(s.FS, v.Dir)
		if err != nil {
			err = fmt.Errorf("volume %s: %w; see that it is mounted, and that the server may write there", v.Path, err)
		} else {
			err = s.lock(v)
		}
		if err != nil && !(hasFailed(err) && s.goOnWithout(v)) {
			return err
		}
	}
	return nil
}

// hasFailed reports whether an error is that of a whole disk.
func hasFailed(err error) bool {
	return disk.Unreadable(err) || errors.Is(err, segment.ErrAway) || errors.Is(err, syscall.EROFS) ||
		errors.Is(err, syscall.ENODEV) || errors.Is(err, syscall.ENXIO) || errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.ENOTCONN)
}

func (s *Set) lock(v *Volume) (err error) {
	_ = s.unlock(v) // it may be that of a file system that has gone
	if v.lock, err = s.openLock(v); err != nil {
		return fmt.Errorf("volume %s is in use by another process, or can't be locked: %w", v.Path, err)
	}
	if v.folder, err = s.folderOf(v); err != nil {
		return fmt.Errorf("volume %s: %w", v.Path, err)
	}
	v.sight()
	return nil
}

func (s *Set) openLock(v *Volume) (io.Closer, error) {
	return ask(s, v, func() (io.Closer, error) { return disk.Lock(s.bare, s.bare.PathJoin(v.Dir, lockFile)) })
}

// sight follows a change of its lock or its label.
func (v *Volume) sight() {
	if v.label != nil {
		v.known.Store(&sighting{v.label.ID, v.label.Stamp, v.folder})
	}
}

func (s *Set) unlock(v *Volume) error {
	lock := v.lock
	if v.lock = nil; lock == nil {
		return nil
	}
	defer s.writes.End(s.writes.Begin())
	return v.gate.Close(lock)
}

// Unlock may follow a Lock that has failed.
func (s *Set) Unlock() (err error) {
	defer s.takeTurn()()
	for _, v := range s.All {
		if failed := s.unlock(v); v.State().InUse() {
			err = errors.Join(err, failed)
		}
	}
	return err
}
