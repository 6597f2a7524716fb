package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/fleet/transfer"
)

const (
	// progressFile has a line for each file of a partial backup that is durable, and that the server has found sound.
	progressFile = "progress"
	// filesAtOnce is for reading or writing. One core hashes less than a disk carries, and each file waits for its sync.
	filesAtOnce = 8
)

// progressLine is one of those.
type progressLine struct {
	Name          string
	Plain, Stored file
	Recipients    []string
}

// partial is a backup that is being taken. If the run breaks off, the next one keeps its files.
type partial struct {
	Backup
	to       Recipients
	kept     Backup // from earlier runs
	progress *os.File
	copied   int64
	mu       sync.Mutex // for the manifest and progress
}

func emptyBackup(dir string, to Recipients) Backup {
	return Backup{Dir: dir, manifest: manifest{Format: FormatFor(0), Files: map[string]file{}, Recipients: to.names, Encrypted: map[string]file{}}}
}

func (m manifest) enter(name string, plain, stored file) {
	m.Files[name] = plain
	if m.encrypted() {
		m.Encrypted[name] = stored
	}
}

func resume(dir string, to Recipients) (p *partial, err error) {
	p = &partial{Backup: emptyBackup(dir, to), kept: emptyBackup(dir, to), to: to}
	path, err := place(dir, progressFile)
	if err != nil {
		return nil, err
	}
	text, _ := os.ReadFile(path) // without it, all is copied again
	for line := range bytes.Lines(text) {
		var l progressLine
		if json.Unmarshal(line, &l) == nil && slices.Equal(l.Recipients, to.names) {
			p.kept.enter(l.Name, l.Plain, l.Stored)
		}
	}
	maps.DeleteFunc(p.kept.Files, func(name string, _ file) bool { return p.kept.touched(name) })
	if err := p.kept.removeOthers(); err != nil {
		return nil, err
	}
	p.progress, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return p, err
}

// removeOthers leaves in a partial backup's folder only its files and its progress.
func (b *Backup) removeOthers() error {
	ours := map[string]bool{filepath.Join(b.Dir, progressFile): true}
	for name := range b.Files {
		stored, _ := b.stored(name)
		ours[filepath.Join(b.Dir, stored)] = true
	}
	return filepath.WalkDir(b.Dir, func(path string, e os.DirEntry, err error) error {
		if err != nil || e.IsDir() || ours[path] {
			return err
		}
		return os.Remove(path)
	})
}

// fetch asks for the files that neither the last backup nor this one has.
func (p *partial) fetch(ctx context.Context, server transfer.Client, last *Backup) (end outcome, _ error) {
	has := map[string]file{soundItem: {}}
	if last.Complete {
		has[completeItem] = file{}
	}
	maps.Copy(has, last.Files)
	maps.Copy(has, p.kept.Files)

	savers, ctx := errgroup.WithContext(ctx)
	savers.SetLimit(filesAtOnce)
	stamp := make(chan int64, 1) // of the latest file: closed without one, unless that was sound
	err := server.Call(ctx, "backup", func(w *transfer.Writer) error { return w.Record(has) }, func(r transfer.Reader) error {
		return r.Read(&end, func(name string, size int64, content io.Reader) error {
			before, own := stamp, make(chan int64, 1)
			stamp = own
			if name == soundItem {
				return readStamp(content, before)
			}
			close(before)
			const room = 32 << 20
			relayed := newRelay(ctx, room)
			savers.Go(func() error { return p.save(name, relayed, own, nil) })
			p.copied += size
			err := relayed.take(content, size)
			relayed.end(err)
			return err
		})
	})
	close(stamp)
	saveErr := savers.Wait()
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return end, err // which names the server
	}
	return end, cmp.Or(saveErr, err)
}

func readStamp(content io.Reader, to chan<- int64) error {
	defer close(to)
	var stamp int64
	_, err := fmt.Fscan(content, &stamp)
	if err == nil {
		to <- stamp
	}
	return err
}

// save keeps no file that fails check, if there is one.
func (p *partial) save(name string, content io.Reader, stamp <-chan int64, check func(path string) error) error {
	if _, replaces := p.kept.Files[name]; replaces {
		stored, _ := p.kept.stored(name)
		if err := os.Remove(filepath.Join(p.Dir, stored)); err != nil {
			return err
		}
	}
	plain, stored, err := p.to.save(p.Dir, name, content)
	if err == nil && check != nil {
		err = check(filepath.Join(p.Dir, name))
	}
	if err != nil {
		return err
	}
	var sound bool
	plain.Stamp, sound = <-stamp
	p.mu.Lock()
	defer p.mu.Unlock()
	p.enter(name, plain, stored)
	if !sound {
		return nil
	}
	return json.NewEncoder(p.progress).Encode(progressLine{name, plain, stored, p.to.names})
}

// gather adds the files that the server has not sent, and removes those that it no longer has.
func (p *partial) gather(last *Backup, same []string) error {
	for _, name := range same {
		plain, kept := p.kept.Files[name]
		if kept {
			p.enter(name, plain, p.kept.Encrypted[name])
		} else if err := p.share(last, name); err != nil {
			return fmt.Errorf("%w; backups need a file system with hard links", err)
		}
	}
	return p.removeOthers()
}

// seal follows that, and makes the folder a durable backup.
func (p *partial) seal() error {
	text, _ := json.MarshalIndent(p.manifest, "", "\t") // it holds nothing that JSON could refuse
	if _, err := save(p.Dir, manifestFile, bytes.NewReader(text)); err != nil {
		return err
	}
	return cmp.Or(os.Remove(p.progress.Name()), syncDirs(p.Dir))
}

// share takes a file of the last backup by a hard link.
func (p *partial) share(last *Backup, name string) error {
	storedName, stored := last.stored(name)
	to, err := place(p.Dir, storedName)
	if err != nil {
		return err
	}
	p.enter(name, last.Files[name], stored)
	return os.Link(filepath.Join(last.Dir, storedName), to)
}
