package protocol

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
)

// A folder has a few hundred keywords at most, but each of its entries may have 16 KiB of them. So a report or a verdict that
// takes several parts spells each flag once, and then gives its number. That rests on nothing but the order of
// the messages. An entry could not simply say "as in its fact": the receiver's clients may have changed or deleted that.

// Glossary has the flags of a part whose entries travel without them.
type Glossary struct {
	Known   int      // how many words earlier parts have spelled; 0 starts afresh
	Words   []string // the next ones
	Numbers []int    // for each entry, how many flags it has, and then their numbers
}

// Code implements codec.Record.
func (g *Glossary) Code(c *codec.Coder) {
	codec.Int(c, 1, &g.Known)
	codec.Strings(c, 2, &g.Words)
	codec.Ints(c, 3, &g.Numbers)
}

// maxWords is where a sender starts afresh, so that neither side keeps much more than a megabyte.
const maxWords = 4096

// words is the flags that have been spelled each way, since the last part that ended a report or a verdict.
// It outlasts a term, as parts may still be on their way when that ends.
type words struct {
	said  map[string]int
	heard []string
}

// abridge moves the flags of a message's entries to a glossary. A report or a verdict of one part stays as it is.
func (w *words) abridge(m *Message) {
	views := &m.Report
	if m.Report == nil {
		views = &m.Verdict
	}
	if *views == nil || !m.More && w.said == nil {
		return
	}
	if w.said == nil || len(w.said) >= maxWords {
		w.said = map[string]int{}
	}
	g, bare := &Glossary{Known: len(w.said)}, **views
	bare.Folders = slices.Clone(bare.Folders)
	for i := range bare.Folders {
		entries := slices.Clone(bare.Folders[i].Entries) // the ledger may still have them
		for j := range entries {
			g.Numbers = append(g.Numbers, len(entries[j].Flags))
			for _, flag := range entries[j].Flags {
				number, known := w.said[flag]
				if !known {
					number = len(w.said)
					w.said[flag], g.Words = number, append(g.Words, flag)
				}
				g.Numbers = append(g.Numbers, number)
			}
			entries[j].Flags = nil
		}
		bare.Folders[i].Entries = entries
	}
	if *views, m.Glossary = &bare, g; !m.More {
		w.said = nil
	}
}

// restore undoes abridge. It reports false if the glossary doesn't fit what has come, which takes a bug.
func (w *words) restore(m *Message) bool {
	g, views := m.Glossary, cmp.Or(m.Report, m.Verdict)
	if g == nil {
		return true
	}
	if g.Known == 0 {
		w.heard = nil
	}
	if views == nil || g.Known != len(w.heard) {
		return false
	}
	all := append(w.heard, g.Words...)
	if w.heard = all; !m.More {
		w.heard = nil
	}
	return spell(views, g.Numbers, all)
}

func spell(views *merge.Views, numbers []int, words []string) bool {
	for _, f := range views.Folders {
		for i := range f.Entries {
			if len(numbers) == 0 || numbers[0] < 0 || numbers[0] >= len(numbers) {
				return false
			}
			count := numbers[0]
			flags := slices.Grow([]string(nil), count)
			for _, number := range numbers[1 : 1+count] {
				if number < 0 || number >= len(words) {
					return false
				}
				flags = append(flags, words[number])
			}
			f.Entries[i].Flags, numbers = flags, numbers[1+count:]
		}
	}
	return len(numbers) == 0
}
