package seed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/iosched"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// arrivingSuffix ends the name of a file until all of it is durable.
const arrivingSuffix = ".arriving"

// A shelf is a seed's files of mail. It is safe for concurrent use.
type shelf struct {
	root     string
	folders  []string
	throttle *segment.Throttle
	disks    map[string]*iosched.Disk // by folder, while mail is copied

	mu      sync.Mutex
	files   map[segment.ID]*file
	arrived []arrival // on disks that seek, and not yet synced
}

// A sync costs a disk that seeks as much as 3 MB, so there many files share one.
const filesPerSync, syncEvery = 128, 4 * time.Second

// An arrival is a file that has been written and checked, and is still open.
type arrival struct {
	id      segment.ID
	path    string
	file    vfs.File
	unsound []body.Placed
}

// A file is one of those.
type file struct {
	path    string
	size    int64
	checked *check // nil until it has been
}

// A check is a line of checkedFile. One that a crash loses costs a read.
type check struct {
	Segment segment.ID `json:"segment"`
	Size    int64      `json:"size"`
	Unsound []int64    `json:"unsound,omitempty"` // the offsets of the records that failed
	// Only names the one checkpoint that it holds for, if the survivor was still writing to the file.
	Only string `json:"only,omitempty"`
}

// A checkpoint is the records that mail is checked against.
type checkpoint struct {
	name      string
	index     body.Index
	unsettled []segment.ID
}

func openShelf(root string, folders []string) (*shelf, error) {
	s := &shelf{root: root, folders: folders, throttle: segment.NewThrottle(len(folders)), files: map[segment.ID]*file{}}
	for _, folder := range folders {
		entries, err := os.ReadDir(folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, e := range entries {
			if id, isSegment := segment.ParseID(e.Name()); isSegment {
				info, err := e.Info()
				if err != nil {
					return nil, err
				}
				s.files[id] = &file{path: filepath.Join(folder, e.Name()), size: info.Size()}
			}
		}
	}
	text, _ := os.ReadFile(filepath.Join(root, checkedFile)) // without it, all is checked again
	for line := range bytes.Lines(text) {
		var c check
		if json.Unmarshal(line, &c) == nil && s.files[c.Segment] != nil && s.files[c.Segment].size == c.Size {
			s.files[c.Segment].checked = &c
		}
	}
	return s, nil
}

// openDisks returns how many of them seek.
func (s *shelf) openDisks() (seeking int) {
	s.disks = map[string]*iosched.Disk{}
	for _, folder := range s.folders {
		s.disks[folder] = iosched.New()
		if s.disks[folder].Open(folder, true); s.disks[folder].Seeks() {
			seeking++
		}
	}
	return seeking
}

func (s *shelf) closeDisks() {
	for _, d := range s.disks {
		d.Close()
	}
}

func (s *shelf) find(id segment.ID) *file {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[id]
}

func (s *shelf) paths() (all []string) {
	for _, f := range s.files {
		all = append(all, f.path)
	}
	return all
}

// totals returns its bytes, and how many of its messages' bodies are damaged.
func (s *shelf) totals() (size, damaged int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		if size += f.size; f.checked != nil {
			damaged += int64(len(f.checked.Unsound))
		}
	}
	return size, damaged
}

// isChecked reports whether all that a checkpoint has in the file has been.
func (f *file) isChecked(against string) bool {
	return f.checked != nil && (f.checked.Only == "" || f.checked.Only == against)
}

