package segment

import (
	"io"

	"twinbox.dev/twinbox/internal/storage/iosched"
)

// writeBehind is how much of a draft may sit in the page cache before it is sent to the disk,
// so that the final sync has little to do and holds up no other.
const writeBehind = 4 << 20

// Draft is a segment for one record that is too large, or arrives too slowly, to be held in memory.
// It is for one goroutine.
type Draft struct {
	dir       *Dir
	segment   *segment
	committed bool
}

// Draft starts a segment. The caller must call Close.
func (d *Dir) Draft(tier Tier) (*Draft, error) {
	s, err := d.create(tier)
	if err != nil {
		return nil, err
	}
	s.sealed = true
	draft := &Draft{dir: d, segment: s}
	if _, err := draft.Write([]byte(magic)); err != nil {
		draft.Close()
		return nil, err
	}
	return draft, nil
}

// Write adds to the record.
func (d *Draft) Write(p []byte) (int, error) {
	before := d.segment.size.Load()
	n, err := d.segment.file.Write(p)
	d.dir.grow(d.segment, int64(n))
	if after := before + int64(n); err == nil && after/writeBehind > before/writeBehind {
		_, err = d.segment.file.SyncTo(after)
		err = d.dir.synced(err, d.segment.name)
	}
	return n, d.segment.volume.Load().changed(err)
}

// SetHeader replaces the record's first bytes.
func (d *Draft) SetHeader(header []byte) error {
	_, err := d.segment.file.WriteAt(header, int64(len(magic)))
	return err
}

func (d *Draft) location() Location {
	return Location{d.segment.id, int64(len(magic)), d.segment.size.Load() - int64(len(magic))}
}

// Record returns what has been written.
func (d *Draft) Record() *io.SectionReader {
	at := d.location()
	return io.NewSectionReader(d.segment.file, at.Offset, at.Length)
}

// Commit is like Stream.Append.
func (d *Draft) Commit(index func(Location) error) error {
	done := d.segment.volume.Load().Disk.Client()
	err := d.dir.sync(d.segment, true)
	done()
	return d.commit(err, index)
}

// CommitInTurn is Commit for background work.
func (d *Draft) CommitInTurn(index func(Location) error) error {
	on := d.segment.volume.Load().Disk
	if !on.Seeks() {
		return d.Commit(index)
	}
	_, err := on.Do(iosched.Place{File: uint64(d.segment.id)}, 1, func(int, int) (int, error) { return 0, d.dir.sync(d.segment, true) })
	return d.commit(err, index)
}

func (d *Draft) commit(synced error, index func(Location) error) error {
	if synced != nil {
		return synced
	}
	d.committed = true
	d.segment.unindexed.Add(1)
	defer d.segment.unindexed.Done()
	d.dir.list(d.segment)
	return index(d.location())
}

// Close removes the draft unless it was committed.
func (d *Draft) Close() {
	d.segment.close()
	if !d.committed && d.dir.remove(d.segment) != nil {
		d.dir.list(d.segment) // for collection to try again
	}
}
