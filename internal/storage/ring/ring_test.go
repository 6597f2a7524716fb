package ring

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// writer makes frames with a body and a piece of the log. Those of the usual size take two pages, and two of parity.
type writer struct {
	t           testing.TB
	fs          vfs.FS
	file        *File
	bodies, log Tail
	size        int // of a body
}

func newWriter(t testing.TB) *writer {
	fs := vfs.NewMem()
	return &writer{t, fs, must.Get(Create(fs, "/"))(t), Tail{Kind: OfSegment, File: 1}, Tail{Kind: OfLog, File: 2}, 5000}
}

func (w *writer) write(names ...string) {
	for _, name := range names {
		var frame Frame
		body, commit := bytes.Repeat([]byte(name), w.size), bytes.Repeat([]byte(name), 100)
		frame.Add(w.bodies.Next(body))
		frame.Add(w.log.Next(commit))
		w.bodies.Advance(body)
		w.log.Advance(commit)
		must.Succeed(w.t, w.file.Write(&frame))
	}
}

func (w *writer) bytes() []byte { return must.Get(disk.ReadFile(w.fs, w.file.Name))(w.t) }

// summary has a body in brackets.
func summary(c Contents) (text string) {
	for _, p := range c.Pieces {
		text += fmt.Sprintf(map[Kind]string{OfSegment: "(%c)", OfLog: "%c"}[p.Kind], p.Data[0])
	}
	return text + map[bool]string{true: " torn"}[c.Torn] + map[bool]string{true: " damaged"}[c.Damaged]
}

const frameSize = 4 * disk.PageSize

func TestDamageBeyondParityCostsOnlyThePieceThatItTouches(t *testing.T) {
	const bodySize = headerSize + 5000
	w := newWriter(t)
	w.write("a", "b", "c")
	data := w.bytes()
	for at := range data {
		want := "(a)a(b)b(c)c"
		if within := at % frameSize; within < bodySize {
			want = []string{"a(b)b(c)c damaged", "(a)ab(c)c damaged", "(a)a(b)b torn"}[at/frameSize]
		} else if within < bodySize+headerSize+100 {
			want = []string{"(a)(b)b(c)c damaged", "(a)a(b)(c)c damaged", "(a)a(b)b(c) torn"}[at/frameSize]
		}
		harmed := slices.Clone(data)
		harmed[at] ^= 0x10
		if clear(harmed[at/frameSize*frameSize:][frameSize/2 : frameSize]); !strings.Contains(want, " ") && at < 2*frameSize {
			want += " damaged"
		}
		if got := summary(parse(harmed, w.file.salt, true)); got != want {
			t.Fatalf("with byte %d changed it has %q, want %q", at, got, want)
		}
	}
}

// Bug RN6.
func TestParityMendsAnyByteAndAnyPage(t *testing.T) {
	for _, size := range []int{1, 4000, 5000, 30_000, 300_000} {
		w := newWriter(t)
		w.size = size
		w.write("a", "b")
		data := w.bytes()
		want := parse(data, w.file.salt, true).Pieces
		check := func(at int, harm func([]byte)) {
			harmed := slices.Clone(data)
			harm(harmed[at:])
			if got := parse(harmed, w.file.salt, true); got.Torn || len(want) != 4 || !reflect.DeepEqual(got.Pieces, want) {
				t.Fatalf("with bodies of %d bytes and damage at %d it has %q", size, at, summary(got))
			}
		}
		for at := 0; at < len(data); at += 1 + size/5001*53 {
			check(at, func(from []byte) { from[0] ^= 0x10 })
		}
		for at := 0; at < len(data); at += disk.PageSize {
			check(at, func(from []byte) { clear(from[:disk.PageSize]) })
			check(at, func(from []byte) { _, _ = rand.Read(from[:disk.PageSize]) })
		}
	}
}

// Bug RN6. The frame takes the place of another.
func TestOnlyWhatWasThereBeforePassesForATornWrite(t *testing.T) {
	w := newWriter(t)
	w.size = 30_000
	w.write("a")
	before := w.bytes()
	w.file.Settle(w.file.Cut())
	w.write("b")
	const from, to = disk.PageSize, 6 * disk.PageSize
	for _, c := range []struct {
		want string
		harm func(data []byte)
	}{
		{"b damaged", func(data []byte) { _, _ = rand.Read(data[from:to]) }},
		{"b damaged", func(data []byte) { clear(data[from:to]) }},
		{" torn", func(data []byte) { copy(data[from:to], before[from:]) }},
		{" torn", func(data []byte) {
			clear(data[from:to])
			copy(data[from:][:sectorSize], before[from:])
		}},
	} {
		data := w.bytes()
		c.harm(data)
		if got := summary(parse(data, w.file.salt, true)); got != c.want {
			t.Errorf("it has %q, want %q", got, c.want)
		}
	}
}

