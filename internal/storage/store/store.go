// Package store keeps a server's metadata on disk, in Pebble. It has the one commit
// path, and the watermark that says which commits are durable.
//
// Pebble makes a write readable before it is durable. So a commit returns a Ticket,
// and nothing that depends on it may leave the server until the ticket is durable.
package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// The first byte of a key. Package body has 'b'.
const (
	accountKey  = 'a' // account, 0, the ledger's key
	heardKey    = 'h' // -> ledger.Position: the peer's, which may be ahead of progress
	queueKey    = 'q' // account -> Backlog: the dirty accounts
	reminderKey = 'r' // age, account, 0, the ledger's key
	unsentKey   = 'u' // age, segment, offset, account -> Unsent
	diskKey     = 'y' // -> protocol.Disk
	progressKey = 'z' // -> progress: the parts of Disk that change with every sync
)

const memTableSize = 32 << 20

const metaDir = "meta"

// ErrClosed is the error of a store that is shutting down.
var ErrClosed = errors.New("the server is shutting down")

// Options says where a store lives.
type Options struct {
	FS           vfs.FS
	Dir, Witness string
	Testimony    protocol.Testimony // of a second witness, if there is one
	Side         mailbox.Side
	Log          *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	opts    Options
	lock    io.Closer
	fs      *disk.PebbleFS
	db      *pebble.DB
	witness *witness
	opened  time.Time
	bornAge ledger.Age

	syncer
	queue   queueTotals
	heard   heard
	flushes flushes

	failOnce sync.Once
	err      atomic.Pointer[error]
	stopped  chan struct{} // closed once err is set
	workers  sync.WaitGroup
}

// Open opens or creates a data folder, and starts an epoch in it.
// If it refuses the folder, it has changed nothing there.
func Open(o Options) (s *Store, err error) {
	s = &Store{opts: o, opened: time.Now(), stopped: make(chan struct{})}
	defer func(s *Store) {
		if err != nil {
			_ = s.release()
		}
	}(s)
	if err := makeDir(o.FS, o.Dir); err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	if s.lock, err = o.FS.Lock(o.FS.PathJoin(o.Dir, "lock")); err != nil {
		return nil, fmt.Errorf("data folder %s is in use by another process, or can't be locked: stop that one, or give this server its own folder (%w)", o.Dir, err)
	}
	seen, err := readWitness(o.FS, o.Witness)
	if err != nil {
		return nil, err
	}
	if err := s.checkLabel(seen); err != nil {
		return nil, err
	}
	meta := o.FS.PathJoin(o.Dir, metaDir)
	s.fs = disk.ForPebble(disk.Options{FS: o.FS, Dir: meta, Ballast: body.Ballast(o.FS, s.BodyDir()), MemTableSize: memTableSize, Log: o.Log})
	if err := s.fs.MakeRoom(); err != nil {
		return nil, fmt.Errorf("the disk of %s is full, and %w", o.Dir, err)
	}
	if s.db, err = pebble.Open(meta, s.pebbleOptions()); err != nil {
		return nil, fmt.Errorf("opening the metadata in %s: %w; if the disk is damaged, empty the folder and the peer will refill it", o.Dir, err)
	}
	if err := s.start(seen); err != nil {
		return nil, err
	}
	return s, nil
}

// cacheSize counts the memtables too. Pebble gives its cache four locks for each CPU,
// but only four in all unless each then has 4 MiB, and on a large machine those are fought over.
func cacheSize() int64 { return min(max(320, 16*int64(runtime.GOMAXPROCS(0))), 1024) << 20 }

func (s *Store) pebbleOptions() *pebble.Options {
	o := &pebble.Options{
		FS:                          s.fs,
		Logger:                      pebbleLog{s},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   cacheSize(),
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       100, // a stall would hold up live mail
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
	}
	o.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		if !disk.NoSpace(err) { // a compaction, which will try again and again
			o.Logger.Errorf("background error: %s", err)
		}
	}}
	s.flushes.listen(o.EventListener)
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // every new message is a lookup that finds nothing
	o.Levels[0].BlockSize = 8 << 10
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return o
}

