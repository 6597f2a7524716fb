package roster

import (
	"errors"
	"io/fs"
	"os"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Files says where a side keeps its accounts. None of it is in the data folder, so no old disk rolls it back.
type Files struct {
	// Accounts is the passwd-file. The history lies beside it, where a command finds it with no server and no configuration.
	Accounts string
	// Memory begins the names of the files that only the server writes: its copy of the history, for
	// when it may not write beside the accounts, and the names that it knows. A command can do without.
	Memory string
	// Apart says that the peer may not have been heard. A command that needs it then changes nothing, and returns a NeedsPeer.
	Apart bool
}

func (f Files) historyPath() string     { return auth.RealPath(f.Accounts) + ".history" }
func (f Files) historyCopyPath() string { return f.Memory + ".history" }
func (f Files) namesPath() string       { return f.Memory + ".names" }
func (f Files) holdsPath() string       { return f.Memory + ".holds" }
func (f Files) idsPath() string         { return f.Memory + ".ids" }
func (f Files) listedPath() string      { return f.Memory + ".listed" }
func (f Files) aliasesPath() string     { return f.Memory + ".aliases" }

// Paths returns the files that a new machine needs, by names that an off-site copy stores.
func (f Files) Paths() map[string]string {
	return map[string]string{
		"accounts": auth.RealPath(f.Accounts), "accounts.history": f.historyPath(), "witness.history": f.historyCopyPath(),
		"witness.names": f.namesPath(), "witness.holds": f.holdsPath(), "witness.ids": f.idsPath(), "witness.aliases": f.aliasesPath(),
	}
}

// history returns all that this side has recorded. With an error, that is what could be read.
func (f Files) history() (history, error) {
	h, err := readHistory(f.historyPath())
	if f.Memory != "" {
		copied, _ := readHistory(f.historyCopyPath()) // the server repairs it from the other, or from its peer
		h.take(copied)
	}
	return h, err
}

// book is a side's files, open for a change.
type book struct {
	*auth.Editor
	Files
	history history
}

// edit saves the lines before the history, unless change calls record earlier.
// After a crash between the two, mail is deferred, and the same command finishes the work.
func (f Files) edit(change func(book) error) error {
	return auth.Edit(f.Accounts, func(e *auth.Editor) error {
		h, err := f.history()
		if err != nil {
			return err
		}
		b := book{e, f, h}
		if f.informed() {
			h.clearBlind()
		}
		if err := change(b); err != nil {
			return err
		}
		if err := b.Save(); err != nil {
			return err
		}
		return b.record()
	})
}

// command is edit for an operator's command. The server's own changes don't come here.
func (f Files) command(change func(book) error) error {
	return f.edit(func(b book) error {
		if err := change(b); err != nil {
			return err
		}
		return b.noteCommand()
	})
}

func (b book) record() error {
	text := b.history.String()
	if old, _ := os.ReadFile(b.historyPath()); string(old) == text {
		return nil
	}
	return b.WriteLike(b.historyPath(), text)
}

// entryOf returns the history's entry for an account, or a blank one.
func (b book) entryOf(name, key string) entry {
	e := b.history[key]
	e.Name, e.Key = name, key
	return e
}

// turning is entryOf for a removal or a rename.
func (b book) turning(name, key string) entry {
	e := b.entryOf(name, key)
	if e.Turn == 0 {
		e.Origin = origin{e.Began, b.informed()}
	}
	return e
}

// names is every name that either side has had, and that no command has removed. It stays text, since there
// may be 400,000. Each has a line: the name, and after a space the key if one was assigned.
// The aliases are kept in the same form, each with its account's key.
type names string

// compared begins the text once the peer's names are in it. No name begins with "#".
const compared = "#compared\n"

// informed reports whether this side is known to have heard its peer's names.
func (f Files) informed() bool {
	known, _ := f.readNames() // only the server's user may be able to
	return strings.HasPrefix(string(known), compared)
}

func (f Files) readNames() (names, error) {
	if f.Memory == "" {
		return "", nil
	}
	return readNames(f.namesPath())
}

func readNames(path string) (names, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return names(text), err
}

// all visits each name with its key.
func (n names) all(visit func(name, key string) bool) {
	for line := range strings.Lines(strings.TrimPrefix(string(n), compared)) {
		name, key, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		if !visit(name, auth.Account{Name: name, AssignedKey: key}.Key()) {
			return
		}
	}
}

func (n names) has(name, key string) bool {
	for other, othersKey := range n.all {
		if other == name && othersKey == key {
			return true
		}
	}
	return false
}

func writeName(to *strings.Builder, name, key string) {
	if to.WriteString(name); key != name {
		to.WriteString(" " + key)
	}
	to.WriteByte('\n')
}
