package bodysync

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
)

func TestBodiesOnOfferNeedNoLookup(t *testing.T) {
	var o offers
	offer := func(numbers ...byte) (done func()) {
		var bodies []body.Placed
		for _, n := range numbers {
			bodies = append(bodies, body.Placed{ID: mailbox.ContentID{n}, At: segment.Location{Length: int64(n)}})
		}
		return o.hint(&bodies)
	}
	check := func(asked, want []byte) {
		t.Helper()
		var ids []mailbox.ContentID
		for _, n := range asked {
			ids = append(ids, mailbox.ContentID{n})
		}
		var got []byte
		for _, at := range o.hinted(ids) {
			got = append(got, byte(at.Length))
		}
		if !slices.Equal(got, want) {
			t.Errorf("bodies %v have the hints %v, and not %v", asked, got, want)
		}
	}
	answered := offer(1, 2, 3)
	offer(4, 5, 6, 7)
	check([]byte{1, 2, 3}, []byte{1, 2, 3})
	check([]byte{5, 7, 9}, []byte{5, 7, 0})
	answered()
	check([]byte{1, 2}, []byte{0, 0})
	check([]byte{4, 6}, []byte{4, 6})
}
