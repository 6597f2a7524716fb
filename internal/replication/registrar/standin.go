package registrar

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/disk"
)

const (
	// CallName is the stand-in's call that Answer serves.
	CallName = "registrar"
	fileName = "registers"
	// maxRegisters leaves room for the pairs that one key has founded, as after both disks and witnesses were lost.
	maxRegisters = 8
	// maxBytes bounds a petition, and the registers of one key, which no quota counts. The largest register fits.
	maxBytes = 1 << 20
)

// StandIn is the Registrar at the far end of a stand-in's calls.
type StandIn func(ctx context.Context, name string, request []byte) ([]byte, error)

// Ask implements Registrar.
func (call StandIn) Ask(ctx context.Context, p protocol.Petition) (reply protocol.Reply, _ error) {
	answer, err := call(ctx, CallName, codec.Append(nil, &p))
	if err == nil {
		err = codec.Decode(answer, &reply)
	}
	if err != nil {
		return protocol.Reply{}, err
	}
	return reply, nil
}

// Answer serves a petition from a file in a pair's folder. Its calls for one folder must come one at a time.
func Answer(fsys vfs.FS, dir string, request []byte) ([]byte, error) {
	if len(request) > maxBytes {
		return codec.Append(nil, &protocol.Reply{Ruling: protocol.Declined}), nil
	}
	var p protocol.Petition
	if err := codec.Decode(request, &p); err != nil {
		return nil, err
	}
	path := fsys.PathJoin(dir, fileName)
	f, err := read(fsys, path)
	if err != nil {
		return nil, err
	}
	e := entry{pair: p.Pair}
	if i := slices.IndexFunc(f.entries, func(e entry) bool { return e.pair == p.Pair }); i >= 0 {
		e, f.entries = f.entries[i], append(f.entries[:i:i], f.entries[i+1:]...)
	}
	reply, changed := e.Serve(p)
	if changed {
		f.entries = append(f.entries, e)
		for len(f.entries) > maxRegisters || len(f.entries) > 1 && len(codec.Append(nil, &f)) > maxBytes {
			f.entries = f.entries[1:] // its pair finds that it has been forgotten
		}
		err = write(fsys, path, f)
	}
	if err == nil { // also with no change: an earlier call may have failed just here
		err = disk.SyncDir(fsys, dir)
	}
	return codec.Append(nil, &reply), err
}

// file has the registers, the latest last.
type file struct {
	inode   disk.Inode // that it was written to; a copy that is put back has another
	entries []entry
}

func (f *file) Code(c *codec.Coder) {
	codec.Int(c, 1, &f.inode.Number)
	codec.Int(c, 2, &f.inode.Born)
	codec.List(c, 3, &f.entries)
}

type entry struct {
	pair uint64
	protocol.Register
}

func (e *entry) Code(c *codec.Coder) {
	codec.Int(c, 1, &e.pair)
	codec.Nested(c, 2, &e.Register)
}

// read takes a file that is damaged, or is a copy, for none. The pair then finds that it has been forgotten.
func read(fsys vfs.FS, path string) (f file, _ error) {
	from, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return f, err
	}
	defer from.Close()
	data, readErr := io.ReadAll(disk.Insistent{File: from})
	at, statErr := disk.InodeOf(from)
	if err := errors.Join(readErr, statErr); err != nil {
		return f, err
	}
	n := len(data) - sha256.Size
	if n < 0 || [sha256.Size]byte(data[n:]) != sha256.Sum256(data[:n]) || codec.Decode(data[:n], &f) != nil || f.inode != at {
		return file{}, nil
	}
	return f, nil
}

func write(fsys vfs.FS, path string, f file) error {
	to, err := fsys.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if f.inode, err = disk.InodeOf(to); err == nil {
		data := codec.Append(nil, &f)
		sum := sha256.Sum256(data)
		_, err = to.Write(append(data, sum[:]...))
	}
	if err := errors.Join(err, to.Sync(), to.Close()); err != nil {
		return err
	}
	return fsys.Rename(path+".new", path)
}
