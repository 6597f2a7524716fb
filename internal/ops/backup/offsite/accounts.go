package offsite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/storage/snapshot"
)

// AccountPaths says where a side of a lone pair keeps its accounts, by names that are the same on every machine.
type AccountPaths map[string]string

// NoAccounts is what to tell the operator of a copy that has no account files.
const NoAccounts = "this copy has the mail but not the accounts: a fleet's are in etcd, and can be restored only from a snapshot of that"

// mainFile is the name of the one file that a lone pair can't do without.
const mainFile = "accounts"

// errNoAccountFile is nil, unless the side's account file was not there, or had lost lines, when it was copied.
func (h header) errNoAccountFile(side mailbox.Side) error {
	if !h.LacksAccountFile {
		return nil
	}
	return fmt.Errorf("the account file was missing on side %v, or had lost lines, so its copy has the mail but lacks accounts: put that file back, or copy the other side's", side)
}

// stamp changes whenever a file does.
func (a AccountPaths) stamp() string {
	stamp := "files"
	for _, name := range slices.Sorted(maps.Keys(a)) {
		info, err := os.Stat(a[name])
		if err == nil {
			stamp += fmt.Sprint(" ", name, info.Size(), info.ModTime().UnixNano(), info.Sys().(*syscall.Stat_t).Ino)
		}
	}
	return stamp
}

// readTogether returns the files as they were at one moment, and their stamp. A command changes one after another.
func (a AccountPaths) readTogether() (map[string][]byte, string, error) {
	for range 10 {
		stamp := a.stamp()
		texts, err := a.read()
		if err != nil || a.stamp() == stamp {
			return texts, stamp, err
		}
	}
	return nil, "", errors.New("the account files keep changing")
}

// read leaves out the files that don't exist.
func (a AccountPaths) read() (map[string][]byte, error) {
	texts := map[string][]byte{}
	for name, path := range a {
		text, err := os.ReadFile(path)
		if err == nil {
			texts[name] = text
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return texts, nil
}

// accountFiles is how a point has them: each as a list of objects, so that a new password costs one piece and not the whole file.
type accountFiles struct {
	Pieces map[string][]string

	stamp  string
	stored map[string]string // the objects, by their texts' sums
}

// piecesOf cuts a text after every thousandth line or so. Which lines those are depends on nothing but themselves.
func piecesOf(text []byte) (pieces [][]byte) {
	var start, end int
	for line := range bytes.Lines(text) {
		end += len(line)
		if crc32.ChecksumIEEE(line)%1024 == 0 || end == len(text) {
			pieces, start = append(pieces, text[start:end]), end
		}
	}
	return pieces
}

func (r *round) putAccounts(ctx context.Context, a nextAnswer, before accountFiles) (accountFiles, error) {
	now := accountFiles{Pieces: map[string][]string{}, stamp: a.Stamp, stored: map[string]string{}}
	for name, text := range a.Accounts {
		now.Pieces[name] = nil
		for _, piece := range piecesOf(text) {
			object := cmp.Or(now.stored[sumOf(piece)], before.stored[sumOf(piece)])
			if object == "" {
				var err error
				if object, err = r.putSealed(ctx, partsDir, snapshot.Compress(piece)); err != nil {
					return now, err
				}
			}
			now.Pieces[name], now.stored[sumOf(piece)] = append(now.Pieces[name], object), object
		}
	}
	return now, nil
}

func (m *moment) readAccounts(ctx context.Context) (map[string][]byte, error) {
	texts := map[string][]byte{}
	for name, objects := range m.accounts.Pieces {
		pieces := make([][]byte, len(objects))
		err := each(ctx, manyAtOnce, objects, func(ctx context.Context, i int, object string) error {
			compressed, err := m.open(ctx, object)
			if err == nil {
				pieces[i], err = snapshot.Decompress(compressed)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		texts[name] = slices.Concat(pieces...)
	}
	return texts, nil
}

// saysAnything is false for a file as `twinbox init` leaves it.
func saysAnything(text []byte) bool {
	for line := range strings.Lines(string(text)) {
		if strings.TrimSpace(line) != "" && !strings.HasPrefix(line, "#") {
			return true
		}
	}
	return false
}

// compare returns the texts of the files that this machine lacks, by their paths, and the paths of those that it has otherwise.
func (a AccountPaths) compare(then map[string][]byte) (lacking map[string][]byte, different []string, _ error) {
	now, err := a.read()
	lacking = map[string][]byte{}
	for name, path := range a {
		text, had := then[name]
		switch has := saysAnything(now[name]); {
		case had && !has:
			lacking[path] = text
		case has && !bytes.Equal(text, now[name]):
			different = append(different, path)
		}
	}
	slices.Sort(different)
	return lacking, different, err
}

func writeAccounts(texts map[string][]byte, to backup.Destination) (err error) {
	for path, text := range texts {
		err = errors.Join(err, to.PutBack(path, text))
	}
	return err
}
