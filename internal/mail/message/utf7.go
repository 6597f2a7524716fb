package message

import (
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// utf7Decoder follows RFC 2152. Exchange writes its reports of failed deliveries in it, and the library lacks it.
type utf7Decoder struct {
	state   utf7State
	bits    uint32
	count   int  // of bits
	pending rune // the first half of a surrogate pair
}

type utf7State int

const (
	inASCII utf7State = iota
	afterPlus
	inBase64
)

func (d *utf7Decoder) Reset() { *d = utf7Decoder{} }

func (d *utf7Decoder) Transform(dst, src []byte, _ bool) (nDst, nSrc int, err error) {
	for ; nSrc < len(src); nSrc++ {
		if len(dst)-nDst < utf8.UTFMax {
			return nDst, nSrc, transform.ErrShortDst
		}
		nDst += d.step(dst[nDst:], src[nSrc])
	}
	return nDst, nSrc, nil
}

func (d *utf7Decoder) step(dst []byte, c byte) (made int) {
	digit := strings.IndexByte("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/", c)
	if d.state != inASCII && digit >= 0 {
		return d.take(dst, digit)
	}
	was := d.state
	d.Reset()
	switch {
	case c == '+':
		d.state = afterPlus
		return 0
	case c == '-' && was == inBase64:
		return 0
	case c == '-' && was == afterPlus:
		c = '+'
	}
	dst[0] = c
	return 1
}

func (d *utf7Decoder) take(dst []byte, digit int) (made int) {
	d.state, d.bits, d.count = inBase64, d.bits<<6|uint32(digit), d.count+6
	if d.count < 16 {
		return 0
	}
	d.count -= 16
	unit := rune(uint16(d.bits >> d.count))
	switch {
	case d.pending != 0:
		unit, d.pending = utf16.DecodeRune(d.pending, unit), 0
	case utf16.IsSurrogate(unit):
		d.pending = unit
		return 0
	}
	return utf8.EncodeRune(dst, unit)
}
