package body

import (
	"testing"

	"twinbox.dev/twinbox/internal/mail/backend"
)

func FuzzDigest(f *testing.F) {
	f.Add([]byte{3, 1, 'x', 4, 200}, "one", "")
	f.Fuzz(func(t *testing.T, stored []byte, first, second string) {
		digest(stored).summary(4)
		d := newDigest(map[backend.SummaryKind]string{2: first, 12: second})
		if max(len(first), len(second)) <= backend.MaxSummary && (string(d.summary(2)) != first || string(d.summary(12)) != second || d.summary(3) != nil) {
			t.Errorf("%q and %q came back from %q as others", first, second, d)
		}
	})
}
