package ring

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// Contents is what a ring has that its files may lack.
type Contents struct {
	// Pieces are sound, and in the order in which they were added.
	Pieces []Piece
	// Torn says that the last frame is not whole, so that its piece of the log has been left out.
	// Damaged says that a frame which had ended is not.
	Torn, Damaged bool
	// Unfinished says that the disk can't read a part that may have had the last commits.
	Unfinished bool
	// Suspects is the segments that it speaks of, if a body of theirs may have been lost.
	Suspects []uint64
}

// Read reads a ring, past any damage. It changes nothing.
func Read(fsys vfs.FS, dir, name string) (Contents, error) {
	data, readable, err := disk.GleanFile(fsys, fsys.PathJoin(dir, name))
	_, salt, _ := parseName(name)
	c := parse(data, salt, readable)
	c.Unfinished = err == nil && !readable && !c.Damaged
	return c, err
}

type found struct {
	Piece
	frame uint64
	index uint32
	sound bool
}

// scan returns the pieces that have a sound header, and are not known to be settled.
func scan(data []byte, salt uint64) (all []found, settled uint64) {
	mark := order.AppendUint64(nil, salt)
	for {
		at := bytes.Index(data, mark)
		if at < 0 || len(data)-at < headerSize {
			break
		}
		header, rest := data[at:][:headerSize], data[at+headerSize:]
		if order.Uint32(header[headerSumAt:]) != checksum(header[:headerSumAt]) {
			data = data[at+1:]
			continue
		}
		f := found{frame: order.Uint64(header[frameAt:]), index: order.Uint32(header[kindAt:]) >> 8}
		f.Piece = Piece{Kind: Kind(header[kindAt]), File: order.Uint64(header[fileAt:]), Offset: int64(order.Uint64(header[offsetAt:])), seam: order.Uint32(header[seamAt:])}
		length := int(order.Uint32(header[lengthAt:]))
		if f.sound = length <= len(rest) && checksum(rest[:length]) == order.Uint32(header[sumAt:]); f.sound {
			f.Data, rest = rest[:length], rest[length:] // otherwise a later frame may begin within
		}
		all, settled, data = append(all, f), max(settled, order.Uint64(header[settledAt:])), rest
	}
	all = slices.DeleteFunc(all, func(f found) bool { return f.frame <= settled })
	slices.SortFunc(all, func(a, b found) int { return cmp.Or(cmp.Compare(a.frame, b.frame), cmp.Compare(a.index, b.index)) })
	return all, settled
}

// parse takes a last frame for damaged, and not for torn, if it has its commits and the disk has a bad sector to show for the rest.
func parse(data []byte, salt uint64, readable bool) (c Contents) {
	all, previous := scan(data, salt)
	adrift := false
	for _, f := range all {
		if f.Kind == OfSegment && !slices.Contains(c.Suspects, f.File) {
			c.Suspects = append(c.Suspects, f.File)
		}
	}
	for len(all) > 0 {
		number, n := all[0].frame, 1
		for n < len(all) && all[n].frame == number {
			n++
		}
		frame := slices.DeleteFunc(all[:n:n], func(f found) bool { return !f.sound })
		all, adrift = all[n:], adrift || number != previous+1
		hasLog := len(frame) > 0 && frame[len(frame)-1].Kind == OfLog
		whole := hasLog && int(frame[len(frame)-1].index) == len(frame)-1
		c.Torn = !whole && len(all) == 0 && (readable || !hasLog)
		for _, f := range frame {
			f.adrift = adrift && f.Kind == OfLog
			if len(f.Data) > 0 && (f.Kind != OfLog || !c.Torn) {
				c.Pieces = append(c.Pieces, f.Piece)
			}
		}
		c.Damaged = c.Damaged || adrift || !whole && !c.Torn
		previous, adrift = number, adrift || !hasLog
	}
	if !c.Damaged {
		c.Suspects = nil
	}
	c.Damaged = c.Damaged && !c.Torn // a torn frame may have overwritten some that only it says are settled
	return c
}

// ByFile returns the pieces of one kind, by their files.
func ByFile(pieces []Piece, kind Kind) map[uint64][]Piece {
	files := map[uint64][]Piece{}
	for _, p := range pieces {
		if p.Kind == kind {
			files[p.File] = append(files[p.File], p)
		}
	}
	return files
}

// PutBack writes one file's pieces to it, and makes them durable. It returns those whose seams don't fit.
//
// It writes even what seems to be there: if the last run ended with a failed sync, another would succeed without doing anything.
func PutBack(fsys vfs.FS, name string, pieces []Piece) (misfits []Piece, err error) {
	if _, err := fsys.Stat(name); err != nil { // or it would be made
		return nil, err
	}
	file, err := fsys.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, p := range pieces {
		fits, err := p.fits(file)
		if err != nil {
			return nil, err
		} else if !fits {
			misfits = append(misfits, p)
			continue
		}
		// A file system that copies on write needs room even for that, and a full disk must not keep the server down.
		if _, err := file.WriteAt(p.Data, p.Offset); err != nil && !(disk.NoSpace(err) && p.isIn(file)) {
			return nil, err
		}
	}
	return misfits, errors.Join(file.SyncData(), disk.SyncDir(fsys, fsys.PathDir(name)))
}

func (p Piece) fits(file vfs.File) (bool, error) {
	var last [seamSize]byte
	before := last[seamSize-min(max(p.Offset, 0), seamSize):]
	if p.adrift || len(before) == 0 {
		return true, nil
	}
	n, err := disk.Insistent{File: file}.ReadAt(before, p.Offset-int64(len(before)))
	if err == io.EOF || disk.Unreadable(err) {
		err = nil
	}
	return n == len(before) && checksum(last[:]) == p.seam, err
}

func (p Piece) isIn(file vfs.File) bool {
	there := make([]byte, len(p.Data))
	n, _ := file.ReadAt(there, p.Offset)
	return bytes.Equal(there[:n], p.Data)
}
