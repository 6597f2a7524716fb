package auth

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// List returns the accounts of a passwd-file, in its order.
func List(path string) ([]Record, error) {
	v, err := readVersion(path)
	if err != nil {
		return nil, err
	}
	var records []Record
	for line := range strings.Lines(v.text) {
		if r, _, err := ParseLine(line); err == nil && IsAccountLine(line) {
			records = append(records, r)
		}
	}
	return records, nil
}

// Add adds accounts to a passwd-file, which it creates if need be.
func Add(path string, records ...Record) error {
	return edit(path, func(lines []string) ([]string, error) {
		for _, r := range records {
			r, err := r.Checked()
			if err != nil {
				return nil, err
			}
			if slices.ContainsFunc(lines, named(r.Name)) {
				return nil, fmt.Errorf("%s is already in %s", r.Name, path)
			}
			lines = append(lines, formatLine(r))
		}
		return lines, nil
	})
}

// SetPassword replaces an account's stored password, and keeps the rest of its line.
func SetPassword(path, name, stored string) error {
	return edit(path, func(lines []string) ([]string, error) {
		i := slices.IndexFunc(lines, named(name))
		if i < 0 {
			return nil, fmt.Errorf("%s: %w in %s", name, ErrUnknown, path)
		}
		fields := strings.Split(strings.TrimSuffix(lines[i], "\n"), ":")
		fields[passwordField] = stored
		lines[i] = strings.Join(fields, ":") + "\n"
		return lines, nil
	})
}

// Remove takes an account out of a passwd-file.
func Remove(path, name string) error {
	return edit(path, func(lines []string) ([]string, error) {
		if !slices.ContainsFunc(lines, named(name)) {
			return nil, fmt.Errorf("%s: %w in %s", name, ErrUnknown, path)
		}
		return slices.DeleteFunc(lines, named(name)), nil
	})
}

func named(name string) func(line string) bool {
	name = Canonical(name)
	return func(line string) bool { return IsAccountLine(line) && nameOf(line) == name }
}

// edit replaces the file in one step, so that a server never reads half of it.
func edit(path string, change func(lines []string) ([]string, error)) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// The lock is on the folder, because each edit makes a new file.
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("locking %s: %w", dir.Name(), err)
	}
	text, old, err := readFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if text != "" && !strings.HasSuffix(text, "\n") {
		text += "\n"
	}
	lines, err := change(slices.Collect(strings.Lines(text)))
	if err != nil {
		return err
	}
	if err := replace(path, strings.Join(lines, ""), old); err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	return dir.Sync()
}

// replace keeps the old file's owner and mode: root may edit what the server must read.
func replace(path, text string, old os.FileInfo) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(text)
	if old != nil {
		owner := old.Sys().(*syscall.Stat_t)
		err = errors.Join(err, file.Chown(int(owner.Uid), int(owner.Gid)), file.Chmod(old.Mode()))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
