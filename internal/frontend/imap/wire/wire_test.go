package wire

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/RoaringBitmap/roaring/v2"
)

func reader(input string) *Reader {
	return NewReader(strings.NewReader(input), func() error { return nil }, 1<<20)
}

func TestARefusedCommandIsSkippedWhole(t *testing.T) {
	long := strings.Repeat("x", 3*bufferSize)
	inputs := map[string]string{
		"a literal sent unasked":      "a X {12+}\r\nb DELETE x\r\n\r\n",
		"two of them":                 "a X {3+}\r\nb\r\n {3+}\r\nc\r\n\r\n",
		"a literal that wasn't asked": "a X {12}\r\n",
		"a long line after a literal": "a X {1+}\r\nb " + long + "\r\n",
	}
	// Wherever the line is cut, the literal at its end must be found.
	for n := bufferSize - 16; n < bufferSize; n++ {
		inputs[long[:n-bufferSize+17]] = "a " + long[:n+bufferSize] + " {12+}\r\nb DELETE x\r\n\r\n"
	}
	for name, input := range inputs {
		r := reader(input + "z NOOP\r\n")
		if first, second := r.Next(100), r.Next(100); first != "a" || second != "z" || r.Err() != nil {
			t.Errorf("%s: read tags %q and %q, then %v", name, first, second, r.Err())
		}
	}
}

func TestAHugeLiteralEndsTheInput(t *testing.T) {
	r := reader("a X {99999999999999999999999+}\r\nb NOOP\r\n")
	r.Next(100)
	if r.Next(100); !errors.Is(r.Err(), ErrFlood) {
		t.Fatalf("got %v", r.Err())
	}
}

func TestHalfALiteralIsAnError(t *testing.T) {
	r := reader("a {10+}\r\nhalf")
	r.Next(100)
	r.Space()
	if _, err := io.ReadAll(r.Literal()); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("got %v", err)
	}
}

func TestAShortLiteralEndsTheOutput(t *testing.T) {
	var sent bytes.Buffer
	w := NewWriter(&sent, new(Buffers))
	w.Literal(strings.NewReader("half"), 10)
	w.Linef("a OK")
	if err := w.Flush(); err == nil || strings.Contains(sent.String(), "OK") {
		t.Fatalf("sent %q, with error %v", sent.String(), err)
	}
}

func TestSets(t *testing.T) {
	r := reader("a 9:7,1,*:20,8:12,2\r\n")
	r.Next(100)
	r.Space()
	if got, want := r.Set().Resolve(15), []Range{{1, 1}, {2, 2}, {7, 12}, {15, 20}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got, want := NumbersOf(roaring.BitmapOf(1, 3, 4, 65535, 65536, 1<<32-1)).String(), "1,3:4,65535:65536,4294967295"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestUTF7(t *testing.T) {
	for name, text := range map[string]string{"~peter/mail/台北/日本語": "~peter/mail/&U,BTFw-/&ZeVnLIqe-", "R&D": "R&-D", "📬": "&2D3c7A-"} {
		if decoded, ok := DecodeUTF7(text); !ok || decoded != name || EncodeUTF7(name) != text {
			t.Errorf("%q and %q don't match", name, text)
		}
	}
	for _, text := range []string{"&Jjo!", "&U,BTFw-&ZeVnLIqe-", "&AGE-", "&", "é", "&2D0-"} {
		if _, ok := DecodeUTF7(text); ok {
			t.Errorf("accepted %q", text)
		}
	}
}

func FuzzUTF7(f *testing.F) {
	f.Add("R&D/台北 📬")
	f.Add("&U,BTFw-")
	f.Fuzz(func(t *testing.T, text string) {
		if name, ok := DecodeUTF7(text); ok && !utf8.ValidString(name) {
			t.Errorf("%q decodes to %q", text, name)
		}
		if name, ok := DecodeUTF7(EncodeUTF7(text)); utf8.ValidString(text) && (!ok || name != text) {
			t.Errorf("%q came back as %q", text, name)
		}
	})
}
