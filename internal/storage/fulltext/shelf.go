package fulltext

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// An account's directory has its lexicons, some listings, and a file with its key. Nothing in it is synced: a lexicon
// is true whichever others there are, and one that a power loss has torn fails its checksums.
const (
	ownerFile     = "account"
	draftFile     = "draft"
	lexiconSuffix = ".words"
)

func dirOf(account string) string {
	sum := sha256.Sum256([]byte(account))
	return hex.EncodeToString(sum[:16])
}

func (a *account) path(file ...string) string {
	return a.FS.PathJoin(append([]string{a.Dir, dirOf(a.name)}, file...)...)
}

// ownerOf returns the account whose directory that is, or "" if there is no telling any more.
func (x *Index) ownerOf(dir string) (string, error) {
	file, err := x.FS.Open(x.FS.PathJoin(x.Dir, dir, ownerFile))
	if disk.OutOfFiles(err) {
		return "", err
	} else if err != nil {
		return "", nil
	}
	defer file.Close()
	name, err := io.ReadAll(io.LimitReader(file, 4<<10))
	if err != nil || dirOf(string(name)) != dir {
		return "", nil
	}
	return string(name), nil
}

// A shelf is an account's lexicons at one moment.
type shelf struct {
	lexicons []*lexicon
	places   map[key]place
}

// A place is where a body is listed.
type place struct {
	lexicon uint16 // from 1; 0 if it is nowhere
	doc     doc
}

// errGone means that a lexicon is no longer there, so that any shelf with it is out of date.
var errGone = errors.New("a file of the search index has gone")

func (a *account) readShelf(turn backend.Turn) (*shelf, error) {
	names, err := a.FS.List(a.path())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s, docs := new(shelf), 0
	for _, name := range names {
		if !strings.HasSuffix(name, lexiconSuffix) {
			continue
		}
		v := &lexicon{name: name}
		err := a.consult(v, turn, (*reader).readHead)
		if err == nil {
			s.lexicons, docs = append(s.lexicons, v), docs+len(v.keys)
		} else if !errors.Is(err, errGone) {
			return nil, err
		}
	}
	s.places = make(map[key]place, docs)
	for i, v := range s.lexicons {
		for d, k := range v.keys {
			s.places[k] = place{uint16(i + 1), doc(d)}
		}
	}
	return s, nil
}

func (s *shelf) memory() (n int) {
	for _, v := range s.lexicons {
		n += 256 + 56*len(v.keys) + 4*len(v.starts)
	}
	return n
}

// consult opens a lexicon for the length of a call. It removes one that turns out damaged.
func (a *account) consult(v *lexicon, turn backend.Turn, use func(*reader) error) error {
	file, err := a.FS.Open(a.path(v.name), vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return errGone
	} else if err != nil {
		return err
	}
	err = use(&reader{lexicon: v, file: file, seal: sealOf(v.name), turn: turn})
	_ = file.Close() // it was only read
	if !errors.Is(err, errDamaged) {
		return err
	}
	a.Log.Warn("making a file of the search index again; no mail is affected", "account", a.name, "file", a.path(v.name), "error", err)
	if err := a.remove(v.name); err != nil {
		return err
	}
	return errGone
}

func (a *account) remove(name string) error {
	if err := a.FS.Remove(a.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// shelve adds a builder's lexicon to the directory.
func (a *account) shelve(b *builder, turn backend.Turn) error {
	if err := a.makeDir(); err != nil {
		return err
	}
	name := rand.Text() + lexiconSuffix
	return a.create(name, func(w io.Writer) error { return b.write(pacedWriter{w, turn}, name) })
}

func (a *account) makeDir() error {
	if owner, err := a.ownerOf(dirOf(a.name)); owner != "" || err != nil {
		return err
	}
	if err := a.FS.MkdirAll(a.path(), 0o700); err != nil {
		return err
	}
	return a.create(ownerFile, func(w io.Writer) error {
		_, err := io.WriteString(w, a.name)
		return err
	})
}

// create gives a file its name only once it is whole.
func (a *account) create(name string, write func(io.Writer) error) error {
	file, err := a.FS.Create(a.path(draftFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(write(file), file.Close())
	if err != nil {
		return errors.Join(err, a.remove(draftFile))
	}
	return a.FS.Rename(a.path(draftFile), a.path(name))
}

type pacedWriter struct {
	io.Writer
	turn backend.Turn
}

func (w pacedWriter) Write(p []byte) (int, error) {
	w.turn.BeginIO()
	n, err := w.Writer.Write(p)
	return n, errors.Join(err, w.turn.Work())
}
