package message

import (
	"bytes"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/transform"
)

// iso2022Decoder reads ISO-2022-JP and its extensions (RFC 1468, RFC 1554), -KR (RFC 1557), and the GB 2312 of -CN (RFC 1922).
// The library has only the first, but each of their sets is the upper half of a charset that it has.
type iso2022Decoder struct {
	sets    [3]graphicSet // G0, G1 and G2
	shifted int           // which of them is in use
}

// graphicSet is ASCII if it is zero.
type graphicSet struct {
	charset encoding.Encoding
	lead    string // what that puts before each character
	width   int
}

const escape, shiftOut, shiftIn = 0x1b, 0x0e, 0x0f

var (
	jisX0208 = graphicSet{japanese.EUCJP, "", 2}
	gb2312   = graphicSet{simplifiedchinese.GBK, "", 2}
	ksX1001  = graphicSet{korean.EUCKR, "", 2}
)

// designations says, for what follows an escape, which set it puts where.
var designations = []struct {
	sequence string
	place    int
	set      graphicSet
}{
	{"(B", 0, graphicSet{}}, {"(J", 0, graphicSet{}}, {"(I", 0, graphicSet{japanese.EUCJP, "\x8e", 1}},
	{"$B", 0, jisX0208}, {"$@", 0, jisX0208}, {"$(D", 0, graphicSet{japanese.EUCJP, "\x8f", 2}},
	{"$(O", 0, jisX0208}, {"$(Q", 0, jisX0208}, // JIS X 0213, as far as it is the same
	{"$A", 0, gb2312}, {"$)A", 1, gb2312}, {"$(C", 0, ksX1001}, {"$)C", 1, ksX1001},
	{".A", 2, graphicSet{charmap.ISO8859_1, "", 1}}, {".F", 2, graphicSet{charmap.ISO8859_7, "", 1}},
}

func (d *iso2022Decoder) Reset() { *d = iso2022Decoder{} }

func (d *iso2022Decoder) Transform(dst, src []byte, atEOF bool) (nDst, nSrc int, err error) {
	const longestSequence, longestOutput = 4, 3 * utf8.UTFMax
	for nSrc < len(src) {
		switch {
		case len(src)-nSrc < longestSequence && !atEOF:
			return nDst, nSrc, transform.ErrShortSrc
		case len(dst)-nDst < longestOutput:
			return nDst, nSrc, transform.ErrShortDst
		}
		made, used := d.step(dst[nDst:], src[nSrc:])
		nDst, nSrc = nDst+made, nSrc+used
	}
	return nDst, nSrc, nil
}

// step takes one character, or one change of state.
func (d *iso2022Decoder) step(dst, src []byte) (made, used int) {
	switch src[0] {
	case shiftOut:
		d.shifted = 1
		return 0, 1
	case shiftIn:
		d.shifted = 0
		return 0, 1
	case '\n': // each line begins in ASCII
		d.sets[0], d.shifted = graphicSet{}, 0
	case escape:
		if len(src) > 2 && src[1] == 'N' { // one character of G2
			made, used = d.sets[2].decode(dst, src[2:])
			return made, 2 + used
		}
		for _, known := range designations {
			if bytes.HasPrefix(src[1:], []byte(known.sequence)) {
				d.sets[known.place] = known.set
				return 0, 1 + len(known.sequence)
			}
		}
	}
	return d.sets[d.shifted].decode(dst, src)
}

func (s graphicSet) decode(dst, src []byte) (made, used int) {
	switch {
	case src[0] >= utf8.RuneSelf:
		return utf8.EncodeRune(dst, utf8.RuneError), 1
	case s.charset == nil || src[0] <= ' ' || len(src) < s.width:
		return copy(dst, src[:1]), 1
	}
	upper := []byte(s.lead)
	for _, c := range src[:s.width] {
		upper = append(upper, c|0x80)
	}
	made, _, _ = s.charset.NewDecoder().Transform(dst, upper, true) // there is room, and what is no character becomes U+FFFD
	return made, s.width
}
