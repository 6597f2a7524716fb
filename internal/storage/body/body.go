// Package body stores message bodies, one copy for each content id.
//
// The bytes are in segments. The index is in the caller's Pebble database, under keys
// that begin with a byte that package meta gives it,
// so that a message and its reference to a body commit together.
//
// Three rules make this safe in a crash:
//   - no crash keeps an index entry without its record, and every entry has a line in its segment's table of contents;
//   - an entry is deleted only while its body has neither a reference nor a pin;
//   - a segment is removed only when no entry names it, and that is durable.
package body

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

var (
	// ErrDamaged means that the copy here can't be trusted. Pin reports the body
	// as absent from then on, so that it is fetched again.
	ErrDamaged = segment.ErrDamaged
	// ErrMissing means that there is no copy here.
	ErrMissing = errors.New("the message has no stored copy")
	// ErrAway means that the copy here may be on a volume that is missing. It is not Absent.
	ErrAway = segment.ErrAway
	// ErrLarge is Load's answer for a record that is not small.
	ErrLarge = errors.New("the message is too large to hold in memory")

	errReadBack = errors.New("the disk did not give back what had just been written")
	errClosed   = fmt.Errorf("the body store is closed: %w", backend.ErrUnavailable)
)

// Index is where the bodies' keys are kept: a store's metadata, or a copy of that.
type Index struct {
	DB *meta.DB
	// Linked is where the caller notes the bodies that it links. It may be nil.
	Linked *Linked
}

// Options says where a store lives. Volumes, Budget and KeepAll may be left out.
type Options struct {
	FS  vfs.FS
	Dir string
	Index
	// Volumes begins with Dir. If it has been surveyed, FS should be its Gated one.
	Volumes *volume.Set
	// Budget bounds the bytes of all segments; 0 leaves that to the disk.
	Budget int64
	// KeepAll forbids collection, even on a full disk, for as long as references may be missing.
	KeepAll func() bool
	// Sync makes all commits to DB so far durable.
	Sync func() error
	// Shared, if set, is the log of DB. Sync then covers the bodies that clients wait for, which have no sync of their own.
	Shared segment.Log
	// Fail is called when a sync fails. The store takes nothing after that.
	Fail func(error)
	Log  *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	Volumes Volumes
	Ration  Ration

	db        *meta.DB
	log       *slog.Logger
	segments  *segment.Dir
	codec     *segment.Codec
	space     *space
	collector *collector
	tiered    bool // some volume is cold
	coldAfter time.Duration
	shards    [256]shard
	pool      *semaphore.Weighted // memory for spools beyond their allowance

	// replacing keeps a new copy's entry from being written while an old one's is changed.
	replacing sync.RWMutex
	filter    *filter
	linked    *Linked

	// open is held for reading during every use of db or segments, as Pebble panics once it is closed.
	open   sync.RWMutex
	closed bool

	stop       context.CancelFunc
	background sync.WaitGroup
	damaged    atomic.Int64
	losses     losses
	summaries  summaryCache
	digester   atomic.Pointer[digester] // nil unless MakeDigests is at work
}

