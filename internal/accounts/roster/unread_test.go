package roster

import (
	"errors"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// Bug LG8.
func TestNoNameIsUnknownWhileAStandInMayHaveItsCommand(t *testing.T) {
	t.Parallel()
	for unread, want := range map[bool]error{true: auth.ErrBusy, false: auth.ErrUnknown} {
		sides := twoRosters(t, "ann:{PLAIN}a\n")
		a, b := nodetest.Pair(t)
		sides[0].Connect(Link{Replica: a.Replica, Changed: func() {}, PeerGone: func() bool { return false }, Unread: func() bool { return unread }})
		sides[1].Connect(Link{Replica: b.Replica, Changed: func() {}, PeerGone: func() bool { return false }})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for _, r := range sides {
			running.Go(func() { r.Run(t.Context()) })
		}
		must.Succeed(t, sides[0].Sync(t.Context()))
		must.Get(sides[0].Find("ann"))(t)
		if _, err := sides[0].Find("newcomer"); !errors.Is(err, want) {
			t.Errorf("unread=%v: got %v, want %v", unread, err, want)
		}
	}
}
