package auth

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// recheck is how long an account is found without a look at the file.
	recheck = 10 * time.Millisecond
	// settle is how long a file must lie unchanged before it counts as whole.
	settle = 500 * time.Millisecond
	// settleCut replaces settle for a file that has only lost its last lines, since
	// that is also how it looks when whoever rewrites it has stalled.
	settleCut = 5 * time.Second
	// clockGrain covers the steps of a file's mtime: two writes within it may look like one.
	clockGrain = 20 * time.Millisecond
)

// File is a Source that follows a Dovecot passwd-file as it changes.
//
// The file may be rewritten in place, so what we read may be half of it. A new line is
// therefore believed at once, but a missing one only when the file has settled.
type File struct {
	path  string
	log   *slog.Logger
	mu    sync.Mutex // held while looking at the file
	state atomic.Pointer[fileState]
}

// fileState is immutable once it is stored.
type fileState struct {
	newest  version
	whole   version   // the last one that settled; it answers while newest is in doubt
	settles time.Time // when newest becomes whole
	err     error     // why it never will
	checked time.Time
}

type version struct {
	*table
	info os.FileInfo // nil if the file couldn't be read
	read time.Time

	unreadable error
}

// OpenFile reads a passwd-file, and logs its bad lines.
func OpenFile(path string, log *slog.Logger) (*File, error) {
	v, err := readVersion(path)
	if err != nil {
		return nil, err
	}
	f := &File{path: path, log: log}
	f.state.Store(&fileState{newest: v, whole: v, settles: v.after(settle)})
	f.logBadLines(v.bad, nil)
	return f, nil
}

// Find implements Source. If the file has just changed, a miss waits for it to settle.
func (f *File) Find(name string) (Record, error) {
	// While one caller reloads the file, the others go on with what they have.
	if time.Since(f.state.Load().checked) > recheck && f.mu.TryLock() {
		f.refresh()
		f.mu.Unlock()
	}
	if r, found, ended := f.state.Load().newest.resolve(name); found && ended {
		return r, nil
	}
	for patience := time.Now().Add(2 * settle); ; {
		f.mu.Lock()
		s := f.refresh()
		f.mu.Unlock()
		r, found, ended := s.newest.resolve(name)
		switch {
		case found && (ended || s.settled()):
			return r, nil
		case s.settled() && s.newest.mayMisspell(name):
			return Record{}, ErrBusy
		case s.settled():
			return Record{}, ErrUnknown
		case s.err == nil && s.settles.Before(patience):
			time.Sleep(time.Until(s.settles))
			continue
		}
		if r, found, _ := s.whole.resolve(name); found {
			return r, nil
		}
		return Record{}, ErrBusy
	}
}

// Current implements Follower.
func (f *File) Current(name string) (Record, error) {
	s := f.state.Load()
	r, found, ended := s.newest.find(name)
	if !(found && ended) && !s.settled() {
		r, found, _ = s.whole.find(name)
	}
	if !found {
		return Record{}, ErrUnknown
	}
	return r, nil
}

// Present returns a line that the file has now. Unlike Current it never goes by an earlier version,
// so a file that is empty, missing or unreadable has none.
func (f *File) Present(name string) (Record, bool) {
	f.Look()
	return f.state.Load().present(name)
}

// present takes a new last line without its end only once that has settled, as the rest may limit the login.
func (s *fileState) present(name string) (Record, bool) {
	r, found, ended := s.newest.find(name)
	if !found || ended || !s.checked.Before(s.newest.after(settle)) {
		return r, found
	}
	before, _, _ := s.whole.find(name)
	return r, before.Line() == r.Line()
}

// Doubt returns why an earlier version of the file stands in for it, or nil.
func (f *File) Doubt() error { return f.state.Load().err }

// Unreadable returns why the file couldn't be read at the last look, or nil.
func (f *File) Unreadable() error { return f.state.Load().newest.unreadable }

// Contents is what a file held when it was looked at. Two that are equal give the same answers.
type Contents struct {
	lines   *table
	settled bool
}

// Look reads the file if it has changed.
func (f *File) Look() Contents {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.refresh()
	return Contents{s.newest.table, s.settled()}
}

// Find returns an account by its canonical name.
func (c Contents) Find(name string) (Record, bool) {
	r, found, _ := c.lines.find(name)
	return r, found
}

// Claims reports whether a canonical address is a name or an alias. The zero Contents has none.
func (c Contents) Claims(address string) bool {
	if c.lines == nil {
		return false
	}
	_, found, _ := c.lines.resolve(address)
	return found
}

// BadLines returns those that let nobody in. The caller must not change them.
func (c Contents) BadLines() []BadLine { return c.lines.bad }

// Renamed reports whether a line has a key that was made for another name.
func (c Contents) Renamed(key string) bool { return c.lines.renamed[key] }

