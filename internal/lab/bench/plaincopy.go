package bench

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/wire"
)

// A plain copy is the limit for a catch-up: the same stored bytes, from the same files, over the same link and to the
// same disk. It has no TLS, checksums, metadata or live load, and syncs only at its end.
const (
	copyBlock   = 4 * mebibyte
	copyStreams = 4 // each way
	copyRuns    = 3 // the fastest counts: the same copy can take 6 s or 11, and a slow one would flatter the catch-up
	pageSize    = 4096
)

// A block is some of a file.
type block struct {
	path           string
	offset, length int64
}

// A shelf is how much of each of some files is in use.
type shelf map[string]int64

// shelves is empty for servers that aren't ours, or aren't Twinbox.
func (r *rig) shelves() (both [2]shelf, err error) {
	time.Sleep(300 * time.Millisecond) // segments are written behind the ring
	for side, s := range r.servers() {
		both[side], err = shelfOf(filepath.Join(s.Data, "bodies"), ".seg")
		if err != nil {
			break
		}
	}
	return both, err
}

func shelfOf(dir string, extensions ...string) (shelf, error) {
	s := shelf{}
	return s, eachFile(dir, func(path string) (err error) {
		if slices.Contains(extensions, filepath.Ext(path)) {
			s[path], err = written(path)
		}
		return err
	})
}

// written leaves out the room that a server has made ahead in a file, which reads as zeros.
func written(path string) (int64, error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	n, err := f.Seek(0, unix.SEEK_HOLE)
	if errors.Is(err, unix.ENXIO) {
		return 0, nil
	}
	return n &^ (pageSize - 1), err
}

// upTo returns what is left of an earlier shelf. A restart cuts the unused end off a file.
func (s shelf) upTo(earlier shelf) shelf {
	left := shelf{}
	for path, length := range earlier {
		left[path] = min(length, s[path])
	}
	return left
}

// since returns what has been added.
func (s shelf) since(before shelf) (blocks []block) {
	for _, path := range slices.Sorted(maps.Keys(s)) {
		for at := before[path]; at < s[path]; at += copyBlock {
			blocks = append(blocks, block{path, at, min(copyBlock, s[path]-at)})
		}
	}
	return blocks
}

// addPlainCopy times the copying of each side's blocks to the other, and compares a catch-up with that. The servers must be down.
func (r *rig) addPlainCopy(ctx context.Context, found *figures, blocks [2][]block, catchUp time.Duration) error {
	if len(blocks[wire.A])+len(blocks[wire.B]) == 0 {
		return nil
	}
	r.say("timing a plain copy of the same bytes")
	fastest, err := found.addFastest("copy", func() (time.Duration, int64, error) { return r.plainCopy(ctx, blocks) })
	if err == nil {
		found.add("safe_vs_copy", catchUp.Seconds()/fastest.Seconds())
	}
	return err
}

// addFastest repeats a plain copy or read.
func (f *figures) addFastest(name string, once func() (took time.Duration, bytes int64, _ error)) (time.Duration, error) {
	var times [copyRuns]time.Duration
	var bytes int64
	for i := range times {
		var err error
		times[i], bytes, err = once()
		if err != nil {
			return 0, err
		}
	}
	fastest := slices.Min(times[:])
	f.add(name+"_mib", float64(bytes)/mebibyte)
	f.add(name+"_s", fastest.Seconds())
	f.add(name+"_slowest_s", slices.Max(times[:]).Seconds())
	return fastest, nil
}

func (r *rig) plainCopy(ctx context.Context, blocks [2][]block) (took time.Duration, bytes int64, _ error) {
	var ports [2]net.Listener
	for side := range ports {
		port, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return 0, 0, err
		}
		defer port.Close()
		ports[side] = port
	}
	link, err := wire.New(ports[wire.A].Addr().String(), ports[wire.B].Addr().String())
	if err != nil {
		return 0, 0, err
	}
	defer link.Close()
	r.slow(link)
	dir, err := os.MkdirTemp(r.Dir, "plain-copy")
	if err != nil {
		return 0, 0, err
	}
	defer os.RemoveAll(dir)

	began := time.Now()
	all, failed := errgroup.WithContext(ctx)
	defer context.AfterFunc(failed, link.Cut)()
	for _, from := range []wire.Side{wire.A, wire.B} {
		defer context.AfterFunc(failed, func() { ports[from].Close() })() // a stream that is cut early never arrives
		next := queueOf(blocks[from])
		for range copyStreams {
			out, err := net.Dial("tcp", link.Address(from))
			if err != nil {
				return 0, 0, err
			}
			all.Go(func() error { return errors.Join(sendBlocks(next, out), out.Close()) })
			all.Go(func() error { return storeBlocks(ports[from.Other()], dir) })
		}
	}
	if err := all.Wait(); err != nil {
		return 0, 0, err
	}
	return time.Since(began), link.Bytes(), nil
}

func queueOf(blocks []block) <-chan block {
	next := make(chan block, len(blocks))
	for _, b := range blocks {
		next <- b
	}
	close(next)
	return next
}

func sendBlocks(next <-chan block, out io.Writer) error {
	buffer, err := alignedMemory(copyBlock)
	if err != nil {
		return err
	}
	defer unix.Munmap(buffer)
	for b := range next {
		f, err := os.Open(b.path)
		if errors.Is(err, fs.ErrNotExist) { // collected since
			continue
		} else if err != nil {
			return err
		}
		bypassCache(f)
		_, err = f.ReadAt(buffer[:b.length], b.offset)
		if err = errors.Join(err, f.Close()); err == nil {
			_, err = out.Write(buffer[:b.length])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func storeBlocks(port net.Listener, dir string) error {
	in, err := port.Accept()
	if err != nil {
		return err
	}
	defer in.Close()
	buffer, err := alignedMemory(copyBlock)
	if err != nil {
		return err
	}
	defer unix.Munmap(buffer)
	f, err := os.CreateTemp(dir, "")
	if err != nil {
		return err
	}
	defer f.Close()
	for bypassCache(f); ; {
		n, ended := io.ReadFull(in, buffer)
		if _, err := f.Write(buffer[:n]); err != nil {
			return err
		}
		if ended == io.EOF || ended == io.ErrUnexpectedEOF {
			return f.Sync()
		} else if ended != nil {
			return ended
		}
	}
}

// bypassCache is because filling a cold page cache can be ten times slower than the disk. A file
// system that refuses direct I/O is measured through the cache.
func bypassCache(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }

// alignedMemory is for direct I/O. Give it back with unix.Munmap.
func alignedMemory(n int) ([]byte, error) {
	return unix.Mmap(-1, 0, n, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
}
