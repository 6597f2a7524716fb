package ring

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// writer makes frames of two pages, each with a body and a piece of the log.
type writer struct {
	t           testing.TB
	fs          vfs.FS
	file        *File
	bodies, log Tail
}

func newWriter(t testing.TB) *writer {
	fs := vfs.NewMem()
	return &writer{t, fs, must.Get(Create(fs, "/"))(t), Tail{Kind: OfSegment, File: 1}, Tail{Kind: OfLog, File: 2}}
}

func (w *writer) write(names ...string) {
	for _, name := range names {
		var frame Frame
		body, commit := bytes.Repeat([]byte(name), 5000), bytes.Repeat([]byte(name), 100)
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

func TestDamageCostsOnlyThePieceThatItTouches(t *testing.T) {
	const frameSize, bodySize = 2 * disk.PageSize, headerSize + 5000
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
		data[at] ^= 0x10
		if got := summary(parse(data, w.file.salt, true)); got != want {
			t.Fatalf("with byte %d changed it has %q, want %q", at, got, want)
		}
		data[at] ^= 0x10
	}
}

func TestOnlySettledPagesAreUsedAgain(t *testing.T) {
	w := newWriter(t)
	w.write("a", "b")
	cut := w.file.Cut()
	w.write("c")
	w.file.Settle(cut)
	w.write("d", "e", "f")
	if got := summary(parse(w.bytes(), w.file.salt, true)); got != "(c)c(d)d(e)e(f)f" || len(w.bytes()) != 8*disk.PageSize || w.file.Live() != 8*disk.PageSize {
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
	data := w.bytes()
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
	f.Add(w.bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, resealed := range []bool{false, true} {
			if resealed && len(data) >= headerSize { // or no change to a header would get far
				data = slices.Clone(data)
				order.PutUint32(data[headerSumAt:], checksum(data[:headerSumAt]))
			}
			for _, p := range parse(data, 1, resealed).Pieces {
				if len(p.Data) == 0 || !bytes.Contains(data, p.Data) {
					t.Fatalf("it has made up %+v", p)
				}
			}
		}
	})
}
