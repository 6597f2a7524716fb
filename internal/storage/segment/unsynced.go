package segment

import (
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
)

// Log is where the caller records locations, if it can do so before they are durable. Live appends then wait for no sync of their own.
type Log interface {
	// SyncWith is given what makes the writes so far durable.
	SyncWith(sync func() error)
	// Unsynced is told of each write before its locations are handed out. If a crash tears it, the log must forget all that followed.
	Unsynced(Write) error
}

// Write is some records that have been written together, and not synced.
type Write struct {
	Location
	Sum uint64
	// Named says that the file's name was durable already, so no power cut can have taken the file.
	Named bool
}

// Code implements codec.Record.
func (w *Write) Code(c *codec.Coder) {
	codec.Int(c, 1, &w.Segment)
	codec.Int(c, 2, &w.Offset)
	codec.Int(c, 3, &w.Length)
	codec.Int(c, 4, &w.Sum)
	codec.Bool(c, 5, &w.Named)
}

// sharedSync is what the Log's next sync has to do.
type sharedSync struct {
	log     Log           // nil if each append syncs for itself
	running chan struct{} // holds a value during a sync

	mu  sync.Mutex
	due map[*segment]vfs.File // each is a user of its file, and one that is new has its folder here
}

// ShareSyncs leaves the syncs of the Live stream to a log. It comes before the first append.
func (d *Dir) ShareSyncs(log Log) {
	d.shared.log, d.shared.running = log, make(chan struct{}, 1)
	log.SyncWith(d.syncWritten)
}

// syncLater follows the write of a group.
func (d *Dir) syncLater(s *segment, isNew bool, group []*request) (err error) {
	var folder vfs.File
	if isNew { // now, as a lack of descriptors may refuse mail, but must not fail a sync
		v := s.volume.Load()
		folder, err = v.fs.OpenDir(v.path)
		if err != nil {
			return err
		}
	}
	d.shared.add(s, folder) // first, so that a sync which follows the log's note covers it
	at, sum := Location{Segment: s.id, Offset: group[0].offset}, xxhash.New()
	for _, r := range group {
		at.Length += int64(len(r.records))
		_, _ = sum.Write(r.records) // can't fail
	}
	if err := d.failure(); err != nil {
		return err
	}
	return d.shared.log.Unsynced(Write{at, sum.Sum64(), s.named.Load()})
}

func (h *sharedSync) add(s *segment, folder vfs.File) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, listed := h.due[s]; listed {
		return
	}
	if h.due == nil {
		h.due = map[*segment]vfs.File{}
	}
	h.due[s] = folder
	s.fileUsers.Add(1)
}

func (h *sharedSync) take() map[*segment]vfs.File {
	h.mu.Lock()
	defer h.mu.Unlock()
	due := h.due
	h.due = nil
	return due
}

// syncWritten makes all writes so far durable, those that another call has taken too.
func (d *Dir) syncWritten() error {
	d.shared.running <- struct{}{}
	defer func() { <-d.shared.running }()
	var syncs sync.WaitGroup // each leaves its error in d
	for s, folder := range d.shared.take() {
		syncs.Go(func() {
			defer s.leaveFile()
			_ = d.synced(s.file.SyncData(), s.name)
		})
		if folder != nil {
			syncs.Go(func() {
				defer folder.Close()
				s.named.Store(d.synced(folder.Sync(), d.fs.PathDir(s.name)) == nil)
			})
		}
	}
	syncs.Wait()
	return d.failure()
}
