package roster

import (
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// errDryRun keeps an edit from being saved.
var errDryRun = errors.New("it is a dry run")

// Set changes an account's quota, members or rules, and returns it as it then is.
func (f Files) Set(name string, s auth.Settings, dryRun bool) (r auth.Record, err error) {
	err = f.command(func(b book) error {
		find := func(name string) (auth.Record, string, error) {
			r, line := b.Find(name)
			if !b.isAccount(r, line) {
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
		e := b.entryOf(r.Name, r.Key())
		if s.ChangesQuotaOrMembers() {
			line, e.SetAt = auth.WithSettings(line, r), after(e.SetAt)
		}
		b.Put(auth.WithRules(line, s.Rules))
		e.State, e.Rules = active, e.Rules.after(s.Rules)
		b.history[e.Key] = e
		return nil
	})
	if errors.Is(err, errDryRun) {
		err = nil
	}
	return r, err
}

// chooseSettings returns the line, ours or the peer's, that has had the later `account set`. It is "" if there is nothing to choose.
func (b book) chooseSettings(e entry, listing listed) string {
	ours, theirs := b.linesOf(e, listing)
	switch before := b.history[e.Key]; {
	case e.SetAt.After(before.SetAt):
		return theirs
	case before.SetAt.After(e.SetAt):
		return ours
	}
	return ""
}

// putSettings gives an account the quota and the members of a line, in the file or, if it is removed, in what a restore brings back.
func (b book) putSettings(key, from string) {
	e := b.history[key]
	switch record, line := b.Find(e.Name); {
	case e.State == removed && e.Line != "":
		e.Line = withSettingsOf(e.Line, from)
		b.history[key] = e
	case !e.gone() && line != "" && record.Key() == key:
		b.Put(withSettingsOf(line, from))
	}
}

// withSettingsOf leaves the line as it is if from is "", or can't be read.
func withSettingsOf(line, from string) string {
	set, _, err := auth.ParseLine(from)
	if from == "" || err != nil {
		return line
	}
	return auth.WithSettings(line, set)
}