// Open opens or creates a store. Its cost does not depend on the number of bodies.
func Open(o Options) (*Store, error) {
	if o.Volumes == nil {
		o.Volumes = volume.Only(o.FS, o.Dir)
	}
	var folders []segment.Folder
	for _, v := range o.Volumes.All {
		folders = append(folders, segment.Folder{Path: v.Dir, Tier: segment.Tier(v.Cold), Gate: v.Gate(), Detached: !v.State().InUse()})
	}
	segments, err := segment.OpenFolders(o.FS, folders, o.Fail)
	if err != nil {
		return nil, fmt.Errorf("opening the message bodies: %w", err)
	}
	for i, v := range o.Volumes.All {
		segments.Volumes()[i].InPlace = func() error { return o.Volumes.InPlace(v) }
		segments.Volumes()[i].Refused = v.Suspect
	}
	if o.Shared != nil {
		segments.WriteBehind(o.Shared)
	}
	s := &Store{db: o.DB, log: o.Log, segments: segments, codec: segment.NewCodec(), pool: semaphore.NewWeighted(poolMemory)}
	s.Volumes.s = s
	s.tiered, s.coldAfter = len(o.Volumes.Cold) > 0, o.Volumes.OldAt()
	s.linked = cmp.Or(o.Linked, new(Linked))
	if err := s.startFilter(); err != nil {
		segments.Close()
		return nil, fmt.Errorf("opening the index of message bodies: %w", err)
	}
	s.losses.grew = make(chan struct{}, 1)
	s.losses.unchecked.Store(!s.filter.complete.Load()) // as it is for an empty index
	s.space = newSpace(o, segments)
	s.Ration.space = s.space
	s.collector = newCollector(s, o)
	s.Volumes.noteEarlierMishaps()
	strays := &rescuer{store: s}
	strays.rescue() // before anybody misses them
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.background.Go(func() { strays.run(ctx) })
	s.background.Go(func() { s.space.watch(ctx, s.Volumes.review) })
	s.background.Go(func() { s.collector.run(ctx) })
	s.background.Go(func() { s.filter.fillOnceItPays(ctx, s) })
	return s, nil
}

// Close stops the store's use of the database. Calls that come later fail.
func (s *Store) Close() error {
	s.stop()
	s.background.Wait()
	s.open.Lock()
	defer s.open.Unlock()
	s.closed = true
	s.segments.Close()
	return nil
}

// enter keeps the store open until leave. The two must not nest.
func (s *Store) enter() error {
	s.open.RLock()
	if s.closed {
		s.open.RUnlock()
		return errClosed
	}
	return nil
}

func (s *Store) leave() { s.open.RUnlock() }

// Sync makes the entries so far durable.
func (s *Store) Sync() error { return s.collector.sync() }

// Full reports whether new bodies are being refused for want of space.
func (s *Store) Full() bool { return s.space.admit() != nil }

// NearlyFull reports whether they are, or soon will be.
func (s *Store) NearlyFull() bool { return s.space.low() }

// Quiet returns how long ago the disk last finished a write.
func (s *Store) Quiet() time.Duration { return s.segments.Pulse.Quiet() }

// Stalled returns how long the disk has been busy with a write that a client waits for.
func (s *Store) Stalled() time.Duration { return s.segments.Live.Stalled() }

// VolumeStalled is Stalled for any change to a volume, whoever waits for it.
func (s *Store) VolumeStalled() time.Duration {
	longest := s.space.volumes.Stalled()
	for _, v := range s.segments.Volumes() {
		longest = max(longest, v.Stalled())
	}
	return longest
}

// Stats describes a store. The counters start at zero when it opens.
type Stats struct {
	Bytes     int64 // in all segments, garbage included
	Full      bool
	Used      float64 // the share of the disk, or of the budget if that is more; negative if there is no telling
	Reserve   int64   // the bytes that it needs free on the metadata's disk, to take mail
	Reclaimed int64   // bytes of the segments that collection has removed
	Rewritten int64   // bytes that it copied to do so
	Damaged   int64   // copies that a read found damaged
	Volumes   []VolumeStats
	Refill    RefillStats

	Unchecked   bool  // CheckFiles has work to do
	LossVersion int64 // rises whenever the list of losses gets worse
}

// Stats is cheap.
func (s *Store) Stats() Stats {
	return Stats{
		Bytes:     s.segments.Bytes(),
		Full:      s.Full(),
		Used:      s.space.used(),
		Reserve:   s.space.last.Load().reserve,
		Reclaimed: s.collector.reclaimed.Load(),
		Rewritten: s.collector.rewritten.Load(),
		Damaged:   s.damaged.Load(),
		Volumes:   s.space.volumeStats(s.Volumes.onlyCopy.Load()),
		Refill:    s.Volumes.refillStats(),

		Unchecked:   s.losses.unchecked.Load() || !s.Volumes.Complete(), // first, as it ends only after the version has risen
		LossVersion: s.losses.version.Load(),
	}
}
