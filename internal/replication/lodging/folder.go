package lodging

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/replication/standin"
)

// Folder is a standin.Folder that is opened at its first use, and at each until that succeeds.
// So a large one doesn't delay a start, and a broken one doesn't prevent it.
type Folder struct {
	open   func() (*standin.Folder, error)
	opened chan *standin.Folder // holds it, or nil, while nobody is opening it
}

// OpenFolder doesn't touch the disk. neighbour is for standin.Folder.ShareDisk, and may be nil.
func OpenFolder(fsys vfs.FS, dir string, budget int64, neighbour func() int64) *Folder {
	open := func() (*standin.Folder, error) {
		folder, err := standin.OpenFolder(fsys, dir, budget)
		if err == nil {
			folder.ShareDisk(neighbour)
		}
		return folder, err
	}
	f := &Folder{open, make(chan *standin.Folder, 1)}
	f.opened <- nil
	return f
}

func (f *Folder) get(ctx context.Context) (folder *standin.Folder, err error) {
	select {
	case folder = <-f.opened:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if folder == nil {
		if folder, err = f.open(); err != nil {
			folder = nil
		}
	}
	f.opened <- folder
	return folder, err
}

// Begin implements standin.Keeper.
func (f *Folder) Begin(ctx context.Context, b standin.Batch) (wait func() error) {
	folder, err := f.get(ctx)
	if err != nil {
		return func() error { return err }
	}
	return folder.Begin(ctx, b)
}

// List implements standin.Keeper.
func (f *Folder) List(ctx context.Context) ([]standin.Info, error) {
	folder, err := f.get(ctx)
	if err != nil {
		return nil, err
	}
	return folder.List(ctx)
}

// Read implements standin.Keeper.
func (f *Folder) Read(ctx context.Context, stream string, from uint64, visit func(uint64, []byte) error) error {
	folder, err := f.get(ctx)
	if err != nil {
		return err
	}
	return folder.Read(ctx, stream, from, visit)
}

// Drop implements standin.Keeper.
func (f *Folder) Drop(ctx context.Context, stream string, length uint64) error {
	folder, err := f.get(ctx)
	if err != nil {
		return err
	}
	return folder.Drop(ctx, stream, length)
}

// Room is for standin.RoomOf.
func (f *Folder) Room(ctx context.Context) (int64, error) {
	folder, err := f.get(ctx)
	if err != nil {
		return 0, err
	}
	return folder.Room(ctx)
}

// Close comes after its last use.
func (f *Folder) Close() {
	folder := <-f.opened
	if folder != nil {
		_ = folder.Close() // all that it has confirmed is synced
	}
	f.opened <- folder
}

// noFolder is what a side without one shows its peer.
type noFolder struct{}

func (noFolder) Begin(context.Context, standin.Batch) func() error {
	return func() error { return standin.ErrFull }
}

func (noFolder) List(context.Context) ([]standin.Info, error) { return nil, nil }

func (noFolder) Read(context.Context, string, uint64, func(uint64, []byte) error) error {
	return standin.ErrNoStream
}

func (noFolder) Drop(context.Context, string, uint64) error { return standin.ErrNoStream }
