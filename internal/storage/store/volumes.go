package store

import (
	"cmp"
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/storage/witness"
)

// stampEvery is how old a copy of a volume may be and pass for the volume after a crash. What it lacks is then repaired as any damage is.
const stampEvery = time.Minute

// SurveyVolumes says what a start would find. It changes nothing, so the server may be running.
func SurveyVolumes(o Options) (*volume.Set, error) {
	seen, err := witness.Read(o.FS, o.Witness)
	if err != nil {
		return nil, err
	}
	layout := volume.Layout{FS: cmp.Or(o.VolumeFS, o.FS), Data: o.Dir, Volumes: o.Volumes, Cold: o.Cold, ColdAfter: o.ColdAfter, Grace: o.VolumeGrace, Shared: o.SharedDisks, Side: o.Side.String()}
	if seen != nil && !seen.Provisional {
		layout.Pair = seen.Pair
		layout.Vouch = func(dirs []string) bool { return vouch(o, seen, dirs) }
	}
	return volume.Survey(layout)
}

// vouch is volume.Layout.Vouch. After any error the operator is asked.
func vouch(o Options, seen *protocol.Witness, dirs []string) bool {
	if IsBackup(o.FS, o.Dir) {
		return false
	}
	s, err := OpenBackup(o.FS, o.Dir)
	if err != nil {
		return false
	}
	defer s.db.Close()
	if cmp.Or(s.readSelf(), s.checkChain()) != nil || s.disk.Pair != seen.Pair || len(seen.Epochs) == 0 {
		return false
	}
	witnessed := seen.Epochs[len(seen.Epochs)-1]
	return s.disk.Epochs.Reached(witnessed.Epoch) >= witnessed.Seq && body.Matches(o.FS, s.db, dirs)
}

// Volumes is for package body.
func (s *Store) Volumes() *volume.Set { return s.volumes }

func (s *Store) findVolumes() (err error) {
	s.volumes, err = SurveyVolumes(s.opts)
	if err != nil {
		return err
	}
	return s.volumes.Err()
}

func (s *Store) knownOld() bool { return s.disk.Pair == 0 || s.disk.Fill.Unfilled() || s.Recovering() }

// takeVolumes follows load. The witness tells older metadata that the stamps are too coarse for.
func (s *Store) takeVolumes(seen *protocol.Witness) error {
	restored, err := s.exists(backupFile)
	if err == nil && !restored && !s.knownOld() && s.behind(seen) {
		err = s.volumes.FindMetadataOld()
	}
	if err := cmp.Or(err, s.volumes.Err()); err != nil {
		return err
	}
	return s.volumes.Index(func(dirs []string) error {
		s.reindexed = true
		s.opts.Log.Warn("reading every stored message once, so that the peer needn't send it again", "in", dirs)
		if _, err := body.Reindex(s.opts.FS, dirs[0], s.db, dirs[1:]...); err != nil {
			return fmt.Errorf("reading the volumes: %w", err)
		}
		return s.db.Flush()
	})
}

// orphansBodies reports whether the volumes may have bodies that only an earlier data folder names.
func (s *Store) orphansBodies(seen *protocol.Witness, lacksOwn, restored bool) bool {
	switch {
	case !s.volumes.HaveMail(), restored && s.volumes.StampedOnce(): // the restore found them blank
		return false
	case seen == nil:
		return s.reindexed
	case seen.KeepsBodies:
		return lacksOwn || s.reindexed || restored
	}
	return lacksOwn && seen.Unsent > 0 && !isSeated(s)
}

func (s *Store) stampVolumes() error { return s.volumes.Stamp(new(s.Disk()).NamedPair()) }

func (s *Store) keepStamping() {
	for {
		select {
		case <-s.stopped:
			return
		case <-time.After(stampEvery):
			_ = s.stampVolumes() // the last stamps stand
		}
	}
}
