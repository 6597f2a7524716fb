package backup

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A file that has rotted would spoil every later backup that shares it, though the server has a good copy. To read
// them all would make each run cost the whole store. So a run reads those that have been touched, and a share of
// the others, in turn. After any damage it trusts none. See journal/backups-that-cost-what-is-new.md.
const (
	rotaRuns    = 60       // read everything once
	smallBackup = 16 << 20 // bytes, up to which each run does
	// damageFile, beside the backups, says that a check or a restore has met damage since the last run.
	damageFile = "damage-found"
)

// A rota is whose turn it is.
type rota struct {
	After string `json:"after"` // the last file that had one
	Owed  int64  `json:"owed"`  // bytes that were too few for the next

	// When this lap began, and since when every file has been read or written. Each is zero if that is not known.
	Began   time.Time `json:"began,omitzero"`
	Checked time.Time `json:"checked,omitzero"`
}

// advance returns the files of one run.
func (r *rota) advance(files map[string]file) (due []string) {
	names := slices.Sorted(maps.Keys(files))
	var total int64
	for _, f := range files {
		total += f.Size
	}
	if total <= smallBackup {
		r.Began, r.Checked = time.Now(), time.Now()
		return names
	}
	r.Owed = min(r.Owed+total/rotaRuns+1, total)
	next, _ := slices.BinarySearch(names, r.After+"\x00")
	for _, name := range slices.Concat(names[next:], names[:next]) {
		if files[name].Size > r.Owed {
			break
		}
		if name <= r.After {
			r.Began, r.Checked = time.Now(), r.Began
		}
		due, r.After, r.Owed = append(due, name), name, r.Owed-files[name].Size
	}
	return due
}

// dropRotten takes out of Files those that it finds damaged.
func (b *Backup) dropRotten() {
	due := b.Rota.advance(b.Files)
	for name := range b.Files {
		if b.touched(name) {
			due = append(due, name)
		}
	}
	slices.Sort(due)
	_, noDamage := os.Stat(b.damagePath())
	if noDamage == nil || b.dropAmong(slices.Compact(due)) {
		b.dropAmong(slices.Collect(maps.Keys(b.Files)))
	}
}

// dropAmong also notes the times of those that are sound, so that they no longer count as touched.
func (b *Backup) dropAmong(names []string) (found bool) {
	rotten, times := make([]bool, len(names)), make([]int64, len(names))
	var readers errgroup.Group
	readers.SetLimit(filesAtOnce)
	for i, name := range names {
		readers.Go(func() error {
			times[i], rotten[i] = b.modified(name), b.rotten(name)
			return nil
		})
	}
	_ = readers.Wait() // none fails
	asStored := b.Files
	if b.encrypted() {
		asStored = b.Encrypted
	}
	for i, name := range names {
		f := asStored[name]
		f.Modified = times[i]
		asStored[name] = f
		if rotten[i] {
			delete(b.Files, name)
		}
	}
	return slices.Contains(rotten, true)
}

// rotten reads a file as it is stored.
func (b *Backup) rotten(name string) bool {
	stored, want := b.stored(name)
	content, err := os.Open(filepath.Join(b.Dir, stored))
	if err != nil {
		return true
	}
	defer content.Close()
	got, err := pass(io.Discard, content)
	return err != nil || !got.sameBytes(want)
}

// touched reports whether a file has gone or been written to, or there is no telling.
func (b *Backup) touched(name string) bool {
	_, f := b.stored(name)
	return f.Modified == 0 || f.Modified != b.modified(name)
}

func (b *Backup) modified(name string) int64 {
	stored, f := b.stored(name)
	return modified(filepath.Join(b.Dir, stored), f.Size)
}

// modified returns 0 unless there is a file of that size.
func modified(path string, size int64) int64 {
	info, err := os.Stat(path)
	if err != nil || info.Size() != size {
		return 0
	}
	return info.ModTime().UnixNano()
}

func (b *Backup) damagePath() string { return filepath.Join(b.Dir, "..", damageFile) }

// noteDamage leaves word for the next run, and returns what to tell the operator.
func (b *Backup) noteDamage() string {
	if os.WriteFile(b.damagePath(), nil, 0o600) != nil {
		return "and so may the next, unless you create the file " + b.damagePath()
	}
	return "but the next one won't"
}
