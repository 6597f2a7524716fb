package codec_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"

	"twinbox.dev/twinbox/internal/core/codec"
)

// file and kind have the tags of two messages that come with the protobuf library.
type file struct {
	name    string
	imports []string
	kinds   []kind
}

type kind struct{ name string }

func (f *file) Code(c *codec.Coder) {
	codec.String(c, 1, &f.name)
	codec.Strings(c, 3, &f.imports)
	codec.List(c, 4, &f.kinds)
}

func (k *kind) Code(c *codec.Coder) { codec.String(c, 1, &k.name) }

func TestProtobufReadsUsAndWePassOverItsOtherFields(t *testing.T) {
	long := strings.Repeat("x", 20_000) // its length takes three bytes
	ours := file{"f", []string{"", "i"}, []kind{{long}, {}}}
	var theirs descriptorpb.FileDescriptorProto
	if err := proto.Unmarshal(codec.Append(nil, &ours), &theirs); err != nil || len(theirs.MessageType) != 2 || theirs.MessageType[0].GetName() != long {
		t.Fatalf("protobuf read %d kinds, and %v", len(theirs.MessageType), err)
	}
	theirs.Package, theirs.Syntax, theirs.MessageType[0].ReservedName = new("between"), new("after"), []string{"within"}
	later, _ := proto.Marshal(&theirs)
	again := file{name: "left over", kinds: make([]kind, 5)}
	if err := codec.Decode(later, &again); err != nil || !reflect.DeepEqual(again, ours) {
		t.Errorf("fields that we don't know changed the record, or gave %v", err)
	}
}

type everything struct {
	small   uint8
	signed  int64
	on      bool
	array   [4]byte
	bytes   []byte
	nested  file
	maybe   *kind
	numbers []uint32
}

func (e *everything) Code(c *codec.Coder) {
	codec.Int(c, 1, &e.small)
	codec.Int(c, 2, &e.signed)
	codec.Bool(c, 3, &e.on)
	codec.Array(c, 4, e.array[:])
	codec.Bytes(c, 5, &e.bytes)
	codec.Nested(c, 6, &e.nested)
	codec.Optional(c, 7, &e.maybe)
	codec.Ints(c, 200, &e.numbers)
}

var full = everything{255, -1, true, [4]byte{0, 1}, []byte{0}, file{name: "n"}, &kind{}, []uint32{0, 1 << 31}}

func TestAbsentFieldsAreZero(t *testing.T) {
	var got everything
	if err := codec.Decode(codec.Append(nil, &full), &got); err != nil || !reflect.DeepEqual(got, full) {
		t.Fatalf("got %+v and %v", got, err)
	}
	if err := codec.Decode(nil, &got); err != nil || !reflect.DeepEqual(got, everything{}) || len(codec.Append(nil, &got)) > 0 {
		t.Errorf("no bytes gave %+v and %v", got, err)
	}
}

func TestMalformedRecordsAreRefused(t *testing.T) {
	for why, data := range map[string][]byte{
		"too large for its field": {1 << 3, 0x80, 2},
		"of another kind":         {1<<3 | 2, 0},
		"an array that is short":  {4<<3 | 2, 1, 1},
		"cut off":                 {5<<3 | 2, 9, 1},
		"cut off, and unknown":    {9<<3 | 2, 9, 1},
	} {
		if codec.Decode(data, new(everything)) == nil {
			t.Errorf("took one that is %s", why)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Append(nil, &full))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second everything
		if codec.Decode(data, &first) != nil {
			return
		}
		encoded := codec.Append(nil, &first)
		if err := codec.Decode(encoded, &second); err != nil || !bytes.Equal(codec.Append(nil, &second), encoded) {
			t.Errorf("%+v came back as %+v and %v", first, second, err)
		}
	})
}
