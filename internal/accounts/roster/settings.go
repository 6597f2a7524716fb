package roster

import (
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// errDryRun keeps an edit from being saved.
var errDryRun = errors.New("it is a dry run")

// Set changes the quota, members or rules of all those accounts or of none, and returns them as they then are.
func (f Files) Set(names []string, s auth.Settings, dryRun bool) ([]auth.Record, error) {
	records := make([]auth.Record, len(names))
	err := f.command(func(b book) (err error) {
		left := b.history.leftNames()
		for i, name := range names {
			records[i], err = b.trySettings(left, name, s)
			if err != nil && len(names) > 1 {
				return fmt.Errorf("nothing was changed: %s: %w", name, err)
			} else if err != nil {
				return err
			}
		}
		if dryRun {
			return errDryRun
		}
		for _, r := range records {
			before, line := b.Find(r.Name)
			parts := s.Parts(before, r)
			e := b.entryOf(r.Name, r.Key())
			if s.ChangesQuotaOrMembers() {
				line, e.SetAt = auth.WithSettings(line, r), after(e.SetAt)
			}
			b.Put(auth.WithRules(line, parts))
			e.State, e.Rules = active, e.Rules.after(parts)
			b.history[e.Key] = e
		}
		return nil
	})
	if errors.Is(err, errDryRun) {
		err = nil
	}
	return records, err
}

// trySettings returns an account as it would be. left is the history's leftNames.
func (b book) trySettings(left map[string]bool, name string, s auth.Settings) (auth.Record, error) {
	r, line := b.Find(name)
	if !b.isAccountGiven(left, r, line) {
		return r, b.unknown(name)
	}
	if _, _, err := auth.ParseLine(line); err != nil { // what can't be read would be written away
		return r, fmt.Errorf("first mend the line of %s: %w", name, err)
	}
	err := s.Apply(&r, func(member string) (string, error) {
		m, line := b.Find(member)
		if !b.isAccountGiven(left, m, line) {
			return "", b.unknown(member)
		}
		return m.Key(), nil
	})
	return r, err
}

// chooseSettings returns a line with the quota and the members that both sides' commands make. It is "" if there is nothing to choose.
func (b book) chooseSettings(e entry, listing listed) string {
	ours := b.history[e.Key]
	if ours.SetAt.Equal(e.SetAt) && (e.SetAt.IsZero() || ours.Rules == e.Rules) {
		return ""
	}
	ours.Line, e.Line = b.linesOf(e, listing)
	return ours.settingsWith(e)
}

// settingsWith returns the Line that has had the later `account set`, with each part that only the other's commands have changed.
// It is "" if that Line is. The rest is as in that line, where it may have been edited by hand, or set by 1.1.0.
func (e entry) settingsWith(o entry) string {
	if o.SetAt.After(e.SetAt) {
		e, o = o, e
	}
	return auth.WithParts(e.Line, o.Rules.beyond(e.Rules))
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
