package peer

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"
)

// Each burst is more than a flow lets go at once, and nothing follows the last that could wake it.
func TestBurstsOfNewWorkArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 700, minFlow - 1, minFlow, 40 * minFlow} {
		t.Run(fmt.Sprint("frames of ", size), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			a, b := r.link()
			frames := 4*minFlow/size + 2
			frame := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, size) }
			var readers sync.WaitGroup
			for _, l := range []*Link{a, b} {
				readers.Go(func() {
					time.Sleep(flowTime) // so the first burst finds no reader
					for i := range 2 * frames {
						if got, err := l.Rounds.Receive(); err != nil || !bytes.Equal(got, frame(i)) {
							t.Errorf("frame %d has %d bytes, with error %v", i, len(got), err)
							return
						}
					}
				})
			}
			defer time.AfterFunc(2*patience, func() { a.Close(nil) }).Stop()
			for i := range 2 * frames {
				if i == frames {
					time.Sleep(flowTime * 5 / 2) // the room has shrunk again
				}
				a.Rounds.Send(frame(i))
				b.Rounds.Send(frame(i))
			}
			readers.Wait()
			eventually(t, "bodies have their turn again", func() bool { return !a.window.newWorkWaits() && !b.window.newWorkWaits() })
		})
	}
}

// Bug BW1. The report that ends the burst is the late one, and no other follows it.
func TestBodiesGetTheirTurnBackAfterAPauseInMidBurst(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	a, b := r.link()
	r.wire.Silence()
	burst := [][]byte{make([]byte, minFlow), {1}}
	for _, frame := range burst {
		a.Rounds.Send(frame)
	}
	if !a.window.newWorkWaits() {
		t.Fatal("the burst's end was not held back")
	}
	eventually(t, "the report is late", a.Crowded)
	r.wire.Heal()
	for _, frame := range burst {
		if got, err := b.Rounds.Receive(); err != nil || !bytes.Equal(got, frame) {
			t.Fatalf("a frame has %d bytes for %d, with error %v", len(got), len(frame), err)
		}
	}
	eventually(t, "bodies have their turn again", func() bool { return !a.window.newWorkWaits() })
}
