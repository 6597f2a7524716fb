package substring

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestItAgreesWithTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	made := func(n int) string { // of few pieces, so that there are many near matches
		var s strings.Builder
		for range n {
			s.WriteString([]string{"a", "ab", strings.Repeat("a", 100), strings.Repeat("ab", 70)}[random.IntN(4)])
		}
		return s.String()
	}
	for range 20_000 {
		text, key := made(random.IntN(40)), made(random.IntN(7))
		if want := strings.Contains(text, key); InString(text, key) != want || InBytes([]byte(text), []byte(key)) != want {
			t.Fatalf("%q in %q: want %v", key, text, want)
		}
	}
}