// start opens the epoch. Whether the disk is old is durable before the witness is overwritten.
func (s *Store) start(seen *protocol.Witness) (err error) {
	s.disk = protocol.Disk{Side: s.opts.Side}
	var p progress
	if found, err := s.read([]byte{diskKey}, &s.disk); err != nil {
		return err
	} else if found {
		if _, err := s.read([]byte{progressKey}, &p); err != nil {
			return err
		}
		s.disk.Position().Seq, s.disk.PeerSeq, s.bornAge = p.seq, p.peerSeq, p.age
		if err := s.readHeard(); err != nil {
			return err
		}
	}
	if s.disk.Start(rand.Uint64()|1, seen) != nil {
		return s.otherPair()
	}
	restored, err := s.isBackup()
	if err != nil {
		return err
	} else if restored {
		s.disk.FindOld()
	}
	s.disk.Hear(s.opts.Testimony)
	if s.witness, err = openWitness(s.opts.FS, s.opts.Witness, seen); err != nil {
		return err
	}
	s.fs.Restock()
	queue, err := s.db.NewIter(prefixBounds(queueKey)) // now, so that it misses later commits
	if err != nil {
		return err
	}
	s.queue.counted = make(chan struct{})
	s.workers.Go(func() { s.countQueue(queue) })
	s.workers.Go(s.keepLogShort)
	s.startSyncer()
	if _, err = s.Update(func(*protocol.Disk) error { return nil }); err == nil && restored {
		err = s.unmark()
	}
	return err
}

func (s *Store) read(key []byte, r codec.Record) (found bool, err error) {
	value, found, err := disk.Get(s.db, key, disk.Likely)
	if !found {
		return false, err
	}
	return true, codec.Decode(value, r)
}

// BodyDir is where package body keeps its files.
func (s *Store) BodyDir() string { return s.opts.FS.PathJoin(s.opts.Dir, "bodies") }

// DB is for package body, which keeps its index here.
func (s *Store) DB() *pebble.DB { return s.db }

// Age returns how long this data folder has been served in all.
func (s *Store) Age() ledger.Age { return s.bornAge + ledger.Age(time.Since(s.opened)/time.Second) }

// Fail stops the store for good: after a failed write, nobody knows what is on disk.
func (s *Store) Fail(err error) {
	s.failOnce.Do(func() {
		s.err.Store(&err)
		close(s.stopped)
	})
}

// Stopped is closed when the store has failed or is closed. Err then says which.
func (s *Store) Stopped() <-chan struct{} { return s.stopped }

// Err returns nil while the store works.
func (s *Store) Err() error {
	if err := s.err.Load(); err != nil {
		return *err
	}
	return nil
}

// Close makes all commits durable. Nobody may use the store any more.
func (s *Store) Close() error {
	if err := s.Sync(); err != nil {
		return err // Pebble may be stuck for good, and the process is about to exit
	}
	return s.release()
}

func (s *Store) release() (err error) {
	if s.Err() != nil {
		return s.Err()
	}
	s.Fail(ErrClosed)
	s.workers.Wait()
	if s.witness != nil {
		err = s.witness.close()
	}
	if s.db != nil {
		err = errors.Join(err, s.db.Close())
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

type pebbleLog struct{ s *Store }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.s.opts.Log.Error("metadata store", "error", fmt.Sprintf(format, args...))
}

// Fatalf is how Pebble reports a failed sync. It must not return.
func (l pebbleLog) Fatalf(format string, args ...any) {
	l.s.Fail(fmt.Errorf("the metadata store failed: "+format, args...))
	select {}
}

func prefixBounds(first byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{first}, UpperBound: []byte{first + 1}}
}
