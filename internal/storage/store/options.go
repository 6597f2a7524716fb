package store

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/openfiles"
)

func (s *Store) pebbleOptions() *pebble.Options {
	o := &pebble.Options{
		MaxManifestFileSize:         manifestSize,
		Logger:                      pebbleLog{s},
		FormatMajorVersion:          pebbleFormat,
		CacheSize:                   CacheSize(s.opts.Cache),
		MaxOpenFiles:                openfiles.Process.Tables(),
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: 4,
		WALBytesPerSync:             8 << 20, // or the sync of a huge step would pass for a hung disk
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       100, // a stall would hold up live mail
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
	}
	o.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		if !disk.NoSpace(err) { // a compaction, which will try again and again
			o.Logger.Errorf("background error: %s", err)
		}
	}}
	if o.FS = s.opts.FS; !s.readOnly {
		o.FS = s.audit.Wrap(tappedFS{s.fs, s})
	}
	o.ReadOnly = s.readOnly
	o.Experimental.DisableIngestAsFlushable = func() bool { return true } // so that the log never names a table
	s.flushes.listen(o.EventListener)
	s.listenForDamage(o)
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // every new message is a lookup that finds nothing
	o.Levels[0].BlockSize = 8 << 10
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return o
}
