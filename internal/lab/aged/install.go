package aged

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// Install makes a data folder, for either side, of a store that Build has made. The files
// whose extensions are listed are only linked, and the two then share their pages in the cache.
func Install(built, data string, linked ...string) error {
	for _, folder := range []string{"meta", "bodies"} {
		files, err := os.ReadDir(filepath.Join(built, folder))
		if err := errors.Join(err, os.MkdirAll(filepath.Join(data, folder), 0o700)); err != nil {
			return err
		}
		for _, file := range files {
			place := copyFile
			if slices.Contains(linked, filepath.Ext(file.Name())) {
				place = os.Link
			}
			if err := place(filepath.Join(built, folder, file.Name()), filepath.Join(data, folder, file.Name())); err != nil {
				return fmt.Errorf("installing an old store: %w", err)
			}
		}
	}
	return nil
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = out.ReadFrom(in)
	return errors.Join(err, out.Close())
}

// Backdate tells a stopped side, which has met its peer since Install, that the pair is as old as its accounts. A rebuilt account
// begins with the pair's first UIDVALIDITY, and if that were the time of the meeting it would outbid every INBOX's.
func Backdate(data string) (err error) {
	db, err := openRaw(filepath.Join(data, "meta"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	diskKey := []byte{meta.DiskKey}
	stored, found, err := db.Get(diskKey, meta.Likely)
	if !found {
		return cmp.Or(err, errors.New("no server has used the folder"))
	}
	var disk protocol.Disk
	if err := codec.Decode(stored, &disk); err != nil {
		return err
	}
	disk.Base = base
	return errors.Join(db.Set(diskKey, codec.Append(nil, &disk)), db.Sync())
}