func TestNoTornWriteKeepsCommitsWithoutTheirBody(t *testing.T) {
	w := newWriter(t)
	w.size = 20_000
	w.write("a")
	before := w.bytes()
	w.file.Settle(w.file.Cut())
	w.write("b")
	after := w.bytes()
	for landed := range 1 << (len(after) / disk.PageSize) {
		data := slices.Clone(before)
		for page := range len(after) / disk.PageSize {
			if landed>>page&1 == 1 {
				copy(data[page*disk.PageSize:][:disk.PageSize], after[page*disk.PageSize:])
			}
		}
		if got := summary(parse(data, w.file.salt, true)); strings.Contains(strings.ReplaceAll(got, "(b)b", ""), "b") && got != "(b) torn" {
			t.Errorf("with the pages %b it has %q", landed, got)
		}
	}
}

func TestOnlySettledPagesAreUsedAgain(t *testing.T) {
	w := newWriter(t)
	w.write("a", "b")
	cut := w.file.Cut()
	w.write("c")
	w.file.Settle(cut)
	w.write("d", "e", "f")
	if got := summary(parse(w.bytes(), w.file.salt, true)); got != "(c)c(d)d(e)e(f)f" || len(w.bytes()) != 4*frameSize || w.file.Live() != 4*frameSize {
		t.Errorf("it has %q in %d bytes", got, len(w.bytes()))
	}
}

func TestMailThatQuotesAnotherRingIsNoPiece(t *testing.T) {
	other, w := newWriter(t), newWriter(t)
	other.write("x", "y")
	var frame Frame
	frame.Add(w.bodies.Next(other.bytes()))
	frame.Add(w.log.Next(nil))
	must.Succeed(t, w.file.Write(&frame))
	data := w.bytes()[:disk.RoundUp(int64(frame.Len()))] // without its parity
	data[0]++
	if got := summary(parse(data, w.file.salt, true)); got != " torn" {
		t.Errorf("it has %q", got)
	}
}

func TestAPieceGoesOnlyWhereItsSeamFits(t *testing.T) {
	w := newWriter(t)
	w.write("a")
	w.file.Settle(w.file.Cut())
	w.write("b", "c")
	pieces := ByFile(parse(w.bytes(), w.file.salt, true).Pieces, OfLog)[2]
	of := func(name string) string { return string(bytes.Repeat([]byte(name), 100)) }
	for before, want := range map[string]string{
		of("a"):           of("a") + of("b") + of("c"),
		of("a") + of("?"): of("a") + of("b") + of("c"),
		of("a")[:99]:      of("a")[:99],
		of("z"):           of("z"),
	} {
		must.Succeed(t, disk.WriteFile(w.fs, "/log", before))
		misfits := must.Get(PutBack(w.fs, "/log", pieces))(t)
		if got := must.Get(disk.ReadFile(w.fs, "/log"))(t); string(got) != want || (len(misfits) == 2) != (want == before) {
			t.Errorf("%q has become %q, without %d pieces", before, got, len(misfits))
		}
	}
}

func FuzzParse(f *testing.F) {
	w := newWriter(f)
	w.file.salt = 1
	w.write("a", "b")
	sound := w.bytes() // which parity may give back
	f.Add(sound)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, resealed := range []bool{false, true} {
			if resealed && len(data) >= headerSize { // or no change to a header would get far
				data = slices.Clone(data)
				order.PutUint32(data[headerSumAt:], checksum(data[:headerSumAt]))
			}
			for _, p := range parse(data, 1, resealed).Pieces {
				if len(p.Data) == 0 || !bytes.Contains(data, p.Data) && !bytes.Contains(sound, p.Data) {
					t.Fatalf("it has made up %+v", p)
				}
			}
		}
	})
}

func BenchmarkSeal(b *testing.B) {
	for _, size := range []int{5000, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var frame Frame
			var sums sectorSums
			frame.Add(Piece{Kind: OfSegment, Data: make([]byte, size)})
			b.SetBytes(int64(size))
			for b.Loop() {
				frame.seal(1, 1, 0, sums.of(0, sizeWithParity(frame.Len())))
			}
		})
	}
}

// FuzzMend gets further than FuzzParse, whose changes to a piece of parity spoil its checksum.
func FuzzMend(f *testing.F) {
	data := make([]byte, 2*disk.PageSize)
	f.Add(data, make([]byte, paritySize(len(data))), int64(len(data)))
	f.Fuzz(func(t *testing.T, before, parity []byte, size int64) {
		was := slices.Clone(before)
		if mended, _ := mend(before, Piece{Offset: size, Data: parity}); mended != nil && int64(len(mended)) != size || !bytes.Equal(before, was) {
			t.Fatalf("it has made %d bytes of %d, or changed the ring", len(mended), size)
		}
	})
}
