// Package codec turns records into protobuf and back, for the disk and the link.
//
// A record has one Code method, which names its fields and serves both directions, so that the
// encoder and the decoder can't drift apart. Releases can share records as long as they keep to these rules:
//
//   - Code names its fields in ascending order of tag, and a tag is never given a new meaning.
//   - A field that is zero is left out, so zero must mean the cautious thing.
//   - A field that the reader doesn't know is passed over.
package codec

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed means that the bytes are not a record of the expected kind.
var ErrMalformed = errors.New("malformed record")

// Record is anything that can be coded.
type Record interface{ Code(*Coder) }

// Tag is a field's number.
type Tag = protowire.Number

// Coder either appends fields to a buffer, or fills them from one.
type Coder struct {
	buf              []byte
	last             Tag // the last that Code named in this record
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
	c := Coder{decoding: true}
	if c.decode(data, r); c.failed {
		return ErrMalformed
	}
	return nil
}

// Decoding tells the two directions apart, for a field that is held in another shape than it is coded in.
func (c *Coder) Decoding() bool { return c.decoding }

func (c *Coder) decode(data []byte, r Record) {
	rest, last := c.buf, c.last
	c.buf, c.last = data, 0
	r.Code(c)
	c.seek(protowire.MaxValidNumber, protowire.BytesType) // what a later release has added must be well formed too
	if c.buf, c.last = rest, last; c.failed {
		c.buf = nil
	}
}

// encode appends a field that holds r. Unless it is needed to mark a place, an empty one is left out.
func (c *Coder) encode(tag Tag, r Record, needed bool) {
	before, last := len(c.buf), c.last
	start := c.open(tag)
	c.last = 0
	r.Code(c)
	if c.last = last; len(c.buf) == start && !needed {
		c.buf = c.buf[:before]
		return
	}
	c.close(start)
}

// open begins a field whose length isn't known yet, and returns where its bytes start.
func (c *Coder) open(tag Tag) int {
	c.buf = append(protowire.AppendTag(c.buf, tag, protowire.BytesType), 0)
	return len(c.buf)
}

func (c *Coder) close(start int) {
	length := len(c.buf) - start
	if more := protowire.SizeVarint(uint64(length)) - 1; more > 0 {
		c.buf = slices.Grow(c.buf, more)[:len(c.buf)+more]
		copy(c.buf[start+more:], c.buf[start:])
	}
	protowire.AppendVarint(c.buf[:start-1], uint64(length))
}

// name checks the order of a Code method's tags. One that is out of order would never be read back.
func (c *Coder) name(tag Tag) {
	if tag <= c.last {
		panic("codec: a record's tags must ascend")
	}
	c.last = tag
}

// skip moves past n bytes, where a negative n is protowire's word for malformed ones.
func (c *Coder) skip(n int) {
	if n < 0 {
		c.fail()
	} else {
		c.buf = c.buf[n:]
	}
}

func (c *Coder) fail() { c.failed, c.buf = true, nil }

// seek passes over unknown fields, and reports whether the value of this one comes next.
func (c *Coder) seek(tag Tag, kind protowire.Type) bool {
	for len(c.buf) > 0 {
		next, nextKind, n := protowire.ConsumeTag(c.buf)
		switch {
		case n < 0, next == tag && nextKind != kind, nextKind == protowire.StartGroupType:
			c.fail()
		case next > tag:
			return false
		case next == tag:
			c.skip(n)
			return true
		default:
			c.skip(n)
			c.skip(protowire.ConsumeFieldValue(next, nextKind, c.buf))
		}
	}
	return false
}

// next returns the bytes of a field, if there is one more with this tag.
func (c *Coder) next(tag Tag) (data []byte, found bool) {
	if !c.seek(tag, protowire.BytesType) {
		return nil, false
	}
	data, n := protowire.ConsumeBytes(c.buf)
	c.skip(n)
	return data, n >= 0
}

type integer interface {
	~uint8 | ~uint32 | ~uint64 | ~int | ~int64
}

// consume reads an integer, and returns a negative length if there is none or it doesn't fit.
func consume[T integer](data []byte) (T, int) {
	x, n := protowire.ConsumeVarint(data)
	if uint64(T(x)) != x {
		n = -1
	}
	return T(x), n
}

