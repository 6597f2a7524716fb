package merge

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// ScriptSet is an account's scripts, as they come from outside the pair or leave it.
type ScriptSet struct {
	Texts  map[string]string // by name
	Active string
}

// ScriptSet returns the parcel's scripts.
func (p *Parcel) ScriptSet() ScriptSet {
	set := ScriptSet{Texts: map[string]string{}}
	for _, n := range p.Scripts { // the choice comes last
		if _, known := set.Texts[n.Text]; n.Kind == mailbox.ActiveScript && known {
			set.Active = n.Text
		} else if n.Kind == mailbox.Script && n.Exists {
			set.Texts[n.Name] = n.Text
		}
	}
	return set
}

// ScriptsInUse returns an account's scripts if one has been chosen. If not, that costs no read.
func (a *Account) ScriptsInUse() ScriptSet {
	l := a.Ledger
	if !l.Filtered {
		return ScriptSet{}
	}
	choice := l.Note(activeKey)
	set := ScriptSet{Texts: map[string]string{}}
	for _, n := range l.Notes(mailbox.Script) {
		if n.Exists {
			set.Texts[n.Name] = n.Text
		}
	}
	// An import may have left out the script that it chose. If a client has deleted it, none is active.
	if _, exists := set.Texts[choice.Text]; exists || choice.Imported {
		set.Active = choice.Text
	}
	return set
}

var errEdited = errors.New("it has been changed here")

// ImportScripts makes the scripts follow another server's, and says which could not. What a
// client has changed here stays, so an import after the switch undoes nothing.
func (a *Account) ImportScripts(from ScriptSet) (refused []error) {
	follow := func(key mailbox.NoteKey, text string, exists bool) error {
		switch held := a.Ledger.Note(key); {
		case held.Text == text && held.Exists == exists:
		case held.Changed != 0 && !held.Imported:
			return errEdited
		case a.checkScriptOrder() != nil:
			return mailbox.ErrScriptsAhead
		default:
			a.writeNote(mailbox.Note{NoteKey: key, Text: text, Exists: exists, Imported: true})
		}
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(from.Texts)) {
		err := a.CheckScript(name, int64(len(from.Texts[name])))
		if err == nil {
			err = follow(scriptKey(name), from.Texts[name], true)
		}
		if err != nil {
			refused = append(refused, fmt.Errorf("did not take the script %q: %w", name, err))
		}
	}
	if err := follow(activeKey, from.Active, from.Active != ""); err != nil {
		refused = append(refused, fmt.Errorf("did not take the choice of the active script: %w", err))
	}
	for _, n := range a.Scripts() {
		if _, kept := from.Texts[n.Name]; !kept && n.Imported && n.Name != a.ActiveScript().Name {
			_ = follow(n.NoteKey, "", false) // it has not been changed here
		}
	}
	return refused
}

// RestoreScripts adds those that the account lacks, and says which it could not. It activates none: that could forward or reject mail.
func (a *Account) RestoreScripts(from ScriptSet) (refused []error) {
	for _, name := range slices.Sorted(maps.Keys(from.Texts)) {
		if a.Ledger.Note(scriptKey(name)).Exists {
			continue
		}
		if err := a.PutScript(name, from.Texts[name]); err != nil {
			refused = append(refused, fmt.Errorf("did not restore the script %q: %w", name, err))
		}
	}
	return refused
}
