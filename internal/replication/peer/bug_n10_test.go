package peer

// When one of several paths between the sides fails, it takes some of a link's connections and leaves the others.
// That is no queue, and must not earn the link the half minute for which clients wait for one.

import (
	"testing"
	"time"
)

func TestBugN10SomeStuckConnectionsDoNotPassForAQueue(t *testing.T) {
	t.Parallel()
	const silence, due = 16 * time.Second, 16 * time.Second / keepalivesPerSilence
	r := newRig(t)
	r.setSilence(silence)
	a, b := r.link()
	for _, index := range []int{controlStream, callsStream} {
		stuck := &a.streams[index].conn.socket.mu
		stuck.Lock()
		defer stuck.Unlock()
	}
	for ; b.Control.Quiet() < silence; time.Sleep(20 * time.Millisecond) {
		a.Rounds.Send([]byte("work"))
		expect(t, b.Rounds, []byte("work"))
		if min(b.Control.Quiet(), b.streams[callsStream].Quiet()) > 3*due && !b.BackedUp() {
			return
		}
	}
	t.Error("the link counts as backed up, though its idle connections carry keepalives")
}

// The keepalives wait behind thousands of notices. Signals kept coming, so the link did not count as backed up.
func TestBugN10ABurstOfSignalsEndsNoLink(t *testing.T) {
	for name, c := range map[string]struct {
		size  int
		lives bool
	}{"notices": {4 << 10, true}, "heartbeats": {20, false}} {
		t.Run(name, func(t *testing.T) {
			overStickyLink(t, false, func(t *testing.T, a, b *Link) {
				const while = stickySilence * 3 / 2
				for _, s := range a.streams[controlStream+1:] {
					stick(s, 0, while)
				}
				for began := time.Now(); time.Since(began) < while+time.Second; time.Sleep(time.Second / 4) {
					a.Control.Send(make([]byte, c.size))
					b.Control.Receive()
				}
				if lives := b.Err() == nil; lives != c.lives {
					t.Errorf("the link has %v", b.Err())
				}
			})
		})
	}
}
