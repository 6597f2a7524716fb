package fulltext

import (
	"bytes"
	"iter"
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"
)

// A class says what a character is to a word. It depends on no neighbour, so a pattern splits as any text around it does.
type class uint8

const (
	gap      class = iota // it is in no word
	letter                // a run of these is a word
	unspaced              // its script has no spaces, so each two in a row are a word, as is one that stands alone
)

func classify(r rune) class {
	switch {
	case unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.So):
		return unspaced
	case r == '\u3099', r == '\u309a', r == 'ー': // the kana's marks, which Unicode gives to no script
		return unspaced
	case unicode.In(r, unicode.L, unicode.M, unicode.N):
		return letter
	}
	return gap
}

var commonClasses = sync.OnceValue(func() *[1 << 16]class {
	var classes [1 << 16]class
	for r := range classes {
		classes[r] = classify(rune(r))
	}
	return &classes
})

// A run of letters is cut after longestWord bytes. The pieces overlap by longestNeedle, so that one of them has any needle whole.
const longestWord, longestNeedle = 512, 32

// A splitter cuts folded text into words.
type splitter struct {
	emit func(word []byte) // valid only during the call

	class  class  // of the last character
	held   []byte // the letters so far, or that character if it is unspaced
	paired bool   // that character has been emitted with the one before
}

func (s *splitter) add(text []byte) {
	classes := commonClasses()
	for len(text) > 0 {
		c, size := classAt(classes, text)
		if c != s.class {
			s.end()
			s.class = c
		}
		switch c {
		case letter:
			size = lettersAt(classes, text)
			s.addLetters(text[:size])
		case unspaced:
			s.addUnspaced(text[:size])
		}
		text = text[size:]
	}
}

func classAt(classes *[1 << 16]class, text []byte) (_ class, size int) {
	r, size := utf8.DecodeRune(text)
	if int(r) < len(classes) {
		return classes[r], size
	}
	return classify(r), size
}

// lettersAt returns how many bytes of letters the text begins with.
func lettersAt(classes *[1 << 16]class, text []byte) (n int) {
	for n < len(text) {
		c, size := classes[text[n]], 1
		if text[n] >= utf8.RuneSelf {
			c, size = classAt(classes, text[n:])
		}
		if c != letter {
			break
		}
		n += size
	}
	return n
}

func (s *splitter) addLetters(letters []byte) {
	for len(s.held)+len(letters) > longestWord {
		room := longestWord - len(s.held)
		s.held, letters = append(s.held, letters[:room]...), letters[room:]
		s.emit(s.held)
		s.held = append(s.held[:0], s.held[longestWord-longestNeedle:]...)
	}
	s.held = append(s.held, letters...)
}

func (s *splitter) addUnspaced(character []byte) {
	if len(s.held) > 0 {
		s.held, s.paired = append(s.held, character...), true
		s.emit(s.held)
	}
	s.held = append(s.held[:0], character...)
}

// end ends the word, if one has begun.
func (s *splitter) end() {
	if len(s.held) > 0 && !s.paired {
		s.emit(s.held)
	}
	s.class, s.held, s.paired = gap, s.held[:0], false
}

// edge stands on both sides of each stored word.
const edge = "\x00"

// mostNeedles is enough to narrow any search. More would only cost reads.
const mostNeedles = 6

// needlesOf returns strings that are each in some word, with its edges, of any text that contains the pattern. The longest is first.
func needlesOf(pattern []byte) (needles [][]byte) {
	const enough = 1 << 10
	s := splitter{emit: func(word []byte) {
		if len(needles) < enough {
			needles = append(needles, []byte(edge+string(word)+edge))
		}
	}}
	s.add(pattern)
	s.end()
	for i, needle := range needles {
		if len(needle)-2 >= longestNeedle {
			needles[i] = needle[1 : 1+longestNeedle]
			continue
		}
		// The text's words may go on beyond the pattern's ends.
		if i == 0 {
			needle = needle[1:]
		}
		if i == len(needles)-1 {
			needle = needle[:len(needle)-1]
		}
		needles[i] = needle
	}
	slices.SortStableFunc(needles, func(a, b []byte) int { return len(b) - len(a) })
	needles = slices.CompactFunc(needles, bytes.Equal)
	return needles[:min(len(needles), mostNeedles)]
}

// gramsOf yields a row of the guide for each few characters in a row: four of ASCII, three of Greek, two of Chinese.
// A text has all the grams of any part of it.
func gramsOf(text []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, first := range text {
			size := 4
			if first >= utf8.RuneSelf {
				size = 6
			}
			if !utf8.RuneStart(first) || i+size > len(text) {
				continue
			}
			var gram uint64
			for _, b := range text[i : i+size] {
				gram = gram<<8 | uint64(b)
			}
			if !yield(int(gram * 0x9e3779b97f4a7c15 >> (64 - guideBits))) { // Fibonacci hashing
				return
			}
		}
	}
}
