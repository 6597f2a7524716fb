package segment

import (
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// Pour copies all of a reader, and shows seen what goes by. Where an end is a file, which must be at its start, that goes past the page cache.
func Pour(to io.Writer, from io.Reader, seen func([]byte)) error {
	aligned, buffer := disk.Pages(copyPiece)
	defer bufferpool.Put(buffer)
	source, directIn := from.(vfs.File)
	target, directOut := to.(vfs.File)
	directIn, directOut = directIn && disk.BypassCache(source), directOut && disk.BypassCache(target)
	read := fill
	if directIn {
		read = readPages
	}
	var size int64
	for more := true; more; {
		piece, err := read(aligned, from)
		if more = err == nil; !more && err != io.EOF {
			return err
		}
		seen(piece)
		size += int64(len(piece))
		if directOut {
			padded := disk.RoundUp(int64(len(piece)))
			clear(aligned[len(piece):padded])
			piece = aligned[:padded]
		}
		if _, err := to.Write(piece); err != nil {
			return err
		}
	}
	if directOut {
		return syscall.Ftruncate(int(target.Fd()), size)
	}
	return nil
}

// readPages makes no read after the file's last, partial page, as that would not be aligned.
func readPages(aligned []byte, from io.Reader) ([]byte, error) {
	n, err := from.Read(aligned)
	if err == nil && n%pageSize != 0 {
		err = io.EOF
	}
	return aligned[:n], err
}
