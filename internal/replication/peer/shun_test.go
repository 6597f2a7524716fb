package peer

import (
	"errors"
	"testing"
	"time"
)

func TestAShunnedProcessGetsNoLinkUntilItIsLetIn(t *testing.T) {
	r := newRig(t)
	a, b := r.link()
	r.connector(1).Shun(b.Remote, time.Hour)
	a.Close(nil)
	ended(t, b)
	nextA, nextB := r.next(0), r.next(1)
	// Bug S81. Side a waits for no answer to what it dials, so it may have all its connections before it sees that b has hung up. A server then searches again.
	keepSearching := func() {
		if len(nextA) > 0 {
			if a, nextA = <-nextA, nil; a == nil {
				t.Fatalf("side a gave up: %v", r.connector(0).LastError())
			}
		}
		if nextA == nil && a.Err() != nil {
			nextA = r.next(0)
		}
	}
	eventually(t, "side b passes it over", func() bool {
		keepSearching()
		return errors.Is(r.connector(1).LastError(), ErrShunned) && nextA != nil
	})
	if len(nextB) > 0 {
		t.Fatal("side b has linked to a process that it shuns")
	}
	r.connector(1).Shun(b.Remote, 0)
	eventually(t, "both have a link", func() bool {
		keepSearching()
		return nextA == nil && len(nextB) > 0
	})
	r.expectTwins(a, <-nextB)
}
