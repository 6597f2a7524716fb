package status

import (
	"testing"
	"time"
)

// Bug C10.
func TestProgressCountsTheMessagesThatAreStillOnOneDisk(t *testing.T) {
	began := Sample{at: time.Now(), Linked: true, work: 1 << 30, Messages: 71_200}
	var p progress
	p.observe(began, began, false)
	for _, unsent := range []int64{0, 1 << 20} {
		now := Sample{at: began.at.Add(5 * time.Second), work: unsent, Messages: 52_369}
		got := p.catchUp(now, []Sample{began})
		if got == nil || got.String() != "26% done, about 14s to go" {
			t.Errorf("with %d bytes unsent: %v", unsent, got)
		}
	}
}
