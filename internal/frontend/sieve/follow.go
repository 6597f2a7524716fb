package sieve

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// A walk takes every path through a regular expression's program at once, a character at a time. It remembers where
// each character has led from each set of paths. An ordinary pattern has few such sets, so no text can make it cost more than another.
type walk struct {
	re      *regex
	program *syntax.Prog
	between func(before, after rune) syntax.EmptyOp
	spend   func(effort int)

	places map[string]*place
	memory int // of those, in bytes
	starts int // how often that was full

	// Once that was too often:
	sweep *sweep
	rough *walk // nil if the pattern counts no repeats

	moves     int
	visited   []int // for each instruction, in which move
	now, next []uint32
	key       []byte
}

// maxWalkMemory is how much a walk remembers before it starts afresh. After maxWalkStarts it leaves all text to a sweep.
const maxWalkMemory, maxWalkStarts = 1 << 20, 4

// stretch is how much effort is run up before it is paid for.
const stretch = 1024

// place is a set of live paths, after a kind of character.
type place struct {
	paths  []uint32
	before rune
	ascii  [utf8.RuneSelf]*move
	others map[rune]*move
}

// move is what a character does at a place.
type move struct {
	to      *place
	steps   int
	matched bool // ahead of the character
}

func (re *regex) newWalk(spend func(effort int)) *walk {
	w := &walk{re: re, program: re.program(), between: syntax.EmptyOpContext, spend: spend, places: map[string]*place{}}
	if re.hasEdges {
		w.between = edgesAt
	}
	w.visited = make([]int, len(w.program.Inst))
	return w
}

// through stops at the first match, unless told to go to the end. It also says how many steps that would take with nothing remembered.
func (w *walk) through(value string, toTheEnd bool) (matched bool, steps int) {
	if w.sweep != nil {
		return w.sweepThrough(value, toTheEnd)
	}
	at, unpaid := w.place(nil, -1), 0
	for _, c := range value {
		if w.starts >= maxWalkStarts {
			w.giveUp()
			return w.sweepThrough(value, toTheEnd)
		}
		m := w.move(at, c)
		at, matched, steps = m.to, matched || m.matched, steps+m.steps
		if matched && !toTheEnd {
			break
		}
		if unpaid++; unpaid == stretch {
			w.spend(unpaid)
			unpaid = 0
		}
	}
	w.spend(unpaid)
	last := w.try(at, -1)
	return matched || last.matched, steps + last.steps
}

func (w *walk) giveUp() {
	w.places, w.sweep = nil, newSweep(w)
	w.spend(w.re.compileEffort())
	if rough := w.re.uncounted(); rough != nil {
		w.rough = rough.newWalk(w.spend)
	}
}

// sweepThrough first asks the rough walk, which is cheaper, and rules out any text that lacks the pattern's words.
func (w *walk) sweepThrough(value string, toTheEnd bool) (matched bool, steps int) {
	if w.rough != nil {
		if matched, steps = w.rough.through(value, false); !matched {
			return false, steps
		}
	}
	return w.sweep.through(value, toTheEnd)
}

func (w *walk) move(from *place, c rune) *move {
	if c < utf8.RuneSelf {
		if from.ascii[c] == nil {
			from.ascii[c] = w.try(from, c)
		}
		return from.ascii[c]
	}
	if from.others == nil {
		from.others = map[rune]*move{}
	}
	m := from.others[c]
	if m == nil {
		m = w.try(from, c)
		from.others[c] = m
	}
	return m
}

// try works out a move. The character is -1 at the end of the text.
func (w *walk) try(from *place, c rune) *move {
	m := w.step(from, c)
	w.spend(2*stepEffort + m.steps + 4*len(w.next))
	slices.Sort(w.next)
	m.to = w.place(slices.Compact(w.next), kindOf(c))
	return &m
}

// step leaves the paths that go on in w.next.
func (w *walk) step(from *place, c rune) move {
	w.next = w.next[:0]
	return w.reach(from.paths, uint32(w.program.Start), w.between(from.before, c), func(pc uint32) {
		if reader := &w.program.Inst[pc]; reader.MatchRune(c) {
			w.next = append(w.next, reader.Out)
		}
	})
}

// reach visits the instructions at which some paths, and one more, next read a character.
func (w *walk) reach(paths []uint32, another uint32, holds syntax.EmptyOp, visit func(pc uint32)) (m move) {
	w.moves++
	now := append(append(w.now[:0], paths...), another)
	for len(now) > 0 {
		pc := now[len(now)-1]
		if now = now[:len(now)-1]; w.visited[pc] == w.moves {
			continue
		}
		w.visited[pc] = w.moves
		m.steps++
		switch step := &w.program.Inst[pc]; step.Op {
		case syntax.InstMatch:
			m.matched = true
		case syntax.InstFail:
		case syntax.InstAlt, syntax.InstAltMatch:
			now = append(now, step.Out, step.Arg)
		case syntax.InstCapture, syntax.InstNop:
			now = append(now, step.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(step.Arg)&^holds == 0 {
				now = append(now, step.Out)
			}
		default:
			visit(pc)
		}
	}
	w.now = now
	return m
}

// place returns the one that has those paths.
func (w *walk) place(paths []uint32, before rune) *place {
	const moveMemory, placeMemory = 64, 1200
	if w.memory += moveMemory; w.memory > maxWalkMemory {
		clear(w.places)
		w.memory, w.starts = 0, w.starts+1
	}
	w.key = append(w.key[:0], byte(before))
	for _, pc := range paths {
		w.key = binary.LittleEndian.AppendUint32(w.key, pc)
	}
	p := w.places[string(w.key)]
	if p == nil {
		p = &place{paths: slices.Clone(paths), before: before}
		w.places[string(w.key)] = p
		w.memory += placeMemory + 2*len(w.key)
		w.spend(placeMemory / 8)
	}
	return p
}

// kindOf returns a character that no edge can tell from c.
func kindOf(c rune) rune {
	switch {
	case c == '\n':
		return c
	case syntax.IsWordChar(c):
		return 'a'
	}
	return ' '
}

// edgesAt says what holds between two characters, either of which is -1 at an end of the text.
func edgesAt(before, after rune) syntax.EmptyOp {
	holds := syntax.EmptyOpContext(before, after) &^ (syntax.EmptyBeginLine | syntax.EmptyEndLine)
	switch {
	case holds&syntax.EmptyWordBoundary == 0:
		return holds
	case syntax.IsWordChar(after):
		return holds | syntax.EmptyBeginLine
	}
	return holds | syntax.EmptyEndLine
}
