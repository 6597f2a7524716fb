// Package argon2 computes Argon2, version 19 (RFC 9106), in memory that it keeps for the next hash.
//
// The usual library takes new megabytes for each, and reads every page before it writes it. On a busy server that
// made a hash five times as slow, and every session paid for the garbage (journal/finishing-fair-shares.md).
// The tests hold this one to that library's results.
package argon2

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"golang.org/x/crypto/blake2b"
)

// Variant has the values of the RFC's y.
type Variant uint32

const (
	D Variant = iota
	I
	ID
)

const (
	version   = 0x13
	slices    = 4 // in a pass; lanes may refer to each other's once they are complete
	blockSize = 1024
)

// Params are a hash's cost.
type Params struct {
	Variant            Variant
	KiB, Passes, Lanes uint32
}

type block [blockSize / 8]uint64

// Key returns size bytes. It uses one core, however many lanes there are.
func (p Params) Key(password, salt []byte, size int) ([]byte, error) {
	if p.Passes == 0 || p.Lanes == 0 || p.Lanes >= 1<<24 || size < 1 {
		return nil, errors.New("the parameters are not Argon2's")
	}
	m := matrix{Params: p, segment: max(2, p.KiB/(slices*p.Lanes))}
	m.columns = slices * m.segment
	m.blocks = spare.take(int(p.Lanes) * int(m.columns))
	defer spare.put(m.blocks)

	m.begin(password, salt, size)
	for pass := range p.Passes {
		for slice := range uint32(slices) {
			for lane := range p.Lanes {
				m.fill(pass, slice, lane)
			}
		}
	}
	return m.finish(size), nil
}

// matrix is the RFC's B: a row of blocks for each lane.
type matrix struct {
	Params
	segment, columns uint32 // blocks in a slice of a lane, and in all of it
	blocks           []block
}

func (m *matrix) at(lane, column uint32) *block { return &m.blocks[lane*m.columns+column] }

// begin makes each lane's first two blocks (section 3.2, steps 1 to 4).
func (m *matrix) begin(password, salt []byte, size int) {
	input := appendWords(nil, m.Lanes, uint32(size), m.KiB, m.Passes, version, uint32(m.Variant))
	for _, text := range [][]byte{password, salt, nil, nil} { // there is no secret, nor associated data
		input = append(appendWords(input, uint32(len(text))), text...)
	}
	h0 := blake2b.Sum512(input)
	for lane := range m.Lanes {
		for column := range uint32(2) {
			bytes, b := longHash(appendWords(h0[:], column, lane), blockSize), m.at(lane, column)
			for i := range b {
				b[i] = binary.LittleEndian.Uint64(bytes[8*i:])
			}
		}
	}
}

// fill computes one segment (steps 5 and 6).
func (m *matrix) fill(pass, slice, lane uint32) {
	byPosition := m.Variant == I || m.Variant == ID && pass == 0 && slice < slices/2 // and not by the password (section 3.4.1)
	position := block{uint64(pass), uint64(lane), uint64(slice), uint64(len(m.blocks)), uint64(m.Passes), uint64(m.Variant)}
	var zero, choices block
	for i := range m.segment {
		if byPosition && i%uint32(len(choices)) == 0 {
			position[6]++
			compress(&choices, &zero, &position, &zero)
			compress(&choices, &zero, &choices, &zero)
		}
		column := slice*m.segment + i
		if pass == 0 && column < 2 {
			continue
		}
		current, previous := m.at(lane, column), m.at(lane, (column+m.columns-1)%m.columns)
		choice := previous[0]
		if byPosition {
			choice = choices[i%uint32(len(choices))]
		}
		old := current
		if pass == 0 {
			old = &zero // reading a page that was never written would cost a second fault
		}
		compress(current, previous, m.reference(choice, pass, slice, lane, i), old)
	}
}

// reference returns the block that the segment's ith is made from, besides the one before it (section 3.4.2).
func (m *matrix) reference(choice uint64, pass, slice, lane, i uint32) *block {
	from := uint32(choice>>32) % m.Lanes
	if pass == 0 && slice == 0 {
		from = lane
	}
	first, count := uint32(0), slice*m.segment // the finished segments
	if pass > 0 {
		first, count = (slice+1)*m.segment, (slices-1)*m.segment
	}
	if from == lane {
		count += i
	}
	if from == lane || i == 0 {
		count--
	}
	j1 := uint64(uint32(choice))
	back := uint32(uint64(count) * (j1 * j1 >> 32) >> 32)
	return m.at(from, uint32((uint64(first)+uint64(count-1-back))%uint64(m.columns)))
}

