package argon2

import (
	"bytes"
	"testing"

	library "github.com/go-crypt/x/argon2"
)

var usual = Params{ID, 19 << 10, 2, 1}

var libraryKey = map[Variant]library.KeyFunc{D: library.DKey, I: library.IKey, ID: library.IDKey}

func FuzzKeyIsTheLibrarys(f *testing.F) {
	for variant := range uint8(3) {
		for _, kib := range []uint16{1, 8, 37, 600, 2049} {
			for lanes := range uint8(4) {
				f.Add(variant, kib, lanes, lanes, uint8(kib), []byte("sécret"), []byte("some salt"))
			}
		}
	}
	f.Add(uint8(ID), uint16(usual.KiB), uint8(1), uint8(0), uint8(31), []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, variant uint8, kib uint16, passes, lanes, size uint8, password, salt []byte) {
		p := Params{Variant(variant % 3), uint32(kib) % (20 << 10), uint32(passes%4) + 1, uint32(lanes%9) + 1}
		got, err := p.Key(password, salt, int(size)+1)
		if want := libraryKey[p.Variant](password, salt, p.Passes, p.KiB, p.Lanes, uint32(size)+1); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%+v: got %x (error: %v), want %x", p, got, err, want)
		}
	})
}

func BenchmarkKey(b *testing.B) {
	b.Run("ours", func(b *testing.B) {
		for b.Loop() {
			_, _ = usual.Key(nil, nil, 32)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			library.IDKey(nil, nil, usual.Passes, usual.KiB, usual.Lanes, 32)
		}
	})
}
