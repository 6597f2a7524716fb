package message

import (
	"encoding/binary"
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// foldByRule appends text in the form that is compared: in title case and decomposed, as in
// the collation i;unicode-casemap (RFC 5051).
func foldByRule(dst, text []byte) []byte {
	dst = slices.Grow(dst, len(text))
	for i := 0; i < len(text); {
		if c := text[i]; c < utf8.RuneSelf {
			if 'a' <= c && c <= 'z' {
				c -= 'a' - 'A'
			}
			dst = append(dst, c)
			i++
			continue
		}
		r, size := utf8.DecodeRune(text[i:])
		pieces := norm.NFKD.Properties(text[i:]).Decomposition()
		switch {
		case pieces != nil:
			dst = foldByRule(dst, pieces)
		case firstHangul <= r && r <= lastHangul:
			dst = appendJamo(dst, r)
		default:
			dst = utf8.AppendRune(dst, unicode.ToTitle(likeWindows(r)))
		}
		i += size
	}
	return dst
}

const firstHangul, lastHangul = '가', '힣'

// appendJamo decomposes a Hangul syllable. That is by a rule, and so in no table (the Unicode Standard, section 3.12).
func appendJamo(dst []byte, syllable rune) []byte {
	const firstLead, firstVowel, noTail, vowels, tails = 0x1100, 0x1161, 0x11a7, 21, 28
	n := syllable - firstHangul
	dst = utf8.AppendRune(dst, firstLead+n/tails/vowels)
	dst = utf8.AppendRune(dst, firstVowel+n/tails%vowels)
	if n%tails == 0 {
		return dst
	}
	return utf8.AppendRune(dst, noTail+n%tails)
}

// simpleFolds has what foldByRule makes of each common character, if that is one such character. Otherwise it has 0.
var simpleFolds = sync.OnceValue(func() *[1 << 16]uint16 {
	var table [1 << 16]uint16
	var text, folded []byte
	for r := range table {
		text = utf8.AppendRune(text[:0], rune(r))
		folded = foldByRule(folded[:0], text)
		if to, size := utf8.DecodeRune(folded); size == len(folded) && int(to) < len(table) {
			table[r] = uint16(to)
		}
	}
	return &table
})

// fold is foldByRule, with short cuts. It is most of the work of searching a message.
func fold(dst, text []byte) []byte {
	const each, high = 0x0101010101010101, 0x8080808080808080
	dst, simple := slices.Grow(dst, len(text)), simpleFolds()
	for len(text) > 0 {
		if len(text) >= 8 && binary.LittleEndian.Uint64(text)&high == 0 {
			ascii := binary.LittleEndian.Uint64(text)
			lower := (ascii + each*(0x80-'a')) &^ (ascii + each*(0x7f-'z')) & high // the high bit of each byte from a to z
			dst, text = binary.LittleEndian.AppendUint64(dst, ascii-lower>>2), text[8:]
			continue
		}
		r, size := utf8.DecodeRune(text)
		if int(r) < len(simple) && simple[r] != 0 {
			dst = utf8.AppendRune(dst, rune(simple[r]))
		} else {
			dst = foldByRule(dst, text[:size])
		}
		text = text[size:]
	}
	return dst
}
