package directory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// snapshot is the keys under a prefix, at one revision of one directory. Its file is replaced
// whole and ends in a checksum, so damage can't pass for an older copy.
type snapshot struct {
	id       string
	prefix   string // which has the format's number in it
	revision int64
	entries  map[string]string
	// lost says when the copy gave up what it no longer has, in Unix nanoseconds. Only a portion fills it, by key.
	lost    map[string]int64
	reserve reserve
	owners  owners
	// forked says that a directory has shown another past than the copy's. It is stored, as compaction takes the proof away.
	forked bool
}

// Code implements codec.Record.
func (s *snapshot) Code(c *codec.Coder) {
	codec.String(c, 1, &s.prefix)
	codec.String(c, 2, &s.id)
	codec.Int(c, 3, &s.revision)
	codeTexts(c, 4, &s.entries)
	codeNumbers(c, 5, 6, &s.lost)
	codec.Int(c, 7, &s.reserve.restored)
	codeNumbers(c, 8, 9, &s.reserve.claimed)
	codeNumbers(c, 10, 11, &s.reserve.doubted)
	codeNumbers(c, 12, 13, &s.reserve.unclaimed)
	codeNumbers(c, 14, 15, &s.reserve.vanished)
	codec.Bool(c, 16, &s.reserve.slept)
	codec.Bool(c, 17, &s.forked)
	codeTexts(c, 18, &s.owners.left)
	codeTexts(c, 19, &s.owners.expected)
}

func codeTexts(c *codec.Coder, tag codec.Tag, m *map[string]string) {
	pairs := make([]string, 0, 2*len(*m)) // each name, and then its value
	for name, value := range *m {
		pairs = append(pairs, name, value)
	}
	if codec.Strings(c, tag, &pairs); c.Decoding() {
		*m = make(map[string]string, len(pairs)/2)
		for ; len(pairs) >= 2; pairs = pairs[2:] {
			(*m)[pairs[0]] = pairs[1]
		}
	}
}

func codeNumbers(c *codec.Coder, keysTag, numbersTag codec.Tag, m *map[string]int64) {
	var keys []string
	var numbers []int64
	for key, n := range *m {
		keys, numbers = append(keys, key), append(numbers, n)
	}
	codec.Strings(c, keysTag, &keys)
	codec.Ints(c, numbersTag, &numbers)
	if c.Decoding() {
		*m = make(map[string]int64, len(keys))
		for i := range min(len(keys), len(numbers)) {
			(*m)[keys[i]] = numbers[i]
		}
	}
}

func (s *snapshot) encode() []byte {
	data := codec.Append(nil, s)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// readSnapshot returns an empty one if there is no file, or with an error.
func readSnapshot(path, prefix string) (snapshot, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return snapshot{}, nil
	} else if err != nil {
		return snapshot{}, err
	}
	var s snapshot
	end := len(data) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) || codec.Decode(data[:end], &s) != nil {
		return snapshot{}, errors.New("it is damaged")
	}
	if s.prefix != prefix {
		return snapshot{}, fmt.Errorf("it holds %s, not %s", s.prefix, prefix)
	}
	return s, nil
}

func writeSnapshot(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, filepath.Dir(path))
}