// receive stores a file, and checks each record as it goes by.
func (s *shelf) receive(ctx context.Context, c checkpoint, id segment.ID, folder string, content *io.LimitedReader) error {
	path, size, on := filepath.Join(folder, id.String()), content.N, s.disks[folder]
	to, err := vfs.Default.Create(path+arrivingSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	unsound, _, err := body.CheckCopy(ctx, c.index, id, s.throttle.Receive(segment.InTurn(to, on, id), content, size))
	if err != nil {
		return errors.Join(err, to.Close(), os.Remove(path+arrivingSuffix))
	}
	if !on.Seeks() {
		return s.keep(c, arrival{id, path, to, unsound})
	}
	s.mu.Lock()
	s.arrived = append(s.arrived, arrival{id, path, to, unsound})
	due := len(s.arrived) >= filesPerSync
	s.mu.Unlock()
	if !due {
		return nil
	}
	return s.settle(c)
}

// keepSettling does so now and then, and a last time in end. A failure calls hangUp.
func (s *shelf) keepSettling(c checkpoint, hangUp func()) (end func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var settling errgroup.Group
	settling.Go(func() (err error) {
		for err == nil && sleep.For(ctx, syncEvery) {
			if err = s.settle(c); err != nil {
				hangUp()
			}
		}
		return err
	})
	return func() error {
		cancel()
		return cmp.Or(settling.Wait(), s.settle(c))
	}
}

// settle keeps the files that have arrived.
func (s *shelf) settle(c checkpoint) error {
	s.mu.Lock()
	arrived := s.arrived
	s.arrived = nil
	s.mu.Unlock()
	return s.keep(c, arrived...)
}

// keep makes files durable, and only then gives them their names. In that order the first sync does the work of all.
func (s *shelf) keep(c checkpoint, arrived ...arrival) (err error) {
	for _, a := range arrived {
		err = errors.Join(err, a.file.Sync(), a.file.Close())
	}
	for _, a := range arrived {
		var info fs.FileInfo
		if err == nil {
			info, err = os.Stat(a.path + arrivingSuffix)
		}
		if err == nil {
			err = os.Rename(a.path+arrivingSuffix, a.path)
		}
		if err == nil {
			err = s.note(c, a.id, &file{path: a.path, size: info.Size()}, a.unsound)
		}
	}
	return err
}

// recheck reads a file that is here.
func (s *shelf) recheck(ctx context.Context, c checkpoint, id segment.ID) error {
	f := *s.find(id)
	from, err := vfs.Default.Open(f.path)
	if err != nil {
		return err
	}
	unsound, _, err := body.CheckCopy(ctx, c.index, id, segment.Reread(segment.InTurn(from, s.disks[filepath.Dir(f.path)], id), f.size))
	if err != nil {
		return err
	}
	return s.note(c, id, &f, unsound)
}

func (s *shelf) note(c checkpoint, id segment.ID, f *file, unsound []body.Placed) error {
	f.checked = &check{Segment: id, Size: f.size}
	if slices.Contains(c.unsettled, id) {
		f.checked.Only = c.name
	}
	for _, p := range unsound {
		f.checked.Unsound = append(f.checked.Unsound, p.At.Offset)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[id] = f
	lines, err := os.OpenFile(filepath.Join(s.root, checkedFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return cmp.Or(json.NewEncoder(lines).Encode(f.checked), lines.Close())
}

// has reports whether a sound copy lies at a place. Nothing may change the shelf meanwhile.
func (s *shelf) has(at segment.Location) bool {
	f := s.files[at.Segment]
	if f == nil || f.checked == nil || at.Offset+at.Length > f.size {
		return false
	}
	_, unsound := slices.BinarySearch(f.checked.Unsound, at.Offset)
	return !unsound
}

// keepOnly removes the files that a checkpoint has nothing in, and what broken passes have left. No file may be arriving.
func (s *shelf) keepOnly(used map[segment.ID]int64) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, f := range s.files {
		if _, isUsed := used[id]; !isUsed {
			err = errors.Join(err, os.Remove(f.path))
			delete(s.files, id)
		}
	}
	return errors.Join(err, s.sweep())
}

// sweep removes the files that never arrived whole, and makes the others' names durable.
func (s *shelf) sweep() (err error) {
	for _, folder := range s.folders {
		entries, listErr := os.ReadDir(folder)
		if errors.Is(listErr, fs.ErrNotExist) {
			continue
		}
		for _, e := range entries {
			if strings.HasSuffix(e.Name(), arrivingSuffix) {
				err = errors.Join(err, os.Remove(filepath.Join(folder, e.Name())))
			}
		}
		err = errors.Join(err, listErr, disk.SyncDir(vfs.Default, folder))
	}
	return err
}

// checkRest reads those of some files that are here, and have yet to be checked against a checkpoint. Those are few.
func (s *shelf) checkRest(ctx context.Context, c checkpoint, ids []segment.ID) error {
	var reads errgroup.Group
	reads.SetLimit(minConnections)
	for _, id := range ids {
		if f := s.find(id); f != nil && !f.isChecked(c.name) {
			reads.Go(func() error { return s.recheck(ctx, c, id) })
		}
	}
	return reads.Wait()
}
