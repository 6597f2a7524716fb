package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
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
	// Stamp, unless it is 0, tells the file from all others of its name and size.
	Stamp int64
	// Copy writes the file, and reports whether all that it wrote is sound. Several may run at once.
	Copy func(io.Writer) (sound bool, _ error)
}

// Filling says how much of the pair's mail a disk holds.
type Filling int

// The fillings.
const (
	Filled    Filling = iota // every account, as far as anybody will ever have them
	Unfilled                 // it is empty or old, awaits some accounts or held mail, or its machine is out of service
	Refilling                // every account, but its rebuild may have yet to bring all their bodies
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
	service := n.Disk().Service
	if d.Pair == 0 || d.Awaits != 0 || d.Fill.Unfilled() || service == protocol.StandingBy || service.Former() {
		return Unfilled
	}
	if !d.PeerGone && d.Fill != merge.Resumed && !n.Bins().HeldIsRefilled() {
		return Unfilled
	}
	select {
	case <-n.store.Counted():
		if n.store.Queue().Refilling == 0 {
			return Filled
		}
	case <-ctx.Done():
	}
	return Refilling
}

// A Search is how hard a backup looks for messages whose bodies are not on this disk.
type Search int

// The searches.
const (
	Thorough Search = iota // it goes through the index of bodies
	IfListed               // it does so only if the disk's own lists name any; for when the last backup lacked none
)

// A Copy is a data folder that is this one as it stood at one moment.
type Copy struct {
	Files []File

	node       *Node
	checkpoint *store.Store
	mu         sync.Mutex
	unsound    []body.Placed // with no place, if this disk had no sound copy to begin with
}

// Backup passes use a copy. Mail flows meanwhile, but the space of deleted mail isn't freed.
func (n *Node) Backup(ctx context.Context, search Search, use func(*Copy) error) error {
	if !n.backingUp.TryLock() {
		return ErrBackingUp
	}
	defer n.backingUp.Unlock()
	if err := n.store.Err(); err != nil {
		return err
	}
	replica.AwaitSlips(ctx, n.Replica)
	n.bodies.Pause()
	defer n.bodies.Resume()
	segments := n.bodies.Segments() // so that one which is lost from now on is missed
	if n.bodies.Stats().Unchecked {
		search = Thorough
	}
	dir, err := n.store.Checkpoint()
	if err != nil {
		return n.store.Explain(ctx, err)
	}
	defer n.fs.RemoveAll(dir) // or else the next backup does
	c := &Copy{node: n}
	if err := c.fill(ctx, dir, search); err != nil {
		return n.store.Explain(ctx, err)
	}
	if c.checkpoint, err = store.OpenBackup(n.fs, dir); err != nil {
		return err
	}
	defer c.checkpoint.Close()
	// A body is written before the metadata names it, so segments that are sealed afterwards lack none.
	segments = append(segments, n.bodies.Seal()...)
	if err := cmp.Or(c.addMetadata(ctx, dir, ""), c.addSegments(ctx, segments)); err != nil {
		return err
	}
	return use(c)
}

// fill waits for the bodies that the checkpoint uses and this disk lacks, if the peer can send them.
func (c *Copy) fill(ctx context.Context, dir string, search Search) error {
	n := c.node
	ids, err := n.unfilled(ctx, dir, search)
	if err != nil {
		return err
	}
	for _, id := range ids {
		c.unsound = append(c.unsound, body.Placed{ID: id})
	}
	if lacking, err := n.Gather(ctx, ids); err != nil || len(lacking) == len(ids) {
		return err
	}
	checkpoint, err := store.AmendCheckpoint(n.fs, dir)
	if err != nil {
		return err
	}
	err = n.bodies.Fill(checkpoint.BodyIndex(), ids)
	return errors.Join(err, checkpoint.Close())
}

