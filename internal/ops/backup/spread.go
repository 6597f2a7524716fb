package backup

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// A spread deals a backup's files out to a server's volumes, whatever layout it was taken from. Each gathers its share in a partial folder.
type spread struct {
	volumes *volume.Set
	mu      sync.Mutex
	takers  []*taker
}

type taker struct {
	partial     string
	free, given float64
}

func partialOf(dir string) string { return filepath.Join(dir, partialDir) }

// claimVolumes follows claim. A volume may have this server's own mail, if only the metadata was lost.
func claimVolumes(volumes *volume.Set) (*spread, error) {
	s := &spread{volumes: volumes}
	volumes.ReplaceMetadata()
	volumes.NeedAll()
	if err := volumes.Err(); err != nil {
		return nil, err
	}
	if err := volumes.Lock(); err != nil {
		return nil, err
	}
	if err := s.clear(); err != nil {
		return nil, err
	}
	for _, v := range volumes.InUse() {
		usage, err := vfs.Default.GetDiskUsage(v.Path)
		if err != nil {
			return nil, err
		}
		if v.State() == volume.Active {
			s.takers = append(s.takers, &taker{partial: partialOf(v.Path), free: float64(usage.AvailBytes + 1)})
		}
	}
	return s, s.giveAway()
}

// clear removes what a restore that has failed has written. None resumes, and it could keep a volume full.
func (s *spread) clear() (err error) {
	for _, v := range s.volumes.InUse() {
		err = errors.Join(err, os.RemoveAll(partialOf(v.Path)))
	}
	return err
}

func isSegment(name string) bool {
	return path.Dir(name) == volume.Folder && segment.IsFile(path.Base(name))
}

// holder returns the volume that has a file of this name already, or "".
func (s *spread) holder(name string) string {
	for _, v := range s.volumes.InUse() {
		_, err := os.Stat(filepath.Join(v.Path, name))
		if err == nil && isSegment(name) {
			return v.Path
		}
	}
	return ""
}

// lacking returns a backup without the files that the volumes have whole. A name says too little: they may be damaged, or older copies.
func (s *spread) lacking(b *Backup) *Backup {
	whole := map[string]bool{}
	var reads errgroup.Group
	reads.SetLimit(filesAtOnce)
	for name, want := range b.Files {
		reads.Go(func() error {
			has := s.has(name, want)
			s.mu.Lock()
			defer s.mu.Unlock()
			whole[name] = has
			return nil
		})
	}
	_ = reads.Wait() // none fails
	return b.without(func(name string, _ file) bool { return whole[name] })
}

func (s *spread) has(name string, want file) bool {
	holder := s.holder(name)
	if holder == "" {
		return false
	}
	content, err := os.Open(filepath.Join(holder, name))
	if err != nil {
		return false
	}
	defer content.Close()
	got, err := pass(io.Discard, content)
	return err == nil && got.sameBytes(want)
}

// folderFor fills the volumes in proportion to their free space.
func (s *spread) folderFor(name string, size int64) string {
	if !isSegment(name) {
		return partialOf(s.volumes.Data)
	}
	if holder := s.holder(name); holder != "" { // to take the place of its file
		return partialOf(holder)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	share := func(t *taker) float64 { return (t.given + float64(size)) / t.free }
	t := slices.MinFunc(s.takers, func(a, b *taker) int { return cmp.Compare(share(a), share(b)) })
	t.given += float64(size)
	return t.partial
}

// finish labels the volumes, and puts their shares in place. The data folder's is left to the caller.
func (s *spread) finish() error {
	if err := s.volumes.Stamp(s.volumes.Pair); err != nil {
		return err
	}
	for _, v := range s.volumes.InUse()[1:] {
		share := filepath.Join(partialOf(v.Path), volume.Folder)
		if err := os.MkdirAll(share, 0o700); err != nil {
			return err
		}
		files, err := os.ReadDir(share)
		for _, f := range files {
			err = cmp.Or(err, os.Rename(filepath.Join(share, f.Name()), filepath.Join(v.Dir, f.Name())))
		}
		if err := cmp.Or(err, disk.SyncDir(vfs.Default, v.Dir), os.RemoveAll(partialOf(v.Path))); err != nil {
			return err
		}
	}
	return s.giveAway()
}

func (s *spread) giveAway() (err error) {
	for _, path := range s.volumes.Made() {
		err = errors.Join(err, giveAway(path, s.volumes.Data))
	}
	return err
}
