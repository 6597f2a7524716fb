// Package bodytest gives tests a body store with its database.
package bodytest

import (
	"bytes"
	"crypto/sha256"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// Store is a body store whose helpers end the test on an error.
type Store struct {
	*body.Store
	Options body.Options
	// Stop closes the store and the database before the test's end does.
	Stop func()
	t    testing.TB
}

// Syncing says whether a change is made durable.
type Syncing bool

// Its values.
const (
	Sync   Syncing = true
	NoSync Syncing = false
)

// Open opens a store in dir. Each tweak may change its options.
func Open(t testing.TB, fs vfs.FS, dir string, tweaks ...func(*body.Options)) *Store {
	t.Helper()
	bodies, keys, log := fs.PathJoin(dir, "bodies"), fs.PathJoin(dir, "meta"), slog.New(slog.DiscardHandler)
	through := disk.ForPebble(disk.Options{FS: fs, Dir: keys, Ballast: body.Ballast(fs, bodies), MemTableSize: meta.MemTableSize, Log: log})
	db, err := meta.Open(meta.Options{FS: fs, Dir: keys, Through: through, Cache: 128 << 20}, meta.Plain)
	must.Succeed(t, err)
	s := &Store{t: t, Options: body.Options{
		FS: fs, Dir: bodies, Index: body.Index{DB: db, Linked: new(body.Linked)},
		Sync: db.Sync,
		Fail: func(err error) { t.Error(err) },
		Log:  log,
	}}
	for _, tweak := range tweaks {
		tweak(&s.Options)
	}
	store, err := body.Open(s.Options)
	must.Succeed(t, err)
	s.Store = store
	s.Stop = sync.OnceFunc(func() {
		must.Succeed(t, s.Close())
		must.Succeed(t, db.Close())
	})
	t.Cleanup(s.Stop)
	return s
}

// Noise returns bytes that don't compress.
func Noise(size int) []byte {
	data := make([]byte, size)
	source := rand.NewPCG(rand.Uint64(), 0)
	for i := range data {
		data[i] = byte(source.Uint64())
	}
	return data
}

// ID returns the content id of data.
func ID(data []byte) mailbox.ContentID { return sha256.Sum256(data) }

// Deliver stores data and durably links it.
func (s *Store) Deliver(data []byte) mailbox.ContentID {
	s.t.Helper()
	pin, err := s.Put(s.t.Context(), bytes.NewReader(data), nil)
	must.Succeed(s.t, err)
	defer pin.Release()
	s.Link(Sync, pin.Content())
	return pin.Content()
}

// Link gives each body a reference.
func (s *Store) Link(sync Syncing, ids ...mailbox.ContentID) {
	for _, id := range ids {
		s.Options.Linked.Note(id)
	}
	s.commit(body.Link, sync, ids)
}

// Delete undoes Link.
func (s *Store) Delete(sync Syncing, ids ...mailbox.ContentID) {
	s.commit(body.Unlink, sync, ids)
	s.Freed(s.Stats().Bytes)
}

func (s *Store) commit(change func(*meta.Batch, mailbox.ContentID, []byte), sync Syncing, ids []mailbox.ContentID) {
	batch := s.Options.DB.NewBatch()
	defer batch.Close()
	for _, id := range ids {
		change(batch, id, []byte("owner"))
	}
	must.Succeed(s.t, s.Options.DB.Apply(batch))
	if sync {
		must.Succeed(s.t, s.Options.DB.Sync())
	}
}

// Get reads a whole body. Bytes that don't match the id fail the test.
func (s *Store) Get(id mailbox.ContentID) error {
	r, err := s.Read(id)
	if err != nil {
		return err
	}
	defer r.Close()
	hash := sha256.New()
	if _, err = io.Copy(hash, io.NewSectionReader(r, 0, 1<<40)); err == nil && mailbox.ContentID(hash.Sum(nil)) != id {
		s.t.Errorf("%v was read with the wrong bytes", id)
	}
	return err
}

// Segments returns the paths of the segment files.
func (s *Store) Segments() (paths []string) {
	names, err := s.Options.FS.List(s.Options.Dir)
	must.Succeed(s.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".seg") {
			paths = append(paths, s.Options.FS.PathJoin(s.Options.Dir, name))
		}
	}
	return paths
}

// Flip inverts the first byte of the stored copy of a passage from Noise. It returns a function that undoes that.
func (s *Store) Flip(passage []byte) (undo func()) {
	s.t.Helper()
	for _, path := range s.Segments() {
		file, err := s.Options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		must.Succeed(s.t, err)
		s.t.Cleanup(func() { file.Close() })
		data, err := io.ReadAll(file)
		must.Succeed(s.t, err)
		if at := bytes.Index(data, passage); at >= 0 {
			write := func(b byte) {
				_, err := file.WriteAt([]byte{b}, int64(at))
				must.Succeed(s.t, err)
			}
			write(^passage[0])
			return func() { write(passage[0]) }
		}
	}
	s.t.Fatal("the passage is in no segment")
	return nil
}
