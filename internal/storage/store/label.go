package store

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/migrate"
)

// The label says whose a data folder is. It can be read without opening the
// metadata, which would change the folder, and an operator can read it too.
const (
	labelFile = "label"
	labelText = "twinbox format %d side %s pair %x\n"
)

func (s *Store) labelPath() string { return s.path(labelFile) }

// FormatOf returns the disk format that a label names, or 0 if it is damaged.
func FormatOf(label []byte) (format int) {
	if line, _, _ := strings.Cut(string(label), "\n"); string(label) == disk.WithChecksum(line+"\n") {
		_, _ = fmt.Sscanf(line, labelText, &format, new(string), new(uint64)) // it comes first
	}
	return format
}

// RefuseOld fails for a data folder, or a backup of one, from before release 1.0.
func RefuseOld(fsys vfs.FS, dir string) error {
	data, _ := disk.ReadFile(fsys, fsys.PathJoin(dir, labelFile)) // any other trouble is for those who go on to read the folder
	return migrate.RefuseLabel(dir, data)
}

// checkLabel passes over a damaged label if the folder is known to be of our format: the metadata says the rest.
func (s *Store) checkLabel(seen *protocol.Witness, ours bool) error {
	data, err := disk.ReadFile(s.opts.FS, s.labelPath())
	if data == nil && err == nil || err != nil && !meta.IsDamage(err) {
		return err
	}
	var format int
	var side string
	var pair uint64
	line, rest, ended := strings.Cut(string(data), "\n")
	_, _ = fmt.Sscanf(string(data), labelText, &format, &side, &pair) // the checksum will tell
	foreign := ended && rest == "" && format != 0 && format > migrate.Format
	switch sound := foreign || string(data) == disk.WithChecksum(line+"\n"); {
	case !sound && ours:
		s.opts.Log.Warn("the data folder's label is damaged: writing it again", "file", s.labelPath())
	case !sound:
		return fmt.Errorf("%s is damaged: if this is the server's own data folder, delete that file", s.labelPath())
	case format > migrate.Format:
		return fmt.Errorf("data folder %s has format %d, and this release knows up to %d: run a newer release", s.opts.Dir, format, migrate.Format)
	case side != s.opts.Side.String():
		return s.otherSide(side)
	case seen != nil && seen.Pair != 0 && pair != 0 && seen.Pair != pair && !seen.Provisional:
		return s.otherPair()
	}
	return nil
}

func (s *Store) otherSide(side string) error {
	return fmt.Errorf("data folder %s belongs to side %s, but this server is side %s: correct `side` or `data`; "+
		"or move the folder's contents aside and the peer will refill it, but keep them: they may have mail that nobody else has", s.opts.Dir, side, s.opts.Side)
}

func (s *Store) otherPair() error {
	return fmt.Errorf("data folder %s belongs to another pair than the witness %s: correct `data` or `witness`", s.opts.Dir, s.opts.Witness)
}

// label names no pair that only the witness does, or that may yet change.
func (s *Store) label(d *protocol.Disk) string {
	return disk.WithChecksum(fmt.Sprintf(labelText, migrate.Format, s.opts.Side, min(d.Pair, d.NamedPair())))
}

func (s *Store) writeLabel(d *protocol.Disk) error {
	fsys, text := s.opts.FS, s.label(d)
	if old, _ := disk.ReadFile(fsys, s.labelPath()); string(old) == text { // one that can't be read is replaced
		return nil
	}
	// A label must never name a pair that the witness might not.
	if err := s.witness.SyncAlways(); err != nil {
		return err
	}
	// Each attempt starts afresh, so none trusts a sync that has failed.
	if err := s.fs.Retry(func() error { return disk.ReplaceFile(fsys, s.labelPath(), text) }); err != nil {
		return err
	}
	return disk.SyncDir(fsys, s.opts.Dir)
}

// Label returns the text of the data folder's.
func (s *Store) Label() string { return s.label(new(s.Disk())) }
