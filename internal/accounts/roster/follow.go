package roster

import (
	"cmp"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// How our account file takes the changes that a comparison has found in the peer's.

type notApplied struct{ error }

func (e notApplied) Error() string {
	return "a command that was run on the peer can't be carried out, as the server must be able to write the account file and its folder: " + e.error.Error()
}

// follow carries out the peer's commands that we lack.
func (r *Roster) follow(v *view, theirs history, lines map[string]listed) error {
	entries := slices.DeleteFunc(slices.Collect(maps.Values(theirs)), func(e entry) bool { return e.reusesKeyOf(v.history[e.Key]) })
	for i, e := range entries {
		// The peer may be between writing its lines and its history. A change counts as heard only with the line that has it.
		if l := lines[e.Name]; !e.gone() && (l.Key != e.Key || l.Line == "") {
			entries[i].PasswordAt, entries[i].SetAt = v.history[e.Key].PasswordAt, v.history[e.Key].SetAt
		}
	}
	changes := func(e entry) bool { return v.history[e.Key].merged(e).shared() != v.history[e.Key].shared() }
	if !slices.ContainsFunc(entries, changes) {
		return nil
	}
	if err := r.file.Doubt(); err != nil {
		return notApplied{err}
	}
	err := r.files.editExisting(func(b book) error {
		for i, e := range entries {
			r.dropNamesake(b, e, !v.compared)
			entries[i] = r.upholdRemoval(b.history[e.Key], e, lines[e.Name])
		}
		// Removals come first, since a name may have gone to another key.
		slices.SortFunc(entries, func(x, y entry) int {
			if x.gone() == y.gone() {
				return x.At.Compare(y.At)
			} else if x.gone() {
				return -1
			}
			return 1
		})
		passwords, settings := map[string]string{}, map[string]string{}
		for i, e := range entries {
			passwords[e.Key], settings[e.Key] = b.choosePassword(e, lines[e.Name]), b.chooseSettings(e, lines[e.Name])
			if ours, chosen := b.history[e.Key], passwords[e.Key]; e.rivals(ours) && chosen != "" && auth.PasswordIn(chosen) != addedTwice {
				// It is dated as a new password, and so crosses even if the peer never sees both commands.
				passwords[e.Key], entries[i].PasswordAt = auth.WithPassword(chosen, addedTwice), ours.merged(e).PasswordAt.Add(1)
			}
		}
		renamed := b.takeRenamed(entries)
		for _, e := range entries {
			_, rules := b.history[e.Key].Rules.merged(e.Rules)
			if b.history[e.Key].compare(e) < 0 {
				if _, taken := b.Find(e.Name); renamed[e.Key] != "" && taken == "" {
					b.Put(renamed[e.Key])
				}
				e.Heard = true
				e = b.carryOut(e, lines[e.Name])
			}
			if b.lacksLine(e, lines[e.Name]) { // they are news again once it is back
				e.Rules, e.SetAt = b.history[e.Key].Rules, b.history[e.Key].SetAt
			}
			b.history.take(history{e.Key: e})
			b.putPassword(e.Key, passwords[e.Key])
			b.putSettings(e.Key, settings[e.Key])
			b.putRules(e.Key, b.asEditedSince(rules, e, lines[e.Name], !v.compared))
		}
		return nil
	})
	if err != nil {
		return notApplied{err}
	}
	return nil
}

// dropNamesake undoes an `account add` that has given out the key of the peer's account, so that its password opens nothing.
func (r *Roster) dropNamesake(b book, theirs entry, weAreNew bool) {
	ours := b.history[theirs.Key]
	if !ours.reusesKeyOf(theirs) && !(weAreNew && ours.mayReuseKeyOf(theirs)) {
		return
	}
	if record, line := b.Find(ours.Name); line != "" && record.Key() == ours.Key {
		b.Delete(ours.Name)
	}
	delete(b.history, ours.Key)
	r.log.Error("an account was added here by a side that didn't know of its name's earlier owner, and has been dropped: add it again. "+
		"Any mail that it took here is now under the earlier owner's key: find it in the mail log",
		"name", ours.Name, "earlier_owner", theirs.Name)
}

// carryOut changes no more of a line than a command would have, as the rest may have been edited here.
func (b book) carryOut(e entry, theirs listed) entry {
	ours, line := b.Find(e.Name)
	have := line != "" && ours.Key() == e.Key
	switch {
	case e.gone():
		if have && e.State == removed {
			e.Line = line
		}
		if have {
			b.Delete(e.Name)
		}
	case theirs.Key != e.Key || theirs.Line == "": // the line has gone missing there since
	case have && ours.FromDatabase:
		b.Put(lineAfter(e, line, theirs.Line))
	case have: // see choosePassword
	case line == "" || b.history[ours.Key()].gone():
		b.Put(lineAfter(e, b.history[e.Key].Line, theirs.Line))
	}
	return e
}

// lineAfter returns an account's line after the peer's command. That is the peer's, unless we have our own from a database.
// A command doesn't say whose listing is the later, so it brings no password, nor anything else that lets somebody in.
func lineAfter(e entry, ourLine, theirLine string) string {
	ours, _, _ := auth.ParseLine(ourLine)
	theirs, _, _ := auth.ParseLine(theirLine)
	if !ours.FromDatabase || !theirs.FromDatabase || theirs.Held != "" {
		return auth.WithPassword(theirLine, auth.PasswordIn(theirLine)) // which ends it with a line break
	}
	ours.Name, ours.AssignedKey = theirs.Name, theirs.AssignedKey
	accepted := e.At.After(e.Began) // any other command on such an account gives it its name
	if ours.ID != theirs.ID || ours.ID == "" && accepted && ours.Password != theirs.Password {
		ours = ours.AcceptedFor(theirs)
	}
	return auth.RestoredLike(ours.Line(), theirLine)
}

// linesOf returns each side's line of the account that the peer's entry is for, from its file or its history. One that is missing is "".
func (b book) linesOf(e entry, listing listed) (ours, theirs string) {
	before := b.history[e.Key]
	ours, theirs = before.Line, e.Line
	for _, name := range []string{e.Name, cmp.Or(before.Name, auth.NameOf(e.Key))} { // a new machine may have the renamed line, and no history
		if record, line := b.Find(name); !before.gone() && record.Key() == e.Key {
			ours = line
		}
	}
	if !e.gone() && listing.Key == e.Key {
		theirs = listing.Line
	}
	return ours, theirs
}

// addedTwice locks an account that may have been given to two people. It stands in the place of its password.
const addedTwice = "!added-twice"

const addedTwiceAdvice = "was added on both sides while they were apart, perhaps for two people, so it takes mail but no logins: " +
	"see whose mail it has, and run `twinbox account passwd`"

// rivals reports whether two sides have each added an account, and have neither a first nor a present password in common.
func (e entry) rivals(o entry) bool {
	common := func(hash string) bool { return hash != "" && (hash == o.FirstHash || hash == o.LastHash) }
	twice := e.onlyAdded() && o.onlyAdded() && !e.Began.Equal(o.Began)
	return twice && e.FirstHash != "" && o.FirstHash != "" && !common(e.FirstHash) && !common(e.LastHash)
}

// choosePassword returns the line, ours or the peer's, whose password an account is to have once the peer's command is
// carried out. That is the newer, or else the later command's. It is "" if there is nothing to choose.
func (b book) choosePassword(e entry, listing listed) string {
	before := b.history[e.Key]
	ours, theirs := b.linesOf(e, listing)
	record, _, _ := auth.ParseLine(ours)
	switch {
	case ours == "" || theirs == "" || record.FromDatabase && !before.gone():
		return ""
	case e.hasNewerPassword(before), !e.gone() && before.compare(e) < 0 && !before.hasNewerPassword(e):
		return theirs
	}
	return ours
}

// putPassword gives an account the password of a line, in the file or, if it is removed, in what a restore brings back.
func (b book) putPassword(key, from string) {
	e := b.history[key]
	switch record, line := b.Find(e.Name); {
	case from == "":
	case e.State == removed && e.Line != "":
		e.Line = auth.WithPassword(e.Line, auth.PasswordIn(from))
		b.history[key] = e
	case !e.gone() && line != "" && record.Key() == key && !record.FromDatabase && auth.PasswordIn(line) != auth.PasswordIn(from):
		b.Put(auth.WithPassword(line, auth.PasswordIn(from)))
	}
}
