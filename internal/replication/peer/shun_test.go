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
	eventually(t, "side b to pass it over", func() bool { return errors.Is(r.connector(1).LastError(), ErrShunned) })
	r.connector(1).Shun(b.Remote, 0)
	r.await(nextA, nextB)
}
