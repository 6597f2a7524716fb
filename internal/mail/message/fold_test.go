package message

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unicode"
	"unicode/utf8"
)

func TestTheShortCutsFoldAsTheRuleDoes(t *testing.T) {
	var all []byte
	for r := range rune(unicode.MaxRune + 1) {
		all = utf8.AppendRune(all, r)
	}
	noise := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	ascii := bytes.Clone(noise)
	for i := range ascii {
		ascii[i] &= 0x7f
	}
	for name, text := range map[string][]byte{"every character": all, "noise": noise, "ASCII": ascii} {
		if !bytes.Equal(fold(nil, text), foldByRule(nil, text)) {
			t.Errorf("%s is folded differently", name)
		}
	}
}

func BenchmarkFold(b *testing.B) {
	for script, words := range map[string]string{"English": "The library is closed. ", "Russian": "Библиотека закрыта. ", "Chinese": "图书馆今天关门。"} {
		text := bytes.Repeat([]byte(words), 1000)
		for name, way := range map[string]func(dst, text []byte) []byte{"rule": foldByRule, "short cuts": fold} {
			b.Run(script+"/"+name, func(b *testing.B) {
				b.SetBytes(int64(len(text)))
				var folded []byte
				for b.Loop() {
					folded = way(folded[:0], text)
				}
			})
		}
	}
}
