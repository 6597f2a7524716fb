package mail

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

const (
	vocabulary = 4096
	lineWidth  = 66
	// letters repeats each letter about as often as English does.
	letters = "eeeeeeeeeeeetttttttttaaaaaaaaoooooooiiiiiiinnnnnnnssssssrrrrrrhhhhhddddlllluuucccmmffyywwggppbvkxqjz"
)

// prose draws words from a made-up vocabulary by Zipf's law. It compresses
// about as well as English, and no two messages share a passage.
type prose struct {
	words [vocabulary]word
	draw  [1 << 15]uint16 // each word, as often as it should be drawn
}

// A word is its letters and a space, with their count in the last byte, so
// that one fixed-size copy writes it.
type word [16]byte

func newProse(seed uint64) *prose {
	r := rand.New(rand.NewPCG(seed, 0))
	p := new(prose)
	for rank := range p.words {
		w := &p.words[rank]
		n := 2 + r.IntN(min(2+rank/16, 9))
		for i := range n {
			w[i] = letters[r.IntN(len(letters))]
		}
		if rank%64 == 63 {
			w[0] = '.' // some lines must need dot-stuffing
		}
		w[n], w[len(w)-1] = ' ', byte(n+1)
	}
	ranks := NewZipf(vocabulary)
	for i := range p.draw {
		p.draw[i] = uint16(ranks.Pick(r))
	}
	return p
}

// appendLine appends words until they fill width, and CRLF.
func (p *prose) appendLine(dst []byte, r *stream, width int) []byte {
	at, end := len(dst), len(dst)+width
	dst = slices.Grow(dst, width+3*len(word{}))
	dst = dst[:cap(dst)]
	for at < end {
		bits := r.next()
		for range 2 {
			w := &p.words[p.draw[bits%uint64(len(p.draw))]%vocabulary]
			*(*word)(dst[at:]) = *w
			at += int(w[len(w)-1])
			bits >>= 32
		}
	}
	return append(dst[:at-1], '\r', '\n')
}

// appendText appends at least one line, and more until dst is about end bytes long.
func (p *prose) appendText(dst []byte, r *stream, end int) []byte {
	for {
		if dst = p.appendLine(dst, r, lineWidth); len(dst) >= end {
			return dst
		}
	}
}

// base64Pairs maps 12 bits to their two base64 characters. Drawing the
// characters directly is several times as fast as encoding random bytes.
type base64Pairs [1 << 12]uint16

func newBase64Pairs() *base64Pairs {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	pairs := new(base64Pairs)
	for i := range pairs {
		pairs[i] = uint16(alphabet[i/64])<<8 | uint16(alphabet[i%64])
	}
	return pairs
}

// appendLines appends encoded random bytes, which is what a compressed
// attachment looks like, in lines of 76 (RFC 2045, section 6.8).
func (p *base64Pairs) appendLines(dst []byte, r *stream, end int) []byte {
	const mask = uint64(len(p) - 1)
	var line [80]byte
	for len(dst) < end {
		for at := 0; at < len(line); at += 8 {
			x := r.next()
			binary.LittleEndian.PutUint64(line[at:],
				uint64(p[x&mask])|uint64(p[x>>12&mask])<<16|uint64(p[x>>24&mask])<<32|uint64(p[x>>36&mask])<<48)
		}
		dst = append(append(dst, line[:76]...), '\r', '\n')
	}
	return dst
}