func (n *Node) unfilled(ctx context.Context, dir string, search Search) ([]mailbox.ContentID, error) {
	checkpoint, err := store.OpenBackup(n.fs, dir)
	if err != nil {
		return nil, err
	}
	defer checkpoint.Close()
	if search == IfListed {
		awaited, err := checkpoint.AwaitsBodies()
		lost, lossErr := body.ListsLosses(checkpoint.BodyIndex())
		if !awaited && !lost {
			return nil, errors.Join(err, lossErr)
		}
	}
	return n.bodies.Unfilled(ctx, checkpoint.BodyIndex())
}

// addMetadata adds a file of the checkpoint, or all in a folder.
func (c *Copy) addMetadata(ctx context.Context, at, name string) error {
	fsys := c.node.fs
	info, err := fsys.Stat(at)
	if err != nil {
		return err
	}
	if info.IsDir() {
		children, err := fsys.List(at)
		for _, child := range children {
			err = cmp.Or(err, c.addMetadata(ctx, fsys.PathJoin(at, child), path.Join(name, child)))
		}
		return err
	}
	f := File{Name: name, Size: info.Size(), Copy: func(to io.Writer) (bool, error) { return true, c.copyMetadata(ctx, at, to) }}
	if store.IsTable(name) {
		f.Stamp = info.ModTime().UnixNano() // which a hard link keeps
	}
	c.Files = append(c.Files, f)
	return nil
}

func (c *Copy) copyMetadata(ctx context.Context, at string, to io.Writer) error {
	if store.IsTable(at) {
		if err := c.node.store.CheckTable(ctx, at); err != nil {
			return err
		}
	}
	from, err := c.node.fs.Open(at)
	if err != nil {
		return err
	}
	defer from.Close()
	_, err = io.Copy(to, disk.Insistent{File: from})
	return err
}

// addSegments adds the files of mail. One with bad sectors is still copied: it outlasts the repair of its messages, and would stop every backup until it was collected.
func (c *Copy) addSegments(ctx context.Context, ids []segment.ID) error {
	bodies, folder := c.node.bodies, c.node.fs.PathBase(c.checkpoint.BodyDir())
	c.Files = append(c.Files, File{Name: path.Join(folder, segment.FormatFile), Unique: true, Copy: func(io.Writer) (bool, error) { return true, nil }})
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		length, err := bodies.Length(id)
		if errors.Is(err, fs.ErrNotExist) { // lost just now: the command will say so, and the rest is still worth saving
			gone, err := body.Within(ctx, c.checkpoint.BodyIndex(), id)
			if err != nil {
				return err
			}
			c.doubt(gone)
			continue
		} else if err != nil {
			return err
		}
		c.Files = append(c.Files, File{Name: path.Join(folder, id.String()), Size: length, Unique: true, Copy: func(to io.Writer) (bool, error) {
			unsound, whole, err := bodies.CopySegment(ctx, c.checkpoint.BodyIndex(), id, length, to)
			c.doubt(unsound)
			return whole && len(unsound) == 0, err
		}})
	}
	return nil
}

func (c *Copy) doubt(unsound []body.Placed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsound = append(c.unsound, unsound...)
}

// Lacking follows the copying. It returns the messages whose bodies this disk lacked, or which were not sound as they were copied.
func (c *Copy) Lacking() (messages []store.User, _ error) {
	counted := map[mailbox.ContentID]bool{}
	for _, unsound := range c.unsound {
		owners, err := c.node.bodies.Deprived(c.checkpoint.BodyIndex(), unsound)
		if err != nil {
			return messages, err
		}
		if len(owners) > 0 && !counted[unsound.ID] {
			messages, counted[unsound.ID] = append(messages, store.Users(owners)...), true
		}
	}
	return messages, c.node.Reread(slices.Collect(maps.Keys(counted)))
}

// Reread has the server find any damage to some bodies, so that it repairs them.
func (n *Node) Reread(ids []mailbox.ContentID) error {
	for _, id := range ids {
		if _, err := n.bodies.Lacks(id); err != nil {
			return err
		}
	}
	return nil
}
