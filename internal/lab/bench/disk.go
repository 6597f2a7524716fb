package bench

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// eachFile visits the files of a data folder, but not those that a running server has just removed.
func eachFile(dir string, visit func(path string) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = visit(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// dropCache makes the servers read their data from the disk again. Unlike
// drop_caches, it needs no privilege and leaves other programs alone.
func (r *rig) dropCache() (err error) {
	for _, s := range r.servers() {
		err = errors.Join(err, dropCacheOf(s.Data))
	}
	return err
}

func dropCacheOf(dir string) error {
	return eachFile(dir, func(path string) error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		// Only pages that have been written out can be dropped.
		const writeAndWait = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
		return errors.Join(unix.SyncFileRange(int(f.Fd()), 0, 0, writeAndWait), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
	})
}

// addDiskRate measures the disk's rate of synced sequential writes, and
// compares it with the rate at which so many bytes of mail were stored.
func (r *rig) addDiskRate(stored int64, took time.Duration) error {
	const chunk, most = 16 * mebibyte, 2048 * mebibyte
	if r.pair == nil {
		return nil
	}
	f, err := os.CreateTemp(r.Dir, "disk-rate")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	bypassCache(f)
	noise, err := alignedMemory(chunk)
	if err != nil {
		return err
	}
	defer unix.Munmap(noise)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // never fails
	began, written := time.Now(), int64(0)
	for ; written <= min(stored, most); written += chunk {
		if _, err := f.Write(noise); err != nil {
			return err
		}
		if err := unix.Fdatasync(int(f.Fd())); err != nil {
			return err
		}
	}
	disk, mail := float64(written)/time.Since(began).Seconds(), float64(stored)/took.Seconds()
	r.figures.add("stored_mib_s", mail/mebibyte)
	r.figures.add("disk_mib_s", disk/mebibyte)
	r.figures.add("disk_percent", 100*mail/disk)
	return nil
}

// diskUse is what a data folder takes. Metadata is the part in Pebble's tables.
type diskUse struct{ total, metadata int64 }

func measureDisk(dir string) (use diskUse, err error) {
	err = eachFile(dir, func(path string) error {
		var stat unix.Stat_t
		if err := unix.Stat(path, &stat); err != nil {
			return err
		}
		size := stat.Blocks * 512 // see stat(2)
		use.total += size
		if filepath.Ext(path) == ".sst" {
			use.metadata += size
		}
		return nil
	})
	return use, err
}
