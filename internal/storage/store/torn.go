package store

import "twinbox.dev/twinbox/internal/storage/disk"

// tornFile, in a data folder, says that a start has dropped the ring's last frame, until the disk's record does. See protocol.NoteTorn.
const tornFile = "torn"

// markTorn does without it on a full disk, which must not keep the server down. At worst the peer then turns this side away.
func markTorn(s *Store) error {
	if err := disk.Mark(s.opts.FS, s.path(tornFile)); !disk.NoSpace(err) {
		return err
	}
	return nil
}
