package node

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/witness"
)

// RetireWitness retires a side whose disk has died, and whose server is stopped. The server tells the peer
// at its next start, on any data folder. It may be repeated.
func RetireWitness(fs vfs.FS, path string) error {
	seen, err := witness.Read(fs, path)
	if err != nil {
		return err
	} else if seen == nil {
		return protocol.ErrNeverAPair
	}
	next := *seen
	if err := protocol.RetireWitness(&next); err != nil {
		return err
	}
	file, err := witness.Open(fs, path, seen)
	if err == nil {
		err = file.Write(next)
	}
	return errors.Join(err, file.Close())
}

// DropRetiredWitness is for a data folder that holds only a seed, and so is meant for a new machine. The witness of one that has
// retired can only have been copied there, or left behind, and would retire this one too. It stays if it still misses mail.
func DropRetiredWitness(fs vfs.FS, path string) (dropped bool, _ error) {
	seen, err := witness.Read(fs, path)
	if err != nil || seen == nil || !seen.Retired || seen.Missed.Any() {
		return false, err
	}
	return true, disk.Unmark(fs, path)
}
