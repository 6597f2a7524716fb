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
	"encoding/binary"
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

	// Most of a record's fields are absent. So a decoder reads each tag once, and the fields before it cost a comparison each.
	at, end int            // of buf: the next byte, and the end of this record
	ahead   Tag            // of the field whose value comes next, or noMore
	kind    protowire.Type // of that value
}

const noMore = protowire.MaxValidNumber + 1

// Append appends r to buf.
func Append(buf []byte, r Record) []byte { return new(Coder).Append(buf, r) }

// Decode fills r, which keeps no reference to data.
func Decode(data []byte, r Record) error { return new(Coder).Decode(data, r) }

// Append is the function of that name, for a caller that keeps a Coder to spare each record an allocation.
func (c *Coder) Append(buf []byte, r Record) []byte {
	*c = Coder{buf: buf}
	r.Code(c)
	buf, c.buf = c.buf, nil
	return buf
}

// Decode is the same for the function Decode.
func (c *Coder) Decode(data []byte, r Record) error {
	*c = Coder{buf: data, decoding: true}
	c.decode(0, len(data), r)
	c.buf = nil
	if c.failed {
		return ErrMalformed
	}
	return nil
}

// Decoding tells the two directions apart, for a field that is held in another shape than it is coded in.
func (c *Coder) Decoding() bool { return c.decoding }

// Require makes the record that is being decoded malformed, unless a condition holds. It returns that.
func Require(c *Coder, holds bool) bool {
	if !holds {
		c.fail()
	}
	return holds
}

// decode fills r from a part of buf, and then goes on from where it was.
func (c *Coder) decode(from, to int, r Record) {
	at, end, last, ahead, kind := c.at, c.end, c.last, c.ahead, c.kind
	c.at, c.end, c.last = from, to, 0
	c.skip(0)
	r.Code(c)
	c.passOver(noMore) // what a later release has added must be well formed too
	c.at, c.end, c.last, c.ahead, c.kind = at, end, last, ahead, kind
	if c.failed {
		c.fail()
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
	c.appendVarint(protowire.EncodeTag(tag, protowire.BytesType))
	c.buf = append(c.buf, 0)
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

// appendVarint grows buf in place. Assigning it another function's result would pass the collector's write barrier each time.
func (c *Coder) appendVarint(v uint64) {
	for ; v >= 0x80; v >>= 7 {
		c.buf = append(c.buf, byte(v)|0x80)
	}
	c.buf = append(c.buf, byte(v))
}

func appendBytes[T ~string | []byte](c *Coder, tag Tag, data T) {
	c.appendVarint(protowire.EncodeTag(tag, protowire.BytesType))
	c.appendVarint(uint64(len(data)))
	c.buf = append(c.buf, data...)
}

func (c *Coder) rest() []byte { return c.buf[c.at:c.end] }

// skip moves past a value of n bytes, and reads the next tag. A negative n is protowire's word for malformed ones.
func (c *Coder) skip(n int) {
	if n < 0 {
		c.fail()
		return
	}
	c.at += n
	if c.at == c.end {
		c.ahead = noMore
		return
	}
	if first := c.buf[c.at]; first >= 1<<3 && first < 0x80 { // most tags take one byte
		c.ahead, c.kind, n = Tag(first>>3), protowire.Type(first&7), 1
	} else {
		c.ahead, c.kind, n = protowire.ConsumeTag(c.rest())
	}
	if n < 0 || c.ahead >= noMore || c.kind == protowire.StartGroupType {
		c.fail()
		return
	}
	c.at += n
}

func (c *Coder) fail() { c.failed, c.at, c.ahead = true, c.end, noMore }

// seek passes over unknown fields, and reports whether the value of this one comes next.
func (c *Coder) seek(tag Tag, kind protowire.Type) bool { return c.ahead <= tag && c.reach(tag, kind) }

func (c *Coder) passOver(below Tag) {
	for c.ahead < below {
		c.skip(protowire.ConsumeFieldValue(c.ahead, c.kind, c.rest()))
	}
}

func (c *Coder) reach(tag Tag, kind protowire.Type) bool {
	c.passOver(tag)
	if c.ahead == tag && c.kind != kind {
		c.fail()
	}
	return c.ahead == tag
}

// span returns where in buf the bytes of a field are, if there is one more with this tag.
func (c *Coder) span(tag Tag) (from, to int, found bool) {
	if !c.seek(tag, protowire.BytesType) {
		return 0, 0, false
	}
	data, n := protowire.ConsumeBytes(c.rest())
	to = c.at + max(n, 0)
	c.skip(n)
	return to - len(data), to, n >= 0
}

// count returns how many spans there are with this tag, and reads none. A list of large records would cost more to grow.
func (c *Coder) count(tag Tag) (n int) {
	if c.ahead > tag {
		return 0
	}
	scout := *c
	for _, _, found := scout.span(tag); found; _, _, found = scout.span(tag) {
		n++
	}
	if scout.failed {
		c.fail()
		return 0
	}
	return n
}

// next is span, for the bytes themselves.
func (c *Coder) next(tag Tag) (data []byte, found bool) {
	from, to, found := c.span(tag)
	return c.buf[from:to], found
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
			c.appendVarint(protowire.EncodeTag(tag, protowire.VarintType))
			c.appendVarint(uint64(*v))
		}
	case c.seek(tag, protowire.VarintType):
		var n int
		*v, n = consume[T](c.rest())
		c.skip(n)
	default:
		*v = 0
	}
}

