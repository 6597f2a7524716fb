package migrate

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// Releases 1.1.0 and 1.2.0 synced new mail's bodies beside Pebble's log. So a power cut can have left that with commits whose bodies are torn.
// Each write of bodies has a note in the log, ahead of every commit that names them. See journal/sharing-a-sync.md.

// writeNote is such a note.
type writeNote struct {
	write segment.Write
	sync  ledger.Position // of the next batch of a sync
	ended bool            // it has no write, and says that this sync has ended
}

func (n *writeNote) Code(c *codec.Coder) {
	codec.Nested(c, 1, &n.write)
	codec.Nested(c, 2, &n.sync)
	codec.Bool(c, 3, &n.ended)
}

// positionOf returns that of a sync, from the key by which its batch is known. It reports false for any other key.
func positionOf(key []byte) (ledger.Position, bool) {
	if len(key) != 1+8+8 || key[0] != meta.ChainKey {
		return ledger.Position{}, false
	}
	return ledger.Position{Epoch: binary.BigEndian.Uint64(key[1:]), Seq: binary.BigEndian.Uint64(key[9:])}, true
}

// A Stopped store is what a start knows of the last run, before it opens the metadata.
type Stopped struct {
	FS      vfs.FS
	Dir     string // of the metadata
	Label   []byte // of the data folder
	Volumes *volume.Set
	Framed  *ledger.Position  // of the outbox's last frame, if there is one
	Seen    *protocol.Witness // likewise
	Log     *slog.Logger
}

// DropTorn ends the log of format 6 at the first write of bodies that a power cut has torn. It comes before anything else reads the log.
func DropTorn(s Stopped) error {
	if formatOf(s.Label) > 6 {
		return nil
	}
	tail, err := readTail(s.FS, s.Dir)
	if err != nil {
		return meta.UnlessDamage(err) // which the opening will meet
	}
	if s.Volumes.Replaced() { // the last sync may have ended, and its bodies have gone with a disk
		tail.before = nil
	}
	notes := tail.doubtful(s.Framed, s.Seen)
	var writes []segment.Write
	for _, note := range notes {
		writes = append(writes, note.write)
	}
	whole, err := segment.Survivors(s.FS, s.Volumes.Dirs(), writes)
	if err == nil && whole < len(notes) {
		s.Log.Info("dropping changes that were only partly on disk when the server stopped")
		err = tail.endAt(notes[whole])
	}
	if err != nil {
		return fmt.Errorf("checking the mail that was being written when the server stopped: %w", err)
	}
	return nil
}

// foundNote is a note, and where it ends.
type foundNote struct {
	writeNote
	log meta.LogFile
	end int
}

// logTail is the notes that no later sync vouches for: one begins only when the last has ended.
type logTail struct {
	fs   vfs.FS
	dir  string
	logs []string // oldest first

	syncs         []ledger.Position // those that have been read, latest first
	before, after []foundNote       // the latest sync's batch
	ended         []ledger.Position // the syncs of which a note says so
}

// readTail goes back from the end. It may come to a log that was flushed long ago, but no durable ticket follows a note that it takes from there.
func readTail(fsys vfs.FS, dir string) (*logTail, error) {
	names, err := disk.ListIfThere(fsys, dir)
	t := &logTail{fs: fsys, dir: dir, logs: meta.LogsAmong(names)}
	for i := len(t.logs) - 1; i >= 0 && len(t.syncs) < 2 && err == nil; i-- {
		err = t.readLog(t.logs[i])
	}
	slices.Reverse(t.before)
	slices.Reverse(t.after)
	return t, err
}

func (t *logTail) readLog(name string) error {
	log, err := meta.ReadLog(t.fs, t.dir, name)
	for i := len(log.Batches) - 1; i >= 0 && len(t.syncs) < 2 && err == nil; i-- {
		err = t.readBatch(log.Batches[i], foundNote{log: log, end: log.Ends[i]})
	}
	return err
}

func (t *logTail) readBatch(batch []byte, here foundNote) error {
	for r := meta.WritesOf(batch); len(r) > 0; {
		kind, key, _, err := r.Next()
		at, chained := positionOf(key)
		switch {
		case err != nil:
			return err
		case kind == meta.KindNote && len(key) > 0:
			return t.readNote(key, here)
		case kind == meta.KindSet && chained:
			t.syncs = append(t.syncs, at)
		}
	}
	return nil
}

func (t *logTail) readNote(data []byte, note foundNote) error {
	err := codec.Decode(data, &note.writeNote)
	switch {
	case note.ended:
		t.ended = append(t.ended, note.sync)
	case len(t.syncs) == 0:
		t.after = append(t.after, note)
	case note.sync == t.syncs[0]:
		t.before = append(t.before, note)
	}
	return err
}

// doubtful returns the notes whose writes may be torn. If their sync is known to have ended, they can only be damaged, and
// are repaired like any other body. A witness that is further on says nothing: this may be a snapshot from the middle of that sync.
func (t *logTail) doubtful(last *ledger.Position, seen *protocol.Witness) []foundNote {
	return slices.DeleteFunc(slices.Concat(t.before, t.after), func(n foundNote) bool {
		framed := last != nil && last.Epoch == n.sync.Epoch && last.Seq >= n.sync.Seq
		witnessed := seen != nil && seen.Epochs.Reached(n.sync.Epoch) == n.sync.Seq
		return framed || slices.Contains(t.ended, n.sync) || witnessed && slices.Contains(t.syncs, n.sync)
	})
}

// endAt drops all that follows a note. That stays, so a start that is cut short here is simply repeated.
func (t *logTail) endAt(note foundNote) error {
	for _, later := range slices.Backward(t.logs[slices.Index(t.logs, note.log.Name)+1:]) {
		if err := cmp.Or(t.fs.Remove(t.fs.PathJoin(t.dir, later)), disk.SyncDir(t.fs, t.dir)); err != nil {
			return err
		}
	}
	file, err := t.fs.OpenReadWrite(t.fs.PathJoin(t.dir, note.log.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, note.log.Reach-note.end), int64(note.end))
	return errors.Join(err, file.SyncData(), file.Close())
}
