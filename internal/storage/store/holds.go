package store

import (
	"encoding/json"
	"fmt"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// Holds says when each account's legal hold began. The list is beside the witness, so that it outlasts the data folder.
type Holds map[string]mailbox.Stamp

func (s *Store) holdsFile() string { return s.opts.Witness + ".legal-holds" }

// Holds returns the list, which is empty if none was ever saved.
func (s *Store) Holds() (Holds, error) {
	holds := Holds{}
	data, err := disk.ReadFile(s.opts.FS, s.holdsFile())
	if err == nil && data != nil {
		err = json.Unmarshal(data, &holds)
	}
	if err != nil {
		return Holds{}, fmt.Errorf("reading %s: %w", s.holdsFile(), err)
	}
	return holds, nil
}

// SaveHolds replaces it, durably.
func (s *Store) SaveHolds(holds Holds) error {
	data, err := json.Marshal(holds)
	if err == nil {
		err = disk.ReplaceFile(s.opts.FS, s.holdsFile(), string(data))
	}
	if err != nil {
		return err
	}
	return disk.SyncDir(s.opts.FS, s.opts.FS.PathDir(s.opts.Witness))
}