// Int codes an integer.
func Int[T integer](c *Coder, tag Tag, v *T) {
	switch c.name(tag); {
	case !c.decoding:
		if *v != 0 {
			c.buf = protowire.AppendVarint(protowire.AppendTag(c.buf, tag, protowire.VarintType), uint64(*v))
		}
	case c.seek(tag, protowire.VarintType):
		var n int
		*v, n = consume[T](c.buf)
		c.skip(n)
	default:
		*v = 0
	}
}

// Bool codes a truth value.
func Bool(c *Coder, tag Tag, v *bool) {
	n := protowire.EncodeBool(*v)
	if Int(c, tag, &n); c.decoding {
		*v = n != 0
	}
}

// Array codes bytes whose number both ends know.
func Array(c *Coder, tag Tag, b []byte) {
	if c.name(tag); !c.decoding {
		if slices.ContainsFunc(b, func(x byte) bool { return x != 0 }) {
			c.buf = protowire.AppendBytes(protowire.AppendTag(c.buf, tag, protowire.BytesType), b)
		}
		return
	}
	data, found := c.next(tag)
	if found && len(data) != len(b) {
		c.fail()
	}
	clear(b[copy(b, data):])
}

// Bytes codes any number of bytes.
func Bytes(c *Coder, tag Tag, b *[]byte) {
	if c.name(tag); c.decoding {
		data, _ := c.next(tag)
		*b = append([]byte(nil), data...)
	} else if len(*b) > 0 {
		c.buf = protowire.AppendBytes(protowire.AppendTag(c.buf, tag, protowire.BytesType), *b)
	}
}

// String codes a string.
func String[T ~string](c *Coder, tag Tag, s *T) {
	if c.name(tag); c.decoding {
		data, _ := c.next(tag)
		*s = T(data)
	} else if *s != "" {
		c.buf = protowire.AppendString(protowire.AppendTag(c.buf, tag, protowire.BytesType), string(*s))
	}
}

// Nested codes a record within a record.
func Nested(c *Coder, tag Tag, r Record) {
	if c.name(tag); c.decoding {
		data, _ := c.next(tag)
		c.decode(data, r)
	} else {
		c.encode(tag, r, false)
	}
}

type recordPointer[T any] interface {
	*T
	Record
}

// Optional codes a record that may be nil.
func Optional[T any, P recordPointer[T]](c *Coder, tag Tag, p *P) {
	if c.name(tag); !c.decoding {
		if *p != nil {
			c.encode(tag, *p, true)
		}
		return
	}
	*p = nil
	if data, found := c.next(tag); found {
		*p = new(T)
		c.decode(data, *p)
	}
}

// List codes a slice of records.
func List[T any, P recordPointer[T]](c *Coder, tag Tag, list *[]T) {
	if c.name(tag); !c.decoding {
		for i := range *list {
			c.encode(tag, P(&(*list)[i]), true)
		}
		return
	}
	*list = nil
	for data, found := c.next(tag); found; data, found = c.next(tag) {
		*list = append(*list, *new(T))
		c.decode(data, P(&(*list)[len(*list)-1]))
	}
}

// Strings codes a slice of strings.
func Strings[T ~string](c *Coder, tag Tag, list *[]T) {
	if c.name(tag); !c.decoding {
		for _, s := range *list {
			c.buf = protowire.AppendString(protowire.AppendTag(c.buf, tag, protowire.BytesType), string(s))
		}
		return
	}
	*list = nil
	for data, found := c.next(tag); found; data, found = c.next(tag) {
		*list = append(*list, T(data))
	}
}

// Ints codes a slice of integers, packed.
func Ints[T integer](c *Coder, tag Tag, list *[]T) {
	if c.name(tag); !c.decoding {
		if len(*list) > 0 {
			start := c.open(tag)
			for _, v := range *list {
				c.buf = protowire.AppendVarint(c.buf, uint64(v))
			}
			c.close(start)
		}
		return
	}
	*list = nil
	for data, _ := c.next(tag); len(data) > 0; {
		v, n := consume[T](data)
		if n < 0 {
			c.fail()
			return
		}
		*list, data = append(*list, v), data[n:]
	}
}
