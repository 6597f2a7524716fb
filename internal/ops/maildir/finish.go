package maildir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// incompleteFile is in an export that lacks mail. It has a digest of the other files' names, and then says what is missing.
const incompleteFile = "twinbox-incomplete"

// finishedFile tells an export that has come to its end from any other Maildir, such as the one that was imported.
const finishedFile = "twinbox-export"

// Finish returns once the export is on disk. If it lacks mail, what is also written down in it.
func (w *Writer) Finish(lacks string) error {
	if len(w.files) > 0 {
		return errors.New("fewer messages came than the folders list")
	}
	if err := os.WriteFile(filepath.Join(w.root, finishedFile), nil, 0o600); err != nil {
		return err
	}
	if lacks != "" {
		digest, err := digestOf(w.root)
		if err == nil {
			err = os.WriteFile(filepath.Join(w.root, incompleteFile), []byte(digest+"\n"+lacks+"\n"), 0o600)
		}
		if err != nil {
			return err
		}
	}
	var syncs errgroup.Group
	syncs.SetLimit(16) // the file system commits them together
	err := filepath.WalkDir(w.root+string(filepath.Separator), func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type() != fs.ModeSymlink {
			syncs.Go(func() error { return syncPath(path) })
		}
		return err
	})
	return errors.Join(err, syncs.Wait(), SyncParents(w.root))
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncParents makes a name durable, and those of any folders that were made for it.
func SyncParents(path string) error {
	path, err := filepath.Abs(path)
	for err == nil && path != filepath.Dir(path) {
		if path = filepath.Dir(path); syscall.Access(path, readAndWrite) != nil { // we have made nothing there
			break
		}
		err = syncPath(path)
	}
	return err
}

const readAndWrite = 6

func digestOf(root string) (string, error) {
	sum := sha256.New()
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, _ fs.DirEntry, err error) error {
		if path != incompleteFile {
			fmt.Fprintf(sum, "%q", path)
		}
		return err
	})
	return fmt.Sprintf("%x", sum.Sum(nil)), err
}

// State is what an earlier run has left in a folder.
type State int

// The states.
const (
	Absent     State = iota // or empty
	Whole                   // it may have been used since
	Incomplete              // and just as it was written, so it may be replaced
)

// Find returns the state of a folder, or an error if it neither will do nor may be replaced.
func Find(dir string) (State, error) {
	if names, err := os.ReadDir(dir); len(names) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return Absent, nil
	}
	if _, err := os.Stat(filepath.Join(dir, finishedFile)); err != nil {
		return Absent, fmt.Errorf("%s is in the way, and is no export that is known to be finished; name a new folder: %w", dir, err)
	}
	text, err := os.ReadFile(filepath.Join(dir, incompleteFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Whole, nil
	}
	if now, _ := digestOf(dir); err == nil && !strings.HasPrefix(string(text), now+"\n") {
		err = fmt.Errorf("%s lacks mail, and has been used since, so it is left alone; export the account to another folder, or delete %s to accept the loss",
			dir, filepath.Join(dir, incompleteFile))
	}
	return Incomplete, err
}

// OnlyIn counts the messages of one export that another of the same account lacks.
func OnlyIn(dir, other string) (int, error) {
	ours, err := messagesIn(dir)
	if err != nil {
		return 0, err
	}
	theirs, err := messagesIn(other)
	maps.DeleteFunc(ours, func(name string, _ bool) bool { return theirs[name] })
	return len(ours), err
}

// messagesIn returns the names of an export's messages, without their flags.
func messagesIn(root string) (map[string]bool, error) {
	names := map[string]bool{}
	return names, fs.WalkDir(os.DirFS(root), ".", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(filepath.Dir(path)) == "cur" {
			name, _, _ := strings.Cut(filepath.Base(path), ":")
			names[name] = true
		}
		return err
	})
}
