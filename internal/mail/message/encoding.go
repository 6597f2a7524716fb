package message

import (
	"bytes"
	"encoding/hex"

	"golang.org/x/text/transform"
)

// The standard library's decoders give up at the first flaw, or at a long line.
// RFC 2045 asks for the rest to be decoded all the same, and these two do that.

// base64Decoder ignores what is outside the alphabet (RFC 2045, section 6.8), and starts
// afresh after padding.
type base64Decoder struct{ bits, count uint }

func (d *base64Decoder) Reset() { *d = base64Decoder{} }

func (d *base64Decoder) Transform(dst, src []byte, _ bool) (nDst, nSrc int, err error) {
	bits, count := d.bits, d.count
	for ; nSrc < len(src); nSrc++ {
		if nDst == len(dst) {
			err = transform.ErrShortDst
			break
		}
		value := base64Values[src[nSrc]]
		if value < 0 {
			if src[nSrc] == '=' {
				count = 0
			}
			continue
		}
		bits = bits<<6 | uint(value)
		if count += 6; count >= 8 {
			count -= 8
			dst[nDst] = byte(bits >> count)
			nDst++
		}
	}
	d.bits, d.count = bits, count
	return nDst, nSrc, err
}

// base64Values is -1 outside the alphabet.
var base64Values = func() (values [256]int8) {
	alphabet := []byte("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/")
	for c := range values {
		values[c] = int8(bytes.IndexByte(alphabet, byte(c)))
	}
	return values
}()

// quotedPrintableDecoder keeps an "=" that starts nothing valid (RFC 2045, section 6.7).
type quotedPrintableDecoder struct{ transform.NopResetter }

// maxPadding is the most blanks that are dropped from the end of a line.
const maxPadding = 998

func (quotedPrintableDecoder) Transform(dst, src []byte, atEOF bool) (nDst, nSrc int, err error) {
	for nSrc < len(src) {
		rest := src[nSrc:]
		out, used := rest[:1], 1
		if c := rest[0]; c == '=' || isBlank(c) {
			if !atEOF && len(rest) < maxPadding+len("=\r\n") {
				return nDst, nSrc, transform.ErrShortSrc
			}
			var octet [1]byte
			out, used = unquote(rest, &octet)
		}
		if len(out) > len(dst)-nDst {
			return nDst, nSrc, transform.ErrShortDst
		}
		nDst += copy(dst[nDst:], out)
		nSrc += used
	}
	return nDst, nSrc, nil
}

// unquote decodes the "=" or the blanks that s starts with.
func unquote(s []byte, octet *[1]byte) (out []byte, used int) {
	if s[0] == '=' && len(s) >= 3 {
		if _, err := hex.Decode(octet[:], s[1:3]); err == nil {
			return octet[:], 3
		}
	}
	used = 1
	for used < min(len(s), maxPadding) && isBlank(s[used]) {
		used++
	}
	eol := 0
	switch after := s[used:]; {
	case bytes.HasPrefix(after, []byte("\r\n")):
		eol = 2
	case bytes.HasPrefix(after, []byte("\n")):
		eol = 1
	case len(after) > 0:
		return s[:used], used
	}
	if s[0] == '=' { // a soft line break
		used += eol
	}
	return nil, used
}
