package status

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/replication/replica"
)

// A letter is one second's sample: k keeps up, B is behind, s owes nothing but was slow, n is a new link that is behind, and - has none.
func TestOnlyWhatLastsChangesThePace(t *testing.T) {
	for samples, want := range map[string]string{
		"kBBkBBkBk":  ".........",
		"kBBBBkkkk":  "...LLLL..",
		"BBBkkBkkBk": "..LLLLLLLL",
		"BBBsksskkk": "..LLLLLLL.",
		"sssss":      ".....",
		"BBB-kk":     "..L...",
		"BBBnBB":     "..L..L",
	} {
		var p pace
		var got string
		s, now := replica.Status{Wait: time.Second / 4, Lease: 2 * time.Second}, time.Now()
		for _, sample := range samples {
			var worstLag time.Duration
			switch s.Linked, s.KeepsUp = sample != '-', sample == 'k' || sample == 's'; sample {
			case 's':
				worstLag = time.Second
			case 'n':
				s.Links++
			}
			now = now.Add(time.Second)
			p.observe(now, s, worstLag)
			got += either(p.lags(s), "L", ".")
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", samples, got, want)
		}
	}
}
