package auth

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// List returns the accounts of a passwd-file, in its order.
func List(path string) ([]Record, error) {
	lines, err := Lines(path)
	if err != nil {
		return nil, err
	}
	var records []Record
	for r := range lines {
		records = append(records, r)
	}
	return records, nil
}

// Lines is List, with each account's line as it is written.
func Lines(path string) (iter.Seq2[Record, string], error) {
	v, err := readVersion(path)
	if err != nil {
		return nil, err
	}
	return v.containing(""), nil
}

// Editor changes a passwd-file, which no other editor touches meanwhile.
type Editor struct {
	path    string
	info    os.FileInfo    // nil if there is no file yet
	lines   []string       // one that was deleted is ""
	index   map[string]int // of each account's first line; nil until it is needed
	changed bool
}

// RealPath follows symbolic links, as edits do, even to a file that is yet to be made.
func RealPath(path string) string {
	target, err := filepath.EvalSymlinks(path)
	if err == nil {
		return target
	}
	target, notALink := os.Readlink(path)
	if notALink != nil || !errors.Is(err, os.ErrNotExist) { // such as a loop
		return path
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(RealPath(filepath.Dir(path)), target)
	}
	return RealPath(target)
}

// Edit calls change, and then saves the file, which it creates if need be.
func Edit(path string, change func(*Editor) error) error {
	path = RealPath(path)
	// The lock is on the folder, because each edit makes a new file.
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("locking %s: %w", dir.Name(), err)
	}
	text, info, err := readFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if text != "" && !strings.HasSuffix(text, "\n") {
		text += "\n"
	}
	e := &Editor{path: path, info: info, lines: slices.Collect(strings.Lines(text))}
	if err := change(e); err != nil {
		return err
	}
	return e.Save()
}

// Exists reports whether there was a file.
func (e *Editor) Exists() bool { return e.info != nil }

// Find returns an account's line, or "". Of a bad line the record has what could be read.
func (e *Editor) Find(name string) (Record, string) {
	i, found := e.indexOf(Canonical(name))
	if !found {
		return Record{}, ""
	}
	r, _, _ := ParseLine(e.lines[i])
	r.Name = nameOf(e.lines[i])
	return r, e.lines[i]
}

func (e *Editor) indexOf(name string) (int, bool) {
	if e.index == nil {
		e.index = make(map[string]int, len(e.lines))
		for i, line := range slices.Backward(e.lines) {
			if IsAccountLine(line) {
				e.index[nameOf(line)] = i
			}
		}
	}
	i, found := e.index[name]
	return i, found
}

// KeysOnceOf returns the keys that were made for a name, and whose lines have another now.
func (e *Editor) KeysOnceOf(name string) (keys []string) {
	for _, line := range e.lines {
		if !strings.Contains(line, "key=") { // which spares most lines the parsing
			continue
		}
		if r, _, _ := ParseLine(line); r.Name != name && r.Name != "" && NameOf(r.Key()) == name {
			keys = append(keys, r.Key())
		}
	}
	return keys
}

// Put stores a line in place of its account's, or else at the end.
func (e *Editor) Put(line string) {
	i, found := e.indexOf(nameOf(line))
	if !found {
		e.index[nameOf(line)] = len(e.lines)
		e.lines, e.changed = append(e.lines, line), true
	} else if e.lines[i] != line {
		e.lines[i], e.changed = line, true
	}
}

// Records returns the accounts by name.
func (e *Editor) Records() map[string]Record {
	records := make(map[string]Record, len(e.lines))
	for _, line := range slices.Backward(e.lines) { // of two lines the first counts
		if r, _, _ := ParseLine(line); r.Name != "" {
			records[r.Name] = r
		}
	}
	return records
}

// PutAll is Put for many records, in one pass.
func (e *Editor) PutAll(records []Record) {
	e.index = nil
	at := make(map[string]int, len(records))
	for _, r := range records {
		at[r.Name] = -1
	}
	for i, line := range e.lines {
		if name := nameOf(line); at[name] < 0 {
			at[name] = i
		}
	}
	for _, r := range records {
		if e.changed = true; at[r.Name] < 0 {
			e.lines = append(e.lines, r.Line())
		} else {
			e.lines[at[r.Name]] = r.Line()
		}
	}
}

// Delete takes an account out.
func (e *Editor) Delete(name string) {
	matches := named(name)
	for i, line := range e.lines {
		if matches(line) {
			e.lines[i], e.changed = "", true
		}
	}
	delete(e.index, Canonical(name))
}

// Save writes the changes so far.
func (e *Editor) Save() error {
	if !e.changed {
		return nil
	}
	e.changed = false
	return e.WriteLike(e.path, cmp.Or(strings.Join(e.lines, ""), "\n")) // an empty one may pass for cut short
}

// WriteLike is Replace, for a file that is to have the owner and mode of the passwd-file.
func (e *Editor) WriteLike(path, text string) error { return Replace(path, text, e.info) }

// Add adds accounts to a passwd-file.
func Add(path string, records ...Record) error {
	return Edit(path, func(e *Editor) error {
		for _, r := range records {
			r, err := r.Checked()
			if err != nil {
				return err
			}
			if _, line := e.Find(r.Name); line != "" {
				return fmt.Errorf("%s is already in %s", r.Name, path)
			}
			e.Put(r.Line())
		}
		return nil
	})
}

func named(name string) func(line string) bool {
	name = Canonical(name)
	return func(line string) bool { return IsAccountLine(line) && nameOf(line) == name }
}
