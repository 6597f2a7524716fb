package roster

import (
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/frontend/auth"
)

// errDryRun keeps an edit from being saved.
var errDryRun = errors.New("it is a dry run")

// Set changes an account's quota or members, and returns it as it then is.
func (f Files) Set(name string, s auth.Settings, dryRun bool) (r auth.Record, err error) {
	err = f.edit(func(b book) error {
		find := func(name string) (auth.Record, string, error) {
			r, line := b.Find(name)
			if line == "" || b.history[r.Key()].gone() {
				return r, "", b.unknown(name)
			}
			return r, line, nil
		}
		var line string
		if r, line, err = find(name); err != nil {
			return err
		}
		if _, _, err := auth.ParseLine(line); err != nil { // what can't be read would be written away
			return fmt.Errorf("first mend the line of %s: %w", name, err)
		}
		if err := s.Apply(&r, func(member string) (string, error) {
			m, _, err := find(member)
			if err != nil {
				return "", err
			}
			return m.Key(), nil
		}); err != nil {
			return err
		}
		if dryRun {
			return errDryRun
		}
		b.Put(auth.WithSettings(line, r))
		e := b.entryOf(r.Name, r.Key())
		e.State, e.SetAt = active, after(e.SetAt)
		b.history[e.Key] = e
		return nil
	})
	if errors.Is(err, errDryRun) {
		err = nil
	}
	return r, err
}

// copySettings takes the quota and the members from the peer's line, if its `account set` is the later.
func (b book) copySettings(e entry, theirs listed) {
	ours, line := b.Find(b.history[e.Key].merged(e).Name) // we may have renamed it meanwhile
	set, _, err := auth.ParseLine(theirs.Line)
	if err == nil && line != "" && ours.Key() == e.Key && theirs.Key == e.Key && e.SetAt.After(b.history[e.Key].SetAt) {
		b.Put(auth.WithSettings(line, set))
	}
}
