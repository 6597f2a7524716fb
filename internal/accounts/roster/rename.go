package roster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Rename gives an account another name. Its key stays, and with it the mail and the memberships.
func (f Files) Rename(from, to string) error {
	to = auth.Canonical(to)
	return f.command(func(b book) error {
		r, line := b.Find(from)
		if !b.isAccount(r, line) {
			if e := b.history[b.owner(to)]; e.hasHad(auth.Canonical(from)) && b.repeats(e) {
				return nil
			}
			return b.unknown(from)
		}
		if _, taken := b.Find(to); taken != "" || b.owner(to) != "" {
			return auth.Exists("%s is an account already", to)
		}
		if err := auth.CheckRename(r.Key(), to, b.formerOwners(to)); err != nil {
			return err
		}
		if err := cmp.Or(f.refuseApart(Renaming), b.checkHeard(to, r.Key())); err != nil {
			return err
		}
		b.Delete(from)
		b.Put(auth.Renamed(line, to))
		b.history[r.Key()] = b.turning(r.Name, r.Key()).renamedTo(to)
		return nil
	})
}

// renamedTo takes a turn of its own, so that a new password on a side that hasn't heard doesn't undo it.
func (e entry) renamedTo(name string) entry {
	next := e.becomes(active)
	next.Turn, next.undoing = e.nextTurn()
	next.Name, next.Formerly, next.Began = name, strings.Join(e.names(), " "), next.At
	next.Next = 0 // until both sides have heard
	return next
}

// names returns all that an account has had.
func (e entry) names() []string {
	return slices.Compact(slices.Sorted(slices.Values(append(strings.Fields(e.Formerly), e.Name, auth.NameOf(e.Key)))))
}

func (e entry) hasHad(name string) bool {
	return e.Name == name || auth.NameOf(e.Key) == name || slices.Contains(strings.Fields(e.Formerly), name)
}

// allows reports whether a key can have a name: no command has removed it, or given it another.
func (h history) allows(name, key string) bool {
	e := h[key]
	return !e.gone() && cmp.Or(e.Name, name) == name
}

// gives reports whether a command has given a name to a key, which still has it.
func (h history) gives(name, key string) bool { return h[key].State == active && h[key].Name == name }

// formerOwners returns the keys that have had a name, and have lost it by a removal or a rename.
func (h history) formerOwners(name string) (former []auth.Removed) {
	for _, e := range h {
		if !h.allows(name, e.Key) && e.hasHad(name) {
			former = append(former, auth.Removed{Key: e.Key, Notes: e.Notes})
		}
	}
	return former
}

// leftNames returns the names that a removal or a rename has taken from a key.
func (h history) leftNames() map[string]bool {
	left := map[string]bool{}
	for _, e := range h {
		if !e.gone() && e.Formerly == "" {
			continue
		}
		for _, name := range e.names() {
			if !h.allows(name, e.Key) {
				left[name] = true
			}
		}
	}
	return left
}

// usurps reports whether a line has been written in, with no key, for a name whose earlier owner had a key of another name. It would
// get that owner's UIDVALIDITYs. One that this side has served already is left alone. left is h.leftNames().
func (h history) usurps(r auth.Record, left map[string]bool, known names) bool {
	return left[r.Name] && r.Key() == r.Name && !r.FromDatabase && h[r.Name].Key == "" && !known.has(r.Name, r.Name)
}

// takeRenamed takes out the lines that the peer's commands have renamed, and returns them by key, under
// their new names. That comes before any other command, which may have given the old name to somebody else.
func (b book) takeRenamed(theirs []entry) map[string]string {
	lines := map[string]string{}
	for _, e := range theirs {
		before := cmp.Or(b.history[e.Key].Name, auth.NameOf(e.Key))
		if b.history[e.Key].compare(e) >= 0 {
			continue
		}
		for _, name := range append(e.names(), before) {
			if ours, line := b.Find(name); name != e.Name && line != "" && ours.Key() == e.Key {
				// A line that came without its history, as on a new machine, may be of any age. The peer's takes its place.
				if b.Delete(name); name == before {
					lines[e.Key] = auth.Renamed(line, e.Name)
				}
			}
		}
	}
	return lines
}

// NameNow implements auth.Renamer.
func (r *Roster) NameNow(key string) string {
	return cmp.Or(r.view.Load().history[key].Name, auth.NameOf(key))
}

// FormerOwners returns each key that has lost a name, once for each such name. With no Accounts it reads only the server's copy.
func (f Files) FormerOwners() (former []auth.Removed, err error) {
	var h history
	if f.Accounts == "" {
		h, err = readHistory(f.historyCopyPath())
	} else {
		h, err = f.history()
	}
	for _, e := range h {
		for _, name := range e.names() {
			if !h.allows(name, e.Key) {
				r := auth.Removed{Name: name, Key: e.Key, Notes: e.Notes}
				if e.gone() {
					line, _, _ := auth.ParseLine(e.Line) // an erased account has none
					r.At, r.Password = e.At, line.Password
				}
				if e.State == removed {
					r.Added = e.Origin.Began
				}
				former = append(former, r)
			}
		}
	}
	return former, err
}

// renameUnconfirmed reports whether a side may still file mail for an earlier name under this key.
func (e entry) renameUnconfirmed() bool { return e.Formerly != "" && e.Next == 0 }

// checkHeard fails if a name can't go to a key yet, as the peer may not have heard that another has left it.
// A side that has no witness has never run, and a bare file, with no configuration, is the operator's own affair.
func (b book) checkHeard(name, key string) error {
	for _, e := range b.history {
		unconfirmed := e.Key != key && e.Next == 0 && !b.history.allows(name, e.Key)
		if unconfirmed && e.hasHad(name) && b.hasRun() {
			return fmt.Errorf("%s: %w", name, auth.ErrRenameUnheard)
		}
	}
	return nil
}

// Renamed returns the accounts whose rename has yet to be confirmed, under their new names. The caller must not change them.
func (r *Roster) Renamed() []auth.Removed { return r.view.Load().renamed }

// NoteRenamed confirms a rename, with its Next.
func (r *Roster) NoteRenamed(ctx context.Context, account auth.Removed) error {
	return r.Note(ctx, account)
}

func (h history) renamed() (all []auth.Removed) {
	for _, e := range h {
		if e.renameUnconfirmed() {
			all = append(all, auth.Removed{Name: e.Name, Key: e.Key, At: e.At, Notes: e.Notes})
		}
	}
	return all
}