// All returns the accounts, each with its line.
func (c Contents) All() iter.Seq2[Record, string] { return c.lines.containing("") }

// WithAliases is All, but may leave out those that have none.
func (c Contents) WithAliases() iter.Seq2[Record, string] { return c.lines.containing(aliasesKey) }

// FromDatabase is All, but may leave out those that are not.
func (c Contents) FromDatabase() iter.Seq2[Record, string] { return c.lines.containing(databaseKey) }

func (s *fileState) settled() bool { return s.err == nil && !s.checked.Before(s.settles) }

// refresh looks at the file, and reads it if it has changed. The caller holds mu.
func (f *File) refresh() *fileState {
	s := *f.state.Load()
	now := time.Now()
	if s.newest.outdated(f.path) {
		v, err := readVersion(f.path)
		s.settles = v.after(settle)
		// A file that was renamed into place, and has left it again, never had the time to settle.
		if last := s.newest; s.err == nil && !os.SameFile(last.info, s.whole.info) && !os.SameFile(last.info, v.info) {
			s.whole = last
		}
		if err == nil && os.SameFile(v.info, s.whole.info) && len(v.text) < len(s.whole.text) {
			switch {
			case v.text == "", !strings.HasSuffix(v.text, "\n") && strings.HasSuffix(s.whole.text, "\n"):
				err = fmt.Errorf("accounts file %s is cut short; if it is meant so, end it with a line break", f.path)
			case strings.HasPrefix(s.whole.text, v.text):
				s.settles = v.after(settleCut)
			}
		}
		if err != nil && (s.err == nil || s.err.Error() != err.Error()) {
			f.log.Error("a passwd-file is in doubt: accounts read earlier are kept, and mail for unknown ones is deferred, but master users that it lacks are shut out", "error", err)
		}
		f.logBadLines(v.bad, s.newest.bad)
		if v.text == s.newest.text {
			v.table = s.newest.table // so that Contents stay equal
		}
		s.newest, s.err = v, err
	}
	s.checked = now
	if s.settled() {
		s.whole = s.newest
	}
	f.state.Store(&s)
	return &s
}

func (f *File) logBadLines(bad, before []BadLine) {
	if len(bad) > 0 && (len(bad) != len(before) || bad[0].Error() != before[0].Error()) {
		f.log.Error("a bad line lets nobody in; `twinbox config check` lists them all", "file", f.path, "bad_lines", len(bad), "first", bad[0].Error())
	}
}

func (v version) outdated(path string) bool {
	info, err := os.Stat(path)
	return err != nil || v.info == nil || !os.SameFile(info, v.info) ||
		info.Size() != v.info.Size() || !info.ModTime().Equal(v.info.ModTime()) ||
		v.read.Sub(info.ModTime()).Abs() < clockGrain
}

// after returns when the version will have been on disk for d.
func (v version) after(d time.Duration) time.Time {
	if v.info != nil {
		d -= max(v.read.Sub(v.info.ModTime()), 0)
	}
	return v.read.Add(d)
}

// readVersion always returns a table, which with an error is empty.
func readVersion(path string) (version, error) {
	v := version{read: time.Now()}
	text, info, readErr := readFile(path)
	t, parseErr := newTable(text)
	v.table, v.info = t, info
	if err := errors.Join(readErr, parseErr); err != nil {
		v.unreadable = fmt.Errorf("accounts file %s: %w", path, err)
	}
	return v, v.unreadable
}

func readFile(path string) (string, os.FileInfo, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", nil, err
	}
	defer file.Close()
	// Taken before the read, so that a write during it shows as a change.
	info, err := file.Stat()
	if err != nil {
		return "", nil, err
	}
	var text strings.Builder
	text.Grow(int(info.Size()))
	if _, err := io.Copy(&text, file); err != nil {
		return "", nil, err
	}
	clean, err := CleanText(text.String())
	return clean, info, err
}

// CleanText returns lines of names or passwords without what an editor has put before them, or says why they would be misread.
func CleanText(text string) (string, error) {
	if err := checkText(text); err != nil {
		return "", err
	}
	return strings.TrimPrefix(text, byteOrderMark), nil
}

// byteOrderMark is what editors on Windows put before the first name.
const byteOrderMark = "\ufeff"

// checkText refuses a file whose lines would be misread, so that mail for its accounts would bounce.
func checkText(text string) error {
	if strings.HasPrefix(text, "\xff\xfe") || strings.HasPrefix(text, "\xfe\xff") {
		return errors.New("it is in UTF-16; save it as UTF-8")
	}
	number := 0
	for line := range strings.Lines(text) {
		number++
		if strings.Contains(strings.TrimRight(line, " \t\r\n"), "\r") {
			return fmt.Errorf("line %d goes on after a carriage return; end each line with LF or CRLF", number)
		}
	}
	return nil
}
