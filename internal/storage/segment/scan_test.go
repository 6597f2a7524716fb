package segment

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestAScanGoesOnPastDamageAndIsNotTakenInByAMessage(t *testing.T) {
	c, d := NewCodec(), open(t, vfs.Default, t.TempDir())
	var want, got []Location
	add := func(record []byte, sound bool) {
		if err := d.Live.Append(record, func(at Location) error {
			if sound {
				want = append(want, at)
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	victim, genuine := encode(t, c, sample(200<<10))
	_, forged := encode(t, c, []byte(rand.Text()))
	copy(forged, Header(victim, BodySize(forged)))
	_, damaged := encode(t, c, sample(100))
	damaged[0] ^= 1
	_, empty := encode(t, c, nil)
	add(genuine, true)
	add(slices.Concat(damaged, forged), false) // as if a sender had put it in the message
	add(empty, true)
	add(genuine[:len(genuine)/2], false)

	_, err := d.Scan(c, want[0].Segment, func(_ mailbox.ContentID, _ int64, at Location) { got = append(got, at) })
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("found %v (%v), and not %v", got, err, want)
	}
}
