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

// Glossary has the flags of a part whose entries travel without them. See keywords.go for those of changes.
type Glossary struct {
	Known   int      // how many words earlier parts have spelled; 0 starts afresh
	Words   []string // the next ones
	Numbers []int    // for each entry, how many flags it has, and then their numbers; for changes, only the numbers
	GoesOn  bool     // for changes: later ones may use these words
}

// Code implements codec.Record.
func (g *Glossary) Code(c *codec.Coder) {
	codec.Int(c, 1, &g.Known)
	codec.Strings(c, 2, &g.Words)
	codec.Ints(c, 3, &g.Numbers)
	codec.Bool(c, 4, &g.GoesOn)
}

// maxWords is where a sender starts afresh, so that neither side keeps much more than a megabyte.
const maxWords = 4096

// words is the flags that have been spelled each way, since the last part that ended a report or a verdict.
// It outlasts a term, as parts may still be on their way when that ends.
type words struct {
	said  map[string]int
	heard []string
}

// glossary begins the next.
func (w *words) glossary() *Glossary {
	if w.said == nil || len(w.said) >= maxWords {
		w.said = map[string]int{}
	}
	return &Glossary{Known: len(w.said)}
}

// say adds a word's number to a glossary, and spells the word if it is new.
func (w *words) say(g *Glossary, word string) {
	number, known := w.said[word]
	if !known {
		number = len(w.said)
		w.said[word], g.Words = number, append(g.Words, word)
	}
	g.Numbers = append(g.Numbers, number)
}

// hear returns all the words that a glossary's numbers may stand for.
func (w *words) hear(g *Glossary, goesOn bool) (all []string, fits bool) {
	if g.Known == 0 {
		w.heard = nil
	}
	all, fits = append(w.heard, g.Words...), g.Known == len(w.heard)
	w.heard = nil
	if goesOn {
		w.heard = all
	}
	return all, fits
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
	g, bare := w.glossary(), **views
	bare.Folders = slices.Clone(bare.Folders)
	for i := range bare.Folders {
		entries := slices.Clone(bare.Folders[i].Entries) // the ledger may still have them
		for j := range entries {
			g.Numbers = append(g.Numbers, len(entries[j].Flags))
			for _, flag := range entries[j].Flags {
				w.say(g, flag)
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
	all, fits := w.hear(g, m.More)
	return fits && views != nil && spell(views, g.Numbers, all)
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
