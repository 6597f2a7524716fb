package auth

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"iter"
	"math"
	"slices"
	"strings"
)

// table is a passwd-file in memory: its text, and a hash table of where the lines
// start. That adds 8 bytes an account, and no pointers for the collector to follow.
type table struct {
	text    string
	seed    maphash.Seed
	slots   []uint32 // a line's offset + 1, or 0; linear probing, at most half full
	bad     []BadLine
	repeats map[int]bool // the offsets of the lines whose name an earlier one has

	aliases map[string]string // to the account's name
	renamed map[string]bool   // by key
}

// BadLine is a line of a passwd-file that lets nobody in.
type BadLine struct {
	Number int
	Name   string // "" if not even that can be read
	Err    error
}

func (b BadLine) Error() string { return fmt.Sprintf("line %d: %v", b.Number, b.Err) }

// newTable indexes the lines that have a name. Of two with one name the first counts, as in Dovecot.
func newTable(text string) (_ *table, err error) {
	if uint64(len(text)) >= math.MaxUint32 {
		text, err = "", fmt.Errorf("%d bytes are too many for one file", len(text))
	}
	t := &table{text: text, seed: maphash.MakeSeed(), slots: make([]uint32, 2*strings.Count(text, "\n")+2),
		aliases: map[string]string{}, renamed: map[string]bool{}, repeats: map[int]bool{}}
	offset, number := 0, 0
	for line := range strings.Lines(text) {
		number++
		if IsAccountLine(line) {
			r, _, err := ParseLine(line)
			if err != nil {
				t.bad = append(t.bad, BadLine{number, r.Name, err})
			}
			if slot := t.slot(r.Name); r.Name != "" && *slot == 0 {
				*slot = uint32(offset) + 1
				t.indexOtherNames(r)
			} else {
				t.repeats[offset] = true
			}
		}
		offset += len(line)
	}
	return t, err
}

func (t *table) indexOtherNames(r Record) {
	for _, alias := range r.Aliases {
		t.aliases[alias.Name] = cmp.Or(t.aliases[alias.Name], r.Name)
	}
	if NameOf(r.Key()) != r.Name {
		t.renamed[r.Key()] = true
	}
}

// mayMisspell reports whether a line may have a name in another encoding.
func (t *table) mayMisspell(name string) bool {
	return strings.ContainsFunc(name, func(c rune) bool { return c > '~' }) && slices.ContainsFunc(t.bad, func(b BadLine) bool { return misencoded(b.Name) })
}

// resolve is find, for an alias too. An account's own name comes first.
func (t *table) resolve(name string) (r Record, found, ended bool) {
	if r, found, ended = t.find(name); found || t.aliases[name] == "" {
		return r, found, ended
	}
	r, found, ended = t.find(t.aliases[name])
	return r.At(name), found, ended
}

// slot returns the slot that holds a name, or the empty one where it belongs.
func (t *table) slot(name string) *uint32 {
	size := uint64(len(t.slots))
	for i := maphash.String(t.seed, name) % size; ; i = (i + 1) % size {
		if slot := &t.slots[i]; *slot == 0 || nameOf(t.text[*slot-1:]) == name {
			return slot
		}
	}
}

// containing returns the lines that count and have a text, in their order. It parses no others.
func (t *table) containing(text string) iter.Seq2[Record, string] {
	return func(visit func(Record, string) bool) {
		offset := 0
		for line := range strings.Lines(t.text) {
			counts := !t.repeats[offset]
			offset += len(line)
			if !counts || !strings.Contains(line, text) {
				continue
			}
			r, _, _ := ParseLine(line)
			if r.Name != "" && !visit(r, line) {
				return
			}
		}
	}
}

// find returns an account, and whether its line has its end.
func (t *table) find(name string) (r Record, found, ended bool) {
	slot := *t.slot(name)
	if slot == 0 {
		return Record{}, false, false
	}
	line, _, ended := strings.Cut(t.text[slot-1:], "\n")
	// The clone lets the table go while a session still holds the name.
	r, _, _ = ParseLine(strings.Clone(line))
	return r, true, ended
}
