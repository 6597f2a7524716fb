package disk

import (
	"cmp"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A read that fails says little about the file: a cable or a controller may be back in a moment. These are the pauses before each new attempt.
var (
	briefly  = []time.Duration{0, 0, 10 * time.Millisecond, 100 * time.Millisecond}
	atLength = []time.Duration{0, 0, 10 * time.Millisecond, 100 * time.Millisecond, time.Second, 4 * time.Second}
)

// sectorSize is the least that a disk loses.
const sectorSize = 4096

// Unreadable reports whether the error of a read is that of a bad sector, or of the file system's own checksum.
func Unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}

// insist fills p. It gives read what is left of that, and how much has been done.
func insist(p []byte, pauses []time.Duration, read func(rest []byte, done int) (int, error)) (int, error) {
	n, err := read(p, 0)
	for _, pause := range pauses {
		if !Unreadable(err) {
			break
		}
		time.Sleep(pause)
		var more int
		more, err = read(p[n:], n)
		n += more
	}
	return n, err
}

// Insistent is a file whose reads are repeated for a moment, before they fail as a bad sector's do.
type Insistent struct{ vfs.File }

// OpenInsistent repeats the opening too.
func OpenInsistent(fs vfs.FS, name string) (vfs.File, error) {
	var f vfs.File
	if _, err := insist(nil, briefly, func([]byte, int) (_ int, err error) {
		f, err = fs.Open(name)
		return 0, err
	}); err != nil {
		return nil, err
	}
	return Insistent{f}, nil
}

// Read implements io.Reader.
func (f Insistent) Read(p []byte) (int, error) {
	return insist(p, briefly, func(rest []byte, _ int) (int, error) { return f.File.Read(rest) })
}

// ReadAt implements io.ReaderAt.
func (f Insistent) ReadAt(p []byte, at int64) (int, error) {
	return insist(p, briefly, func(rest []byte, done int) (int, error) { return f.File.ReadAt(rest, at+int64(done)) })
}

// Gleaner reads all that can be read of a file, and gives zeros for its bad sectors. The
// checksums of what lies in the file decide what that costs. It is for one goroutine.
type Gleaner struct {
	file io.ReaderAt
	bad  map[int64]bool // by sector
	err  error
}

// Glean returns a Gleaner.
func Glean(file io.ReaderAt) *Gleaner { return &Gleaner{file: file, bad: map[int64]bool{}} }

// Whole reports whether it has met no bad sector.
func (g *Gleaner) Whole() bool { return len(g.bad) == 0 }

// Err returns the first error that was not the file's fault, such as a lack of memory. What was made of the file is then void.
func (g *Gleaner) Err() error { return g.err }

// ReadAt implements io.ReaderAt.
func (g *Gleaner) ReadAt(p []byte, at int64) (n int, err error) {
	if g.Whole() {
		n, err = g.file.ReadAt(p, at)
	}
	for n < len(p) && (err == nil || Unreadable(err)) {
		from := at + int64(n)
		var more int
		more, err = g.readSector(p[n:min(len(p), n+int(sectorSize-from%sectorSize))], from)
		n += more
	}
	if err != io.EOF {
		g.err = cmp.Or(g.err, err)
	}
	return n, err
}

// readSector waits long only for the first bad sector, as a dying disk has thousands.
func (g *Gleaner) readSector(p []byte, at int64) (int, error) {
	if !g.bad[at/sectorSize] {
		pauses := briefly[:2]
		if g.Whole() {
			pauses = atLength
		}
		n, err := insist(p, pauses, func(rest []byte, done int) (int, error) { return g.file.ReadAt(rest, at+int64(done)) })
		if !Unreadable(err) {
			return n, err
		}
		g.bad[at/sectorSize] = true
	}
	clear(p)
	return len(p), nil
}

// GleanFile returns a file's bytes as a Gleaner reads them, and whether it met no bad sector.
func GleanFile(fs vfs.FS, name string) (data []byte, whole bool, err error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, false, err
	}
	defer f.Close()
	if data, err = io.ReadAll(f); !Unreadable(err) {
		return data, true, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, false, err
	}
	g, data := Glean(f), make([]byte, info.Size())
	_, err = g.ReadAt(data, 0)
	return data, g.Whole(), err
}
