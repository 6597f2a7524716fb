package auth

import (
	"fmt"
	"hash/maphash"
	"math"
	"strings"
)

// table is a passwd-file in memory: its text, and a hash table of where the lines
// start. That adds 8 bytes an account, and no pointers for the collector to follow.
type table struct {
	text  string
	seed  maphash.Seed
	slots []uint32 // a line's offset + 1, or 0; linear probing, at most half full
}

// newTable indexes the good lines, and returns an error for the first bad one.
// Of two lines with one name the first counts, as in Dovecot.
func newTable(text string) (*table, error) {
	var bad error
	if uint64(len(text)) >= math.MaxUint32 {
		text, bad = "", fmt.Errorf("%d bytes are too many for one file", len(text))
	}
	t := &table{text: text, seed: maphash.MakeSeed(), slots: make([]uint32, 2*strings.Count(text, "\n")+2)}
	offset, number := 0, 0
	for line := range strings.Lines(text) {
		number++
		if IsAccountLine(line) {
			if r, _, err := ParseLine(line); err == nil {
				if slot := t.slot(r.Name); *slot == 0 {
					*slot = uint32(offset) + 1
				}
			} else if bad == nil {
				bad = fmt.Errorf("line %d: %w", number, err)
			}
		}
		offset += len(line)
	}
	return t, bad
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

// all visits the lines that count, in their order.
func (t *table) all(visit func(Record, string) bool) {
	var offset uint32
	for line := range strings.Lines(t.text) {
		if r, _, err := ParseLine(line); err == nil && *t.slot(r.Name) == offset+1 && !visit(r, line) {
			return
		}
		offset += uint32(len(line))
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
	r, _, err := ParseLine(strings.Clone(line))
	return r, err == nil, ended
}
