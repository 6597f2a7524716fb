package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
)

const (
	metadata        = "metadata"
	metadataApart   = "metadata-apart"
	metadataRunning = "metadata-running"
	lostSegment     = "lost-segment"
)

// FileFaults lists the faults that know the files of a Twinbox data folder.
func FileFaults() []string { return []string{metadata, metadataApart, metadataRunning, lostSegment} }

const tables = "meta/*.sst"

// metadataFiles has a pattern for each kind. Those with the most mail in them come up more often.
func metadataFiles() []string {
	return []string{tables, tables, "meta/*.log", "meta/*.log", "meta/MANIFEST-*", "meta/OPTIONS-*", "meta/marker.*", "outbox/base-*", "outbox/changes-*", "label"}
}

// spoil flips a bit of a file, cuts it short, or deletes it, and says which.
func spoil(r *rand.Rand, path string) (what string, err error) {
	how, fraction, bit := r.IntN(3), r.Float64(), byte(1)<<r.IntN(8)
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	switch at := int64(fraction * float64(len(data))); {
	case how == 0 || len(data) == 0:
		return "deleted " + path, os.Remove(path)
	case how == 1:
		return fmt.Sprintf("cut %s at byte %d", path, at), os.Truncate(path, at)
	default:
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return "", err
		}
		_, err = file.WriteAt([]byte{data[at] ^ bit}, at)
		return fmt.Sprintf("flipped a bit of %s at byte %d", path, at), errors.Join(err, file.Close())
	}
}

func (s script) files(pattern string) []string {
	files, _ := filepath.Glob(filepath.Join(s.Server(s.side).Data, pattern)) // the patterns are well formed
	return files
}

// verify makes sure that the damage has been found, so that the record can say by when.
func (s script) verify() error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	return s.Server(s.side).Verify(ctx)
}

// damageMetadata kills a side, and spoils one of its files or its witness.
func (s script) damageMetadata() error {
	server, fault := s.Server(s.side), &history.Event{Fault: history.BadMetadata, Side: s.side}
	if err := s.Kill(s.side)(); err != nil { // a start makes a table, and a base for the outbox
		return err
	}
	s.wait()
	return s.hold(s.inject(fault, func() (err error) {
		server.Kill()
		kinds := [][]string{{server.Witness}}
		for _, pattern := range metadataFiles() {
			if files := s.files(pattern); files != nil {
				kinds = append(kinds, files)
			}
		}
		fault.Reply, err = spoil(s.r, pick(s.r, pick(s.r, kinds)))
		return err
	}, func() error { return errors.Join(s.restart(s.side)(), s.verify()) }))
}

// damageTable spoils the oldest table of a side that is running. Any other file is read only at a start.
func (s script) damageTable() error {
	if err := s.linked(func() error { return s.Kill(s.side)() }); err != nil {
		return err
	}
	return s.linked(func() error {
		fault := &history.Event{Fault: history.BadMetadata, Side: s.side}
		return s.hold(s.inject(fault, func() (err error) {
			if fault.Reply, err = spoil(s.r, s.files(tables)[0]); errors.Is(err, fs.ErrNotExist) {
				return nil // a compaction got there first
			}
			return err
		}, s.verify))
	})
}

// deleteSegment takes a file of bodies that the peer has too from a side, which is running or down.
func (s script) deleteSegment() error {
	var closed []string // a server never adds to those of its last run
	if err := s.linked(func() error {
		restart := s.Kill(s.side)
		closed = s.files("bodies/*.seg")
		return restart()
	}); err != nil || closed == nil {
		return err
	}
	return s.linked(func() error {
		restart := Repair(infallible(func() {}))
		if s.r.IntN(2) == 0 {
			restart = s.Kill(s.side)
		}
		path := pick(s.r, closed)
		fault := &history.Event{Fault: history.Damage, Side: s.side, Reply: "deleted " + path}
		return s.inject(fault, func() error { return errors.Join(os.RemoveAll(path), restart()) }, func() error {
			s.wait()
			return s.verify()
		})()
	})
}