// finish is steps 7 and 8.
func (m *matrix) finish(size int) []byte {
	var bytes []byte
	for i := range len(block{}) {
		var word uint64
		for lane := range m.Lanes {
			word ^= m.at(lane, m.columns-1)[i]
		}
		bytes = binary.LittleEndian.AppendUint64(bytes, word)
	}
	return longHash(bytes, size)
}

// longHash is H' (section 3.3).
func longHash(input []byte, size int) (out []byte) {
	input = append(appendWords(nil, uint32(size)), input...)
	for size-len(out) > blake2b.Size {
		next := blake2b.Sum512(input)
		out, input = append(out, next[:blake2b.Size/2]...), next[:]
	}
	last, _ := blake2b.New(size-len(out), nil) // which fails only for a size outside 1 to 64
	last.Write(input)
	return last.Sum(out)
}

func appendWords(b []byte, words ...uint32) []byte {
	for _, w := range words {
		b = binary.LittleEndian.AppendUint32(b, w)
	}
	return b
}

// compress sets out to G(x, y) xor old (section 3.5). Any of them may be the same block.
func compress(out, x, y, old *block) {
	var q block
	for i := range q {
		q[i] = x[i] ^ y[i]
		out[i] = q[i] ^ old[i]
	}
	for row := range 8 {
		permute((*[16]uint64)(q[16*row:]))
	}
	for column := 0; column < 16; column += 2 {
		c, o := (*[114]uint64)(q[column:]), (*[114]uint64)(out[column:])
		v := [16]uint64{c[0], c[1], c[16], c[17], c[32], c[33], c[48], c[49], c[64], c[65], c[80], c[81], c[96], c[97], c[112], c[113]}
		permute(&v)
		for row := range 8 {
			o[16*row] ^= v[2*row]
			o[16*row+1] ^= v[2*row+1]
		}
	}
}

// permute is P (section 3.6). Each line is half of the RFC's GB, as the whole is too large to be inlined.
func permute(v *[16]uint64) {
	v[0], v[4], v[8], v[12] = mix(v[0], v[4], v[8], v[12], 32, 24)
	v[0], v[4], v[8], v[12] = mix(v[0], v[4], v[8], v[12], 16, 63)
	v[1], v[5], v[9], v[13] = mix(v[1], v[5], v[9], v[13], 32, 24)
	v[1], v[5], v[9], v[13] = mix(v[1], v[5], v[9], v[13], 16, 63)
	v[2], v[6], v[10], v[14] = mix(v[2], v[6], v[10], v[14], 32, 24)
	v[2], v[6], v[10], v[14] = mix(v[2], v[6], v[10], v[14], 16, 63)
	v[3], v[7], v[11], v[15] = mix(v[3], v[7], v[11], v[15], 32, 24)
	v[3], v[7], v[11], v[15] = mix(v[3], v[7], v[11], v[15], 16, 63)
	v[0], v[5], v[10], v[15] = mix(v[0], v[5], v[10], v[15], 32, 24)
	v[0], v[5], v[10], v[15] = mix(v[0], v[5], v[10], v[15], 16, 63)
	v[1], v[6], v[11], v[12] = mix(v[1], v[6], v[11], v[12], 32, 24)
	v[1], v[6], v[11], v[12] = mix(v[1], v[6], v[11], v[12], 16, 63)
	v[2], v[7], v[8], v[13] = mix(v[2], v[7], v[8], v[13], 32, 24)
	v[2], v[7], v[8], v[13] = mix(v[2], v[7], v[8], v[13], 16, 63)
	v[3], v[4], v[9], v[14] = mix(v[3], v[4], v[9], v[14], 32, 24)
	v[3], v[4], v[9], v[14] = mix(v[3], v[4], v[9], v[14], 16, 63)
}

func mix(a, b, c, d uint64, first, second int) (_, _, _, _ uint64) {
	a += b + 2*uint64(uint32(a))*uint64(uint32(b))
	d = bits.RotateLeft64(d^a, -first)
	c += d + 2*uint64(uint32(c))*uint64(uint32(d))
	return a, bits.RotateLeft64(b^c, -second), c, d
}
