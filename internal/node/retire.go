package node

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/protocol"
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