// Bool codes a truth value.
func Bool(c *Coder, tag Tag, v *bool) {
	if !c.decoding && !*v || c.decoding && c.ahead > tag { // as most are
		c.name(tag)
		if c.decoding {
			*v = false
		}
		return
	}
	n := protowire.EncodeBool(*v)
	if Int(c, tag, &n); c.decoding {
		*v = n != 0
	}
}

// Array codes bytes whose number both ends know.
func Array(c *Coder, tag Tag, b []byte) {
	if c.name(tag); !c.decoding {
		if !isZero(b) {
			appendBytes(c, tag, b)
		}
		return
	}
	if c.ahead > tag {
		clear(b)
		return
	}
	data, found := c.next(tag)
	if found && len(data) != len(b) {
		c.fail()
	}
	clear(b[copy(b, data):])
}

func isZero(b []byte) bool {
	for ; len(b) >= 8; b = b[8:] {
		if binary.LittleEndian.Uint64(b) != 0 {
			return false
		}
	}
	return !slices.ContainsFunc(b, func(x byte) bool { return x != 0 })
}

// Bytes codes any number of bytes.
func Bytes(c *Coder, tag Tag, b *[]byte) {
	if c.name(tag); c.decoding {
		data, _ := c.next(tag)
		*b = append([]byte(nil), data...)
	} else if len(*b) > 0 {
		appendBytes(c, tag, *b)
	}
}

// String codes a string.
func String[T ~string](c *Coder, tag Tag, s *T) {
	if c.name(tag); c.decoding {
		data, _ := c.next(tag)
		*s = T(data)
	} else if *s != "" {
		appendBytes(c, tag, *s)
	}
}

// Nested codes a record within a record.
func Nested(c *Coder, tag Tag, r Record) {
	if c.name(tag); c.decoding {
		from, to, _ := c.span(tag)
		c.decode(from, to, r)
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
	from, to, found := c.span(tag)
	if found {
		*p = new(T)
		c.decode(from, to, *p)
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
	if n := c.count(tag); n > 0 {
		*list = make([]T, n)
	}
	for i := range *list {
		from, to, _ := c.span(tag)
		c.decode(from, to, P(&(*list)[i]))
	}
}

// Strings codes a slice of strings.
func Strings[T ~string](c *Coder, tag Tag, list *[]T) {
	if c.name(tag); !c.decoding {
		for _, s := range *list {
			appendBytes(c, tag, s)
		}
		return
	}
	*list = nil
	for data, found := c.next(tag); found; data, found = c.next(tag) {
		*list = append(*list, T(data))
	}
}

// StringsLike decodes what Strings has coded. It allocates nothing if that is like, or the start of it.
func StringsLike(c *Coder, tag Tag, like []string) (list []string) {
	c.name(tag)
	same := true
	for data, found := c.next(tag); found; data, found = c.next(tag) {
		if n := len(list); same && n < len(like) && like[n] == string(data) {
			list = like[: n+1 : n+1]
		} else {
			list, same = append(list, string(data)), false
		}
	}
	return list
}

// Ints codes a slice of integers, packed.
func Ints[T integer](c *Coder, tag Tag, list *[]T) {
	if c.name(tag); !c.decoding {
		if len(*list) > 0 {
			start := c.open(tag)
			for _, v := range *list {
				c.appendVarint(uint64(v))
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
