package node

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// ErrBackingUp means that another backup is running.
var ErrBackingUp = errors.New("another backup of this server is running")

// File is one file of a data folder's copy.
type File struct {
	Name string // with slashes, from the data folder
	Size int64
	// Unique says that no other file, at any time, has the name and size but different bytes.
	Unique bool
	Open   func() (vfs.File, error)
}

// Filling says how much of the pair's mail a disk holds.
type Filling int

// The fillings.
const (
	Filled   Filling = iota // every account, as far as anybody will ever have them
	Unfilled                // it is empty, old or being rebuilt
)

// firstMeeting is how long the sides of a new pair may take to find each other.
const firstMeeting = 5 * time.Second

// Filling returns this disk's. Until a side has met its peer, it can't tell a new pair from one whose machine it replaces, so it waits a little for that.
func (n *Node) Filling(ctx context.Context) Filling {
	ctx, cancel := context.WithTimeout(ctx, firstMeeting)
	defer cancel()
	d := n.store.Disk()
	for d.Pair == 0 && d.Awaits == 0 && sleep.For(ctx, 50*time.Millisecond) {
		d = n.store.Disk()
	}
	if d.Pair != 0 && d.Awaits == 0 && !d.Fill.Unfilled() {
		return Filled
	}
	return Unfilled
}

// Backup calls use with the files of a data folder that is this one as it stands now. Mail flows
// meanwhile, but the space of deleted mail isn't freed.
func (n *Node) Backup(ctx context.Context, use func([]File) error) error {
	if !n.backingUp.TryLock() {
		return ErrBackingUp
	}
	defer n.backingUp.Unlock()
	if err := n.store.Err(); err != nil {
		return err
	}
	// A body is durable before the metadata names it, so bodies that are sealed afterwards lack none.
	n.bodies.Pause()
	defer n.bodies.Resume()
	dir, err := n.store.Checkpoint()
	if err != nil {
		return err
	}
	defer n.fs.RemoveAll(dir) // or else the next backup does
	if err := n.fill(ctx, dir); err != nil {
		return err
	}
	files, err := n.files(dir, "", false)
	for _, name := range n.bodies.Seal() {
		if err != nil {
			break
		}
		var more []File
		more, err = n.files(n.bodies.Path(name), path.Join(n.fs.PathBase(n.store.BodyDir()), name), true)
		if files = append(files, more...); errors.Is(err, fs.ErrNotExist) {
			err = nil // lost just now: the command will say so, and the rest is still worth saving
		}
	}
	if err != nil {
		return err
	}
	return use(files)
}

// Reread has the server find any damage to some bodies.
func (n *Node) Reread(ids []mailbox.ContentID) error {
	for _, id := range ids {
		if _, err := n.bodies.Lacks(id); err != nil {
			return err
		}
	}
	return nil
}

// fill waits for the bodies that a checkpoint uses and this disk lacks, if the peer can send them.
func (n *Node) fill(ctx context.Context, dir string) error {
	checkpoint, err := store.OpenBackup(n.fs, dir)
	if err != nil {
		return err
	}
	ids, err := n.bodies.Unfilled(ctx, checkpoint.DB())
	if err = errors.Join(err, checkpoint.DB().Close()); err != nil {
		return err
	}
	if lacking, err := n.Gather(ctx, ids); err != nil || len(lacking) == len(ids) {
		return err
	}
	if checkpoint, err = store.AmendCheckpoint(n.fs, dir); err != nil {
		return err
	}
	err = n.bodies.Fill(checkpoint.DB(), ids)
	return errors.Join(err, checkpoint.DB().Close())
}

// files lists a file, or all in a folder.
func (n *Node) files(at, name string, unique bool) (files []File, err error) {
	info, err := n.fs.Stat(at)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return []File{{name, info.Size(), unique, func() (vfs.File, error) { return n.fs.Open(at) }}}, nil
	}
	children, err := n.fs.List(at)
	for _, child := range children {
		more, err := n.files(n.fs.PathJoin(at, child), path.Join(name, child), unique)
		if err != nil {
			return nil, err
		}
		files = append(files, more...)
	}
	return files, err
}
