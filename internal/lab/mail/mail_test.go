package mail

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestCheckAcceptsOnlyTheMessageSent(t *testing.T) {
	s := NewSource(1, MeanSize)
	sent := s.Message(42)
	flipped := slices.Clone(sent)
	flipped[len(flipped)-9] ^= 1
	for name, c := range map[string]struct {
		stored []byte
		ok     bool
	}{
		"as sent":       {sent, true},
		"trace headers": {append([]byte("Received: by a\r\n\tfor b\r\n"), sent...), true},
		"a flipped bit": {flipped, false},
		"cut short":     {sent[:len(sent)-2], false},
		"a blank line":  {append([]byte("X: y\r\n\r\n"), sent...), false},
		"another run's": {NewSource(2, MeanSize).Message(42), false},
		"empty":         {nil, false},
	} {
		token, err := s.Check(c.stored)
		if (err == nil) != c.ok || c.ok && token != 42 {
			t.Errorf("%s: token %d, error %v", name, token, err)
		}
	}
}

// A server must gain no more from compressing the lab's mail than real mail.
func TestMailIsRealistic(t *testing.T) {
	const n = 1000
	s := NewSource(1, MeanSize)
	var all []byte
	for token := range Token(n) {
		all = s.Append(all, token)
	}
	if mean := len(all) / n; mean < MeanSize*85/100 || mean > MeanSize*115/100 {
		t.Errorf("mean size %d", mean)
	}
	for line := range bytes.Lines(all) {
		if len(line) > 100 || !bytes.HasSuffix(line, []byte("\r\n")) {
			t.Fatalf("bad line %q", line)
		}
	}
	enc, _ := zstd.NewWriter(nil, zstd.WithAllLitEntropyCompression(true))
	sample := all[:2<<20]
	if ratio := float64(len(sample)) / float64(len(enc.EncodeAll(sample, nil))); ratio < 1.2 || ratio > 1.6 {
		t.Errorf("compresses %.2f times", ratio)
	}
}

func TestZipfFavoursLowNumbers(t *testing.T) {
	z, r := NewZipf(100), rand.New(rand.NewPCG(1, 1))
	var count [100]int
	for range 100_000 {
		count[z.Pick(r)]++
	}
	if ratio := count[0] / count[9]; ratio < 9 || ratio > 10 || count[99] == 0 {
		t.Errorf("counts %v", count)
	}
}

func BenchmarkAppend(b *testing.B) {
	s := NewSource(1, MeanSize)
	b.SetBytes(MeanSize)
	var buf []byte
	for token := Token(0); b.Loop(); token++ {
		buf = s.Append(buf[:0], token)
	}
}
