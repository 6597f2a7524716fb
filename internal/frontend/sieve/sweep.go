package sieve

import (
	"math/bits"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// A sweep takes over from a walk that has met too many sets of paths to remember, as after [0-9].{0,40} in a table of numbers.
// Each instruction that reads a character is a bit. Most lead to the next, so one shift moves 64 paths.
// Any other way on is an exit. All the bits of a gap have the same exit, which is taken once for all of them.
type sweep struct {
	walk    *walk
	readers []reader // by bit
	bitOf   []int    // by instruction
	shifts  bitSet   // those that lead to the next
	exits   bitSet   // those that have an exit

	live, reached bitSet // those that have read the last character, and those that may read the next
	before        rune

	// These are worked out when they are needed, and forgotten when they are too many.
	ascii  [utf8.RuneSelf]bitSet // those that read a character
	others map[rune]bitSet
	fans   [][]fan // by instruction
	memory int
}

type bitSet []uint64

func (s bitSet) add(bit int) { s[bit/64] |= 1 << (bit % 64) }

type reader struct {
	*syntax.Inst
	exit  uint32 // 0 for none, as a program's first instruction fails
	alike uint64 // the bits of its word that have the same exit
}

// fan is where an instruction leads without reading, where certain edges hold.
type fan struct {
	holds   syntax.EmptyOp
	to      bitSet
	steps   int
	matched bool
}

// newSweep begins where a text does.
func newSweep(w *walk) *sweep {
	program := w.program.Inst
	s := &sweep{walk: w, before: -1, bitOf: slices.Repeat([]int{-1}, len(program)), others: map[rune]bitSet{}, fans: make([][]fan, len(program))}
	for pc := range program {
		switch program[pc].Op {
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			s.bitOf[pc] = len(s.readers)
			s.readers = append(s.readers, reader{Inst: &program[pc]})
		}
	}
	w.spend(2 * stepEffort * len(program))
	s.shifts, s.exits, s.live, s.reached = s.newSet(), s.newSet(), s.newSet(), s.newSet()
	for bit := range s.readers {
		shifts, exit := s.waysOn(bit)
		if shifts {
			s.shifts.add(bit)
		}
		if exit != 0 {
			s.exits.add(bit)
		}
		s.readers[bit].exit = exit
		for other := bit - bit%64; other <= bit; other++ {
			if s.readers[other].exit == exit {
				s.readers[other].alike |= 1 << (bit % 64)
				s.readers[bit].alike |= 1 << (other % 64)
			}
		}
	}
	return s
}

// waysOn says whether a reader leads to the next, and where else.
func (s *sweep) waysOn(bit int) (shifts bool, exit uint32) {
	program := s.walk.program.Inst
	pastGroups := func(pc uint32) uint32 {
		for program[pc].Op == syntax.InstCapture {
			s.walk.spend(1)
			pc = program[pc].Out
		}
		return pc
	}
	out := pastGroups(s.readers[bit].Out)
	switch choice := &program[out]; {
	case s.bitOf[out] == bit+1:
		return true, 0
	case choice.Op == syntax.InstAlt && s.bitOf[pastGroups(choice.Out)] == bit+1:
		return true, pastGroups(choice.Arg)
	}
	return false, out
}

// newSet first makes room for one.
func (s *sweep) newSet() bitSet {
	const overhead = 96
	set := make(bitSet, len(s.readers)/64+1)
	if s.memory += overhead + 8*len(set); s.memory > maxWalkMemory {
		clear(s.ascii[:])
		clear(s.others)
		clear(s.fans)
		s.memory = 0
	}
	return set
}

// through is walk.through.
func (s *sweep) through(value string, toTheEnd bool) (matched bool, steps int) {
	clear(s.live)
	s.before = -1
	unpaid := 0
	for _, c := range value {
		m, effort := s.step(c)
		if matched, steps = matched || m.matched, steps+m.steps; matched && !toTheEnd {
			break
		}
		if unpaid += effort; unpaid >= stretch {
			s.walk.spend(unpaid)
			unpaid = 0
		}
	}
	last, effort := s.step(-1)
	s.walk.spend(unpaid + effort)
	return matched || last.matched, steps + last.steps
}

// step reads a character, which is -1 at the end of the text.
func (s *sweep) step(c rune) (m move, effort int) {
	holds, passes := s.walk.between(s.before, c), 2
	start := s.fan(uint32(s.walk.program.Start), holds)
	m.steps, m.matched = start.steps, start.matched
	var carry uint64
	for i, live := range s.live {
		shifting := live & s.shifts[i]
		s.reached[i], carry = start.to[i]|shifting<<1|carry, shifting>>63
		m.steps += 2 * bits.OnesCount64(shifting)
	}
	var taken uint32 // the last exit, as a long gap fills many words
	for i, live := range s.live {
		for leaving := live & s.exits[i]; leaving != 0; effort++ {
			first := &s.readers[64*i+bits.TrailingZeros64(leaving)]
			leaving &^= first.alike
			if first.exit == taken {
				continue
			}
			taken, passes = first.exit, passes+1
			exit := s.fan(taken, holds)
			for k, word := range exit.to {
				s.reached[k] |= word
			}
			m.steps, m.matched = m.steps+exit.steps, m.matched || exit.matched
		}
	}
	for i, word := range s.reading(c) {
		s.live[i] = s.reached[i] & word
	}
	s.before, m.steps = c, min(m.steps, len(s.bitOf)) // fans can overlap
	const leastEffort, wordsPerUnit = 4, 4
	return m, leastEffort + effort + passes*len(s.live)/wordsPerUnit
}

func (s *sweep) fan(from uint32, holds syntax.EmptyOp) *fan {
	for i := range s.fans[from] {
		if known := &s.fans[from][i]; known.holds == holds {
			return known
		}
	}
	to := s.newSet()
	m := s.walk.reach(nil, from, holds, func(pc uint32) { to.add(s.bitOf[pc]) })
	s.walk.spend(2*stepEffort + m.steps + len(to))
	s.fans[from] = append(s.fans[from], fan{holds, to, m.steps, m.matched})
	return &s.fans[from][len(s.fans[from])-1]
}

// reading returns the readers that take a character.
func (s *sweep) reading(c rune) (set bitSet) {
	isASCII := c >= 0 && c < utf8.RuneSelf
	if isASCII {
		set = s.ascii[c]
	} else {
		set = s.others[c]
	}
	if set != nil {
		return set
	}
	set = s.newSet()
	s.walk.spend(2*stepEffort + len(s.readers))
	for bit, reader := range s.readers {
		if reader.MatchRune(c) {
			set.add(bit)
		}
	}
	if isASCII {
		s.ascii[c] = set
	} else {
		s.others[c] = set
	}
	return set
}
