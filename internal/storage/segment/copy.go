package segment

import (
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// FormatFile is the empty file that a copy of the folder needs beside its segments.
const FormatFile = formatFile

// copyPiece is one read or write of a copy. With its padding it fits a pooled 4 MiB.
const copyPiece = 4<<20 - pageSize

// Length returns how much of a sealed segment's file a copy needs: not the room that was made ahead, which the next start cuts off.
func (d *Dir) Length(id ID) (int64, error) {
	info, err := d.fs.Stat(d.name(id))
	if err != nil {
		return 0, err
	}
	s := d.find(id)
	if s != nil && info.Size() > disk.RoundUp(s.size.Load()) {
		return s.size.Load(), nil
	}
	return info.Size(), nil
}

// A Copier passes a segment to a writer, with zeros for any bad sectors, and shows its caller the very bytes that went by.
// It reads the disk once, and past the page cache.
type Copier struct {
	file   vfs.File
	from   *disk.Gleaner
	to     io.Writer
	length int64
	err    error

	piece    int64        // the size of one
	memory   *hugeBuffers // may be nil
	done     int64        // how many pieces have gone by
	pieces   [2][]byte    // the last two, by their numbers' parity
	releases [2]func()
}

// Copy begins to copy the first bytes of a segment. The caller must call Finish.
func (d *Dir) Copy(id ID, length int64, to io.Writer) (*Copier, error) {
	file, err := d.fs.Open(d.name(id))
	if err != nil {
		return nil, err
	}
	copier := Reread(InTurn(file, d.VolumeOf(id).Disk, id), length)
	copier.to = to
	return copier, nil
}

func (c *Copier) next() {
	at, slot := c.done*c.piece, c.done%2
	size := min(c.piece, c.length-at)
	if c.releases[slot] != nil {
		c.releases[slot]()
	}
	c.pieces[slot], c.releases[slot] = c.memory.get(size)
	n, err := c.from.ReadAt(c.pieces[slot], at) // the file may end within the last page
	if int64(n) < size {
		c.err = cmp.Or(err, io.ErrUnexpectedEOF)
		return
	}
	c.pieces[slot], c.done = c.pieces[slot][:size], c.done+1
	_, c.err = c.to.Write(c.pieces[slot])
}

// ReadAt copies as far as it has to. It can go back by a block, but not by megabytes.
func (c *Copier) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) && c.err == nil {
		at := offset + int64(n)
		piece := at / c.piece
		switch {
		case at >= c.length:
			return n, io.EOF
		case piece >= c.done:
			c.next()
		case piece < c.done-2:
			return n, errors.New("the copy has gone past that place")
		default:
			n += copy(p[n:], c.pieces[piece%2][at%c.piece:])
		}
	}
	return n, c.err
}

// Finish copies the rest, and reports whether it met no bad sector.
func (c *Copier) Finish() (whole bool, _ error) {
	for c.err == nil && c.done*c.piece < c.length {
		c.next()
	}
	for _, release := range c.releases {
		if release != nil {
			release()
		}
	}
	return c.from.Whole(), errors.Join(c.err, c.file.Close())
}
