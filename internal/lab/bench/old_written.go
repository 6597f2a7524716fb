package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"sort"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/load"
)

// watchMetadata adds up how long each file of a data folder gets, but for the bodies, until total is called.
// The kernel's counts can't tell the two apart: see journal/measuring-a-rebuild.md.
func watchMetadata(data string) (total func() (int64, error)) {
	longest := lengths{}
	ctx, cancel := context.WithCancel(context.Background())
	var watcher errgroup.Group
	watcher.Go(func() (err error) {
		for err == nil && load.Sleep(ctx, glance) == nil {
			err = eachFile(data, longest.note)
		}
		return cmp.Or(err, eachFile(data, longest.note))
	})
	return func() (sum int64, err error) {
		cancel()
		err = watcher.Wait()
		for _, n := range longest {
			sum += n
		}
		return sum, err
	}
}

// A fileLife lasts through a rename or a link, which write nothing. But a log that is used again begins another.
type fileLife struct {
	inode uint64
	born  unix.StatxTimestamp
	log   uint64 // its number, if it is a write-ahead log
}

type lengths map[fileLife]int64

func (l lengths) note(path string) error {
	if filepath.Ext(path) == ".seg" {
		return nil
	}
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat)
	if err != nil {
		return err
	}
	life, n := fileLife{inode: stat.Ino, born: stat.Btime}, int64(stat.Size)
	number, isLog := strings.CutSuffix(filepath.Base(path), ".log")
	if isLog {
		life.log, _ = strconv.ParseUint(number, 10, 32) // any other log is a plain file
	}
	switch {
	case life.log != 0:
		n, err = logged(path, uint32(life.log), n)
	case n >= l[life]+pageSize:
		n, err = written(path)
	}
	l[life] = max(l[life], n)
	return err
}

// logged returns how much of a log is its own, to within a block. Pebble writes over old logs, and begins each
// block with a checksum, a length, a type and the log's number.
func logged(path string, number uint32, size int64) (int64, error) {
	const logBlock, numberAt = 32 << 10, 7
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	blocks := sort.Search(int(size/logBlock)+1, func(i int) bool {
		var field [4]byte
		_, err := f.ReadAt(field[:], int64(i)*logBlock+numberAt)
		return err != nil || binary.LittleEndian.Uint32(field[:]) != number
	})
	return min(size, int64(blocks)*logBlock), nil
}
