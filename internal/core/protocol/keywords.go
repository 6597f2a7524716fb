package protocol

import (
	"cmp"
	"slices"
)

// Each line of the log travels with all of its message's flags. So a backlog that is heavy with keywords gets a glossary too.
// That lasts until the log has all been sent, and until then neither side may drop the account from memory.

// heavyKeywords is how many bytes of them a chunk must have to begin a glossary.
const heavyKeywords = 4 << 10

// abridgeChanges is for a message that is about to leave.
func (a *Account) abridgeChanges(m *Message) {
	through := cmp.Or(m.Through, a.sent)
	if a.keywords.said != nil || a.beginsGlossary(m) {
		a.keywords.abridgeChanges(m, through < a.Ledger.Own)
	}
}

func (a *Account) beginsGlossary(m *Message) bool {
	if len(m.Changes) == 0 || !a.bothSound() {
		return false
	}
	var bytes int64
	for i := range m.Changes {
		if fact := m.Changes[i].Message; fact != nil {
			bytes += fact.KeywordBytes()
		}
	}
	return bytes >= heavyKeywords || a.setting.Small
}

// abridgeChanges moves the names of the changes' flags to a glossary.
func (w *words) abridgeChanges(m *Message, goesOn bool) {
	g := w.glossary()
	m.Changes, m.Keywords, g.GoesOn = slices.Clone(m.Changes), g, goesOn
	for i := range m.Changes {
		if m.Changes[i].Message == nil {
			continue
		}
		bare := *m.Changes[i].Message
		bare.Flags = slices.Clone(bare.Flags) // the ledger may still have them
		for j := range bare.Flags {
			w.say(g, bare.Flags[j].Name)
			bare.Flags[j].Name = ""
		}
		m.Changes[i].Message = &bare
	}
	if !goesOn {
		w.said = nil
	}
}

// restoreChanges undoes abridgeChanges, and is otherwise like restore.
func (w *words) restoreChanges(m *Message) bool {
	g := m.Keywords
	if g == nil {
		return true
	}
	all, fits := w.hear(g, g.GoesOn)
	numbers := g.Numbers
	for i := range m.Changes {
		fact := m.Changes[i].Message
		if fact == nil {
			continue
		}
		for j := range fact.Flags {
			if len(numbers) == 0 || numbers[0] < 0 || numbers[0] >= len(all) {
				return false
			}
			fact.Flags[j].Name, numbers = all[numbers[0]], numbers[1:]
		}
	}
	return fits && len(numbers) == 0
}
