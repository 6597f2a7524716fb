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
	frame, settled uint64
	index          uint32
	at             int // of its header
	sound, mended  bool
	ended          bool // its parity shows that the write has reached every sector
}

// scan returns the pieces that have a sound header.
func scan(data []byte, salt uint64) (all []found) {
	mark, size := order.AppendUint64(nil, salt), len(data)
	for {
		at := bytes.Index(data, mark)
		if at < 0 || len(data)-at < headerSize {
			return all
		}
		header, rest := data[at:][:headerSize], data[at+headerSize:]
		if order.Uint32(header[headerSumAt:]) != checksum(header[:headerSumAt]) {
			data = data[at+1:]
			continue
		}
		f := found{frame: order.Uint64(header[frameAt:]), settled: order.Uint64(header[settledAt:]), index: order.Uint32(header[kindAt:]) >> 8, at: size - len(data) + at}
		f.Piece = Piece{Kind: Kind(header[kindAt]), File: order.Uint64(header[fileAt:]), Offset: int64(order.Uint64(header[offsetAt:])), seam: order.Uint32(header[seamAt:])}
		length := int(order.Uint32(header[lengthAt:]))
		if f.sound = length <= len(rest) && checksum(rest[:length]) == order.Uint32(header[sumAt:]); f.sound {
			f.Data, rest = rest[:length], rest[length:] // otherwise a later frame may begin within
		}
		all, data = append(all, f), rest
	}
}

// gather returns the pieces that are not known to be settled, in order, with those that parity gives back.
func gather(data []byte, salt uint64) (all []found, settled uint64) {
	all = scan(data, salt)
	for _, f := range all {
		settled = max(settled, f.settled)
	}
	all = slices.DeleteFunc(all, func(f found) bool { return f.frame <= settled })
	for i, parity := range all {
		if parity.Kind != ofParity {
			continue
		}
		var mended []byte
		mended, all[i].ended = mend(data[:parity.at], parity.Piece)
		for _, f := range scan(mended, salt) {
			if f.mended = true; f.frame == parity.frame {
				all = append(all, f)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b found) int { return cmp.Or(cmp.Compare(a.frame, b.frame), cmp.Compare(a.index, b.index)) })
	return all, settled
}

// soundOf returns one of each of a frame's sound pieces, but for its parity. marred says that some part of it is bad on the disk.
func soundOf(frame []found) (sound []found, marred bool) {
	hasParity := false
	for _, f := range frame {
		marred = marred || f.mended
		if f.Kind == ofParity {
			hasParity = f.sound
		} else if f.sound && (len(sound) == 0 || sound[len(sound)-1].index != f.index) {
			sound = append(sound, f)
		}
	}
	return sound, marred || !hasParity
}

// parse takes a last frame for damaged, and not for torn, if it has its commits and a bad sector or its parity accounts for the rest.
func parse(data []byte, salt uint64, readable bool) (c Contents) {
	all, previous := gather(data, salt)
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
		frame, marred := soundOf(all[:n])
		ended := !readable || slices.ContainsFunc(all[:n], func(f found) bool { return f.ended })
		all, adrift = all[n:], adrift || number != previous+1
		hasLog := len(frame) > 0 && frame[len(frame)-1].Kind == OfLog
		whole := hasLog && int(frame[len(frame)-1].index) == len(frame)-1
		c.Torn = !whole && len(all) == 0 && (!ended || !hasLog)
		for _, f := range frame {
			f.adrift = adrift && f.Kind == OfLog
			if len(f.Data) > 0 && (f.Kind != OfLog || !c.Torn) {
				c.Pieces = append(c.Pieces, f.Piece)
			}
		}
		c.Damaged = c.Damaged || adrift || !whole && !c.Torn || whole && marred && (ended || len(all) > 0)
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
