package meta

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/openfiles"
)

const (
	// MemTableSize is that of the largest memtable, and so about that of a log.
	MemTableSize = 32 << 20
	pebbleFormat = pebble.FormatValueSeparation
)

// ErrNone is the error of a mode that only reads, if the folder holds no database.
var ErrNone = pebble.ErrDBDoesNotExist

// Options says where a database lives, and whom it tells of trouble. A tool or a test may leave out all but FS and Dir.
type Options struct {
	FS  vfs.FS
	Dir string
	// Through is FS as Pebble is to use it, if the caller must see those calls or add to them. It must be comparable.
	Through vfs.FS
	Cache   int64 // bytes, with the memtables
	Log     *slog.Logger
	// Fatal is how Pebble reports a failed sync. It must not return.
	Fatal func(error)
	// Damaged is told of a table that can't be read, whoever was reading.
	Damaged func(error)
	// Failed, if set, is told of each flush or compaction that fails. On a full disk, Pebble would try again for ever.
	Failed func(error)

	// Refilling, for Serve, reports whether a rebuild is under way. See compactions.go.
	Refilling func() bool
	// Tight is set for Serve if the disk is full. It reports whether the opening still lasts.
	Tight func() bool
}

// Mode says what a database is opened for.
type Mode int

const (
	// Plain is for tests. Each of the others differs from it as its comment says.
	Plain Mode = iota
	// Serve has a server's own compactions, lists its obsolete tables, and takes every failed call as fatal until Opened.
	Serve
	// Inspect only reads, and takes no lock.
	Inspect
	// Draft has no log, as a crash starts it afresh and a full disk has no room to spare. It takes every failed call as fatal.
	Draft
	// Scratch has no log.
	Scratch
	// ReadCopy is Inspect, with no work in the background.
	ReadCopy
	// AmendCopy takes no lock, and does no work in the background, which Pebble would not wait for if its opening failed.
	AmendCopy
	// FillCopy takes no lock, and has no log.
	FillCopy
)

// Open opens a database. Unless the mode only reads, it creates one if there is none.
func Open(o Options, mode Mode) (*DB, error) {
	db := newDB(o)
	p := db.pebbleOptions()
	switch mode {
	case Serve:
		db.serve(p)
	case Inspect:
		p.FS, p.ReadOnly = unlocked{p.FS}, true
	case Draft:
		p.DisableWAL = true
		db.stopAtFailures(p)
	case Scratch:
		p.DisableWAL = true
	case ReadCopy, AmendCopy:
		p.FS, p.ReadOnly = unlocked{p.FS}, mode == ReadCopy
		p.DisableAutomaticCompactions, p.DisableTableStats = true, true
	case FillCopy:
		p.FS, p.DisableWAL, p.DisableTableStats = unlocked{p.FS}, true, true
	}
	return db.open(p)
}

func newDB(o Options) *DB {
	o.Through, o.Log = cmp.Or(o.Through, o.FS), cmp.Or(o.Log, slog.Default())
	if o.Fatal == nil {
		o.Fatal = func(err error) { panic(err) }
	}
	if o.Damaged == nil {
		o.Damaged = o.Fatal
	}
	return &DB{o: o}
}

// open survives the panics that some damage to its files gives Pebble.
func (db *DB) open(p *pebble.Options) (_ *DB, err error) {
	defer func() {
		if why := recover(); why != nil {
			err = fmt.Errorf("opening %s: %v", db.o.Dir, why)
		}
		if err != nil {
			db.Opened()
		}
	}()
	db.pebble, err = pebble.Open(db.o.Dir, p)
	if err != nil {
		return nil, err
	}
	db.Reader = Reader{db.pebble}
	db.compactions.begin()
	return db, nil
}

func (db *DB) pebbleOptions() *pebble.Options {
	p := &pebble.Options{
		FS:                          db.o.Through,
		MaxManifestFileSize:         manifestSize,
		Logger:                      pebbleLog{db},
		FormatMajorVersion:          pebbleFormat,
		CacheSize:                   db.o.Cache,
		MaxOpenFiles:                openfiles.Process.Tables(),
		MemTableSize:                MemTableSize,
		MemTableStopWritesThreshold: 4,
		WALBytesPerSync:             8 << 20, // or the sync of a huge step would pass for a hung disk
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       100, // a stall would hold up live mail
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
		EventListener:               &pebble.EventListener{BackgroundError: db.failedInBackground},
	}
	p.Experimental.DisableIngestAsFlushable = func() bool { return true } // so that the log never names a table
	db.flushes.listen(p.EventListener)
	db.listenForDamage(p)
	p.Levels[0].FilterPolicy = smallFilter{}
	p.Levels[0].BlockSize = 8 << 10
	p.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return p
}

func (db *DB) failedInBackground(err error) {
	if db.o.Failed != nil {
		db.o.Failed(err)
	} else if !disk.NoSpace(err) { // a compaction, which will try again and again
		pebbleLog{db}.Errorf("background error: %s", err)
	}
}

func (db *DB) serve(p *pebble.Options) {
	db.compactions.refilling = db.o.Refilling
	p.Experimental.SpanPolicyFunc = db.compactions.spanPolicy
	p.Experimental.CompactionScheduler = &db.compactions
	if db.o.Tight != nil {
		db.flushToOneTable(p)
	}
	db.useWholeFilters(p)
	listObsolete(p, db.o.FS, db.o.Dir)
	db.stopAtFailures(p)
}

// flushToOneTable is for a start on a full disk. Pebble can't change the sizes later, so the whole run has larger tables in its first level.
func (db *DB) flushToOneTable(p *pebble.Options) {
	usual, policy := new(pebble.Options), p.Experimental.SpanPolicyFunc
	usual.EnsureDefaults()
	p.TargetFileSizes = usual.TargetFileSizes
	p.TargetFileSizes[0] = 4 * MemTableSize
	p.Experimental.SpanPolicyFunc = func(first []byte) (pebble.SpanPolicy, []byte, error) {
		if db.o.Tight() {
			return pebble.SpanPolicy{}, nil, nil
		}
		return policy(first)
	}
}

// OptionsFile returns what can stand in for the file of that kind, if it has been damaged.
func (db *DB) OptionsFile() []byte {
	p := db.pebbleOptions()
	p.EnsureDefaults()
	return []byte(p.String())
}

type pebbleLog struct{ db *DB }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.db.o.Log.Error("metadata store", "error", fmt.Sprintf(format, args...))
}

func (l pebbleLog) Fatalf(format string, args ...any) { l.db.o.Fatal(fmt.Errorf(format, args...)) }

// unlocked lets several read a backup at once, from a disk that may be read-only.
type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
