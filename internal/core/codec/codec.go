// Package codec turns records into compact bytes and back, for the disk and the link.
//
// A record has one Code method, which names its fields in order and serves both
// directions, so that the encoder and the decoder can't drift apart.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed means that the bytes are not a record of the expected kind.
var ErrMalformed = errors.New("malformed record")

// Record is anything that can be coded.
type Record interface{ Code(*Coder) }

// Coder either appends fields to a buffer, or fills them from one.
type Coder struct {
	buf              []byte
	decoding, failed bool
}

// Append appends r to buf.
func Append(buf []byte, r Record) []byte {
	c := Coder{buf: buf}
	r.Code(&c)
	return c.buf
}

// Decode fills r, which keeps no reference to data.
func Decode(data []byte, r Record) error {
	c := Coder{buf: data, decoding: true}
	if r.Code(&c); c.failed || len(c.buf) > 0 {
		return ErrMalformed
	}
	return nil
}

func (c *Coder) take(n int) []byte {
	if n < 0 || n > len(c.buf) {
		c.failed, c.buf = true, nil
		return nil
	}
	taken := c.buf[:n]
	c.buf = c.buf[n:]
	return taken
}

// Int codes an integer in as few bytes as its size allows.
func Int[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](c *Coder, v *T) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	x, n := binary.Uvarint(c.buf)
	if *v = T(x); n <= 0 || uint64(*v) != x {
		n = -1
	}
	c.take(n)
}

// Added codes an integer at the very end of a record, where an earlier release wrote none.
func Added(c *Coder, v *uint32) {
	if !c.decoding || len(c.buf) > 0 {
		Int(c, v)
	}
}

// Bools codes up to 64 truth values as one integer.
func (c *Coder) Bools(values ...*bool) {
	var bits uint64
	for i, v := range values {
		if *v {
			bits |= 1 << i
		}
	}
	if Int(c, &bits); c.decoding {
		for i, v := range values {
			*v = bits>>i&1 == 1
		}
	}
}

// Array codes bytes whose number both ends know.
func (c *Coder) Array(b []byte) {
	if c.decoding {
		copy(b, c.take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

// String codes a string. Its shape suits List.
func String(s *string, c *Coder) {
	n := len(*s)
	if Int(c, &n); c.decoding {
		*s = string(c.take(n))
	} else {
		c.buf = append(c.buf, *s...)
	}
}

// List codes a slice, with a method such as (*T).Code for its items.
func List[T any](c *Coder, list *[]T, item func(*T, *Coder)) {
	n := len(*list)
	Int(c, &n)
	if !c.decoding {
		for i := range *list {
			item(&(*list)[i], c)
		}
		return
	}
	// The list grows as items arrive, so that a false count can't claim memory.
	*list = nil
	if n > 0 {
		*list = make([]T, 0, min(n, 256))
	}
	for ; n != 0 && !c.failed; n-- {
		*list = append(*list, *new(T))
		item(&(*list)[len(*list)-1], c)
	}
}

// Ints codes a slice of integers.
func Ints[T ~uint32 | ~uint64](c *Coder, list *[]T) {
	List(c, list, func(v *T, c *Coder) { Int(c, v) })
}

// Optional codes a pointer that may be nil.
func Optional[T any](c *Coder, p **T, item func(*T, *Coder)) {
	present := *p != nil
	if c.Bools(&present); !present {
		return
	}
	if c.decoding {
		*p = new(T)
	}
	item(*p, c)
}
