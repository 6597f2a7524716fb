package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/seeding"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
)

const (
	// seedCheckpoints, in the data folder, has one for each seed that is copying the records.
	seedCheckpoints = "checkpoints-for-seeds"
	// A seed that has died without a word keeps its checkpoint and connections for some minutes, so there is room for its successors.
	maxSeeds, maxSeedConnections = 4, 256
)

// seeder implements seeding.Survivor. It takes no lock that a backup needs, and doesn't pause collection.
type seeder struct {
	node               *Node
	data               string
	log                *slog.Logger
	seeds, connections *semaphore.Weighted
	told               rate.Sometimes
}

// serveSeeds lets a new machine copy this side, through the port of the link.
func serveSeeds(n *Node, o Options) {
	s := &seeder{node: n, data: o.Data, log: o.Log, told: rate.Sometimes{Interval: 10 * time.Minute},
		seeds: semaphore.NewWeighted(maxSeeds), connections: semaphore.NewWeighted(maxSeedConnections)}
	_ = n.fs.RemoveAll(n.fs.PathJoin(o.Data, seedCheckpoints)) // what a crash has left; or else the next start does
	n.peer.OnSeed(func(ctx context.Context, p *peer.Pipe) {
		if !s.connections.TryAcquire(1) {
			return
		}
		defer s.connections.Release(1)
		if err := seeding.Serve(ctx, p, s); err != nil {
			s.log.Debug("a seed's connection has ended", "error", err)
		}
	})
}

// keepUnused pauses collection on a disk that was a seed. Until the rebuild has linked them, all its bodies look unused.
func keepUnused(bodies *body.Store, meta *store.Store, until <-chan struct{}) {
	if until == nil {
		return
	}
	bodies.Pause()
	go func() {
		select {
		case <-until:
			bodies.Resume()
		case <-meta.Stopped():
		}
	}()
}

var (
	errNothingToSeed = errors.New("its own data folder is empty, old or being rebuilt, or its machine is out of service")
	errManySeeds     = errors.New("too many seeds are copying its records")
)

func (s *seeder) Checkpoint(ctx context.Context, use func(*seeding.Listing) error) error {
	n := s.node
	if !s.seeds.TryAcquire(1) {
		return errManySeeds
	}
	defer s.seeds.Release(1)
	// With no link a rebuild may never get its last bodies, and a seed is then the way to a second disk.
	if filling := n.Filling(ctx); filling == Unfilled || filling == Refilling && n.Status().Linked {
		return errNothingToSeed
	}
	s.told.Do(func() { s.log.Info("a new machine is taking a seed of this side") })
	d, settled := n.store.Disk(), body.Settled(n.bodies)
	l := &seeding.Listing{Source: seeding.Source{Pair: d.Pair, Birth: d.Birth}, Folder: rand.Text()}
	name := n.fs.PathJoin(seedCheckpoints, l.Folder)
	defer n.fs.RemoveAll(n.fs.PathJoin(s.data, name)) // or else the next start does
	dir, err := store.CheckpointAs(n.store, name)
	if l.Epochs = n.store.Disk().Epochs; err == nil {
		err = n.store.Sync() // or a power cut could pass for a rollback
	}
	if err != nil {
		return n.store.Explain(ctx, err)
	}
	// A body is written before the metadata names it, so segments that are sealed afterwards lack none.
	for _, id := range n.bodies.Seal() {
		if !settled[id] {
			l.Unsettled = append(l.Unsettled, id)
		}
	}
	c := &Copy{node: n}
	if err := c.addMetadata(ctx, dir, ""); err != nil {
		return err
	}
	for _, f := range c.Files {
		l.Files = append(l.Files, seeding.File{Name: f.Name, Size: f.Size, Stamp: f.Stamp})
	}
	l.MailBytes, l.Seeking = n.bodies.Stats().Bytes, body.Seeking(n.bodies)
	return use(l)
}

func (s *seeder) OpenFile(name string) (vfs.File, int64, error) {
	if !filepath.IsLocal(name) {
		return nil, 0, fmt.Errorf("%q is no file of a checkpoint", name)
	}
	file, err := s.node.fs.Open(s.node.fs.PathJoin(s.data, seedCheckpoints, name))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (s *seeder) OpenSegment(id segment.ID) (vfs.File, int64, error) {
	return body.OpenSegment(s.node.bodies, id)
}

func (s *seeder) Age(id segment.ID) time.Duration { return s.node.bodies.Volumes.Age(id) }

func (s *seeder) Throttle() *segment.Throttle { return s.node.bodies.Throttle() }
