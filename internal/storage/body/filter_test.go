package body

import (
	"math/rand/v2"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestAFilterThatHasGrownStillRulesOutOnlyWhatItLacks(t *testing.T) {
	const ids = 3 * firstLayer * idsPerBlock / 2
	var f filter
	f.complete.Store(true)
	var id mailbox.ContentID
	var sample []mailbox.ContentID
	random := rand.NewChaCha8([32]byte{})
	for i := range ids {
		_, _ = random.Read(id[:])
		f.add(id)
		if i%100 == 0 {
			sample = append(sample, id)
		}
	}
	passed := 0
	for _, added := range sample {
		if f.lacks(added) {
			t.Fatalf("it has lost %v", added)
		}
		_, _ = random.Read(id[:])
		if !f.lacks(id) {
			passed++
		}
	}
	if passed > len(sample)/400 {
		t.Errorf("%d of %d strangers pass", passed, len(sample))
	}
}

// FilterComplete is for the tests outside the package.
func (s *Store) FilterComplete() bool { return s.filter.complete.Load() }
