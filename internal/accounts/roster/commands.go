package roster

import (
	"cmp"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// The commands change one side's files, and most need no server: see apart.go. Add and Remove may be repeated once on the
// side that heard of them from its peer, as scripts run them on both sides in turn.

// Add adds an account. password is the one that r has stored. A name whose line had only gone
// missing gets its mail back, and a name that was removed gets a new key and no mail.
func (f Files) Add(r auth.Record, password string) error {
	r, err := r.Checked()
	if err != nil {
		return err
	}
	return f.command(func(b book) error {
		for i, member := range r.Members {
			r.Members[i] = b.keyFor(auth.NameOf(member))
		}
		r.AssignedKey = b.keyFor(r.Name)
		r.Succeed(b.formerIDs(r.Name))
		e := b.entryOf(r.Name, r.Key())
		r.Rules = r.Rules.With(e.Rules.changes())
		if old, line := b.Find(r.Name); line != "" && old.Key() == r.Key() {
			if auth.Matches(old.Password, r.Name, password) {
				r.Password = old.Password
			}
			old.Aliases = old.DirectAliases()
			if e.Added && old.Line() == r.Line() && b.repeats(e) {
				return nil
			}
			return auth.Exists("%s is already in %s", r.Name, f.Accounts)
		}
		if b.owner(r.Name) == "" {
			if err := cmp.Or(b.checkFresh(r.Name), b.checkHeard(r.Name, r.Key())); err != nil {
				return err
			}
			e.Fresh = f.informed()
		}
		b.displaceUsurper(r.Name)
		b.Put(r.Line())
		e = e.becomes(active)
		e.Blind = e.Blind || e.Began.IsZero() && f.Memory != "" && !f.informed()
		e.FirstHash = cmp.Or(e.FirstHash, auth.HashID(r.Name+r.Password))
		e.Added, e.Began, e.PasswordAt = true, cmp.Or(e.Began, e.At), after(e.PasswordAt)
		b.history[e.Key] = e
		return nil
	})
}

// SetPassword replaces an account's stored password, and keeps the rest of its line.
func (f Files) SetPassword(name, stored string) error {
	return f.SetPasswordAlike(name, stored, stored)
}

// SetPasswordAlike is SetPassword for a caller that also has the password as Add would have stored it.
func (f Files) SetPasswordAlike(name, stored, alike string) error {
	return f.command(func(b book) error {
		r, line := b.Find(name)
		if !b.isAccount(r, line) {
			return b.unknown(name)
		}
		if r.FromDatabase {
			return auth.ErrFromDatabase
		}
		b.Put(auth.WithPassword(line, stored))
		e := b.entryOf(r.Name, r.Key()).becomes(active)
		e.PasswordAt, e.LastHash = after(e.PasswordAt), auth.HashID(r.Name+alike)
		b.history[e.Key] = e
		return nil
	})
}

// Remove retires an account, even if its line has gone missing.
func (f Files) Remove(name string) error {
	name = auth.Canonical(name)
	return f.command(func(b book) error {
		r, line := b.Find(name)
		key := b.owner(name)
		switch {
		case key != "" && f.Apart && !f.informed():
			return RemovingUnmet
		case key != "":
			e := b.turning(name, key).becomes(removed)
			if r.Key() == key {
				e.Line = line
			}
			b.history[key] = e
			if err := b.record(); err != nil {
				return err
			}
		case line != "": // an earlier try broke off, or the line was put back by hand
		case !slices.ContainsFunc(b.history.byName()[name], b.repeats):
			return b.unknown(name)
		}
		b.Delete(name)
		return nil
	})
}

// Restore gives a removed account its name, its line and its mail back.
// It reports whether this side had the line; if not, the account has no password.
func (f Files) Restore(r auth.Removed) (whole bool, err error) {
	err = f.command(func(b book) error {
		e := b.history[r.Key]
		if e.State != removed {
			return fmt.Errorf("%s has just been restored or erased", r.Name)
		} else if b.owner(r.Name) != "" {
			return auth.ErrNameInUse
		} else if f.Apart && !e.removedOnlyHere() {
			return Restoring
		} else if err := b.checkHeard(r.Name, r.Key); err != nil {
			return err
		}
		whole = e.Line != ""
		b.displaceUsurper(r.Name)
		id := auth.IDIn(e.Key)
		blank := auth.Record{Account: auth.Account{Name: e.Name, AssignedKey: e.Key}, FromDatabase: id != "", ID: id}
		b.Put(auth.Restored(cmp.Or(e.Line, blank.Line()), e.At, e.Origin.Began))
		e = e.becomes(active)
		e.Began = e.At
		b.history[e.Key] = e
		return nil
	})
	return whole, err
}

// Erase makes a removal final, unless the account has been restored or removed anew since r was read.
// The caller has heard the peer.
func (f Files) Erase(r auth.Removed) error {
	return f.command(func(b book) error { return b.erase(r) })
}

func (b book) erase(r auth.Removed) error {
	e := b.history[r.Key]
	if !e.gone() || !e.At.Equal(r.At) {
		return fmt.Errorf("the record of %s has just changed; try again", r.Name)
	}
	e = e.becomes(erased)
	e.ErasedBy = r.ErasedBy
	b.history[r.Key] = e
	return nil
}

// Removed returns the removed accounts, the latest last.
func (f Files) Removed() ([]auth.Removed, error) {
	h, err := f.history()
	return h.removed(), err
}

// isAccount reports whether what Find has returned is a line that commands may act on.
func (b book) isAccount(r auth.Record, line string) bool {
	return b.isAccountGiven(b.history.leftNames(), r, line)
}

// isAccountGiven is isAccount for a caller that asks of many, and so keeps the history's leftNames.
func (b book) isAccountGiven(left map[string]bool, r auth.Record, line string) bool {
	return line != "" && !b.history[r.Key()].gone() && !b.usurps(r, left)
}

// usurps is the history's. A command that can't tell which lines have been served takes it that this one has.
func (b book) usurps(r auth.Record, left map[string]bool) bool {
	if !left[r.Name] || b.Memory == "" {
		return false
	}
	known, err := b.readNames()
	return err == nil && b.history.usurps(r, left, known)
}

// displaceUsurper comes before a name's line is replaced. The peer's file may have that line too, and may even have taken mail by it.
func (b book) displaceUsurper(name string) {
	if r, line := b.Find(name); line != "" && b.usurps(r, b.history.leftNames()) {
		e := displacedOwner(r.Key())
		for _, former := range b.history.formerOwners(name) { // a command with no --key must not take it for the last owner
			if at := b.history[former.Key].At; !at.After(e.At) {
				e.At = at.Add(-1)
			}
		}
		b.history[e.Key] = e
	}
}

// owner returns the key of the account that has a name, or "" if none has.
func (b book) owner(name string) string {
	if r, line := b.Find(name); b.isAccount(r, line) {
		return r.Key()
	}
	for _, e := range b.history {
		if e.Name == name && e.State == active {
			return e.Key
		}
	}
	known, _ := b.readNames() // only the server's user may be able to
	for other, key := range known.all {
		if other == name && b.history.allows(name, key) {
			return key
		}
	}
	return ""
}

// keyFor returns the key that a name has, or would get if it were added.
func (b book) keyFor(name string) string {
	return cmp.Or(b.owner(name), auth.NextKey(name, b.formerOwners(name)))
}

// formerOwners adds the renamed accounts that only the file tells of, as it does on a new machine.
func (b book) formerOwners(name string) []auth.Removed {
	former := b.history.formerOwners(name)
	for _, key := range b.KeysOnceOf(name) {
		former = append(former, auth.Removed{Key: key})
	}
	return former
}

// repeats reports whether a command was run on the peer and not yet here, and notes that now it has been.
func (b book) repeats(e entry) bool {
	heard := e.Heard
	if heard {
		e.Heard = false
		b.history[e.Key] = e
	}
	return heard
}

func (b book) unknown(name string) error {
	return fmt.Errorf("%s: %w in %s", name, auth.ErrUnknown, b.Accounts)
}
