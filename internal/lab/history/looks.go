package history

import (
	"cmp"
	"maps"
	"slices"
)

// checkLooks checks each view against what its server had to know, and could know, at the time.
func (a *account) checkLooks() {
	names := slices.Sorted(maps.Keys(a.messages))
	messages := make([]*message, len(names))
	for i, name := range names {
		messages[i] = a.messages[name]
	}
	for _, look := range a.looks {
		shown := map[string]int{}
		for _, entry := range look.View.Entries {
			shown[entry.Message]++
			a.checkEntry(look, entry, shown[entry.Message])
		}
		// checkEnd finds what is missing from the final views, whatever its folder.
		if look.View.Partial || look.Final || !a.folders.fixed(look.Folder) {
			continue
		}
		for i, m := range messages {
			due := m.single() && m.mustExist(look) && slices.Equal(m.folder.values(look), []string{look.Folder})
			if due && !a.holds(Visible, shown[names[i]] > 0 || m.mayHide(look)) {
				a.blame(Visible, a.about(names[i]), "missing from %v, after %v", look, m.origin)
			}
		}
	}
}

// checkEntry checks the nth entry that a view has for one message.
func (a *account) checkEntry(look *Event, entry Entry, nth int) {
	m := a.messages[entry.Message]
	if !a.holds(Once, m != nil && nth <= 1+len(m.copies)) {
		a.blame(Once, a.about(entry.Message), "%v shows more of it than was stored, at UID %d", look, entry.UID)
	}
	if m == nil || !m.single() {
		return
	}
	if removal := cmp.Or(m.removal(look), a.misplaced(m, look)); !a.holds(Deleted, removal == nil) {
		a.blame(Deleted, a.about(entry.Message), "%v shows it at UID %d, after %v", look, entry.UID, removal)
	}

	// Before the end a wrong folder or flag may be only stale, which is a different promise.
	moves, flags := Visible, Visible
	if look.Final {
		moves, flags = Moves, Flags
	}
	places := m.folder.values(look)
	if !a.holds(moves, slices.ContainsFunc(places, func(put string) bool { return a.folders.mayHold(put, look.Folder) })) {
		a.blame(moves, a.about(entry.Message), "%v shows it at UID %d, but it belongs in %q", look, entry.UID, places)
	}
	for _, name := range entry.Flags {
		m.flag(name) // so that a flag which nobody set is checked too
	}
	for name := range m.flags {
		set := slices.Contains(entry.Flags, name)
		if !a.holds(flags, slices.Contains(m.flagValues(name, look), set)) {
			a.blame(flags, a.about(entry.Message+" "+name), "%v has it set=%t at UID %d", look, set, entry.UID)
		}
	}
}
