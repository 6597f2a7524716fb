package catchup_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

const (
	listedMessages = 2200
	wholeListing   = "FETCH 1:* BODY.PEEK[HEADER]"
)

// leaveFolderOnPeer returns the answer to wholeListing. Each header has so many bytes that don't shrink on the link.
func leaveFolderOnPeer(r *rig.Rig, noise int) string {
	r.Pair()
	for i := range listedMessages {
		text := fmt.Sprintf("Subject: letter %d\r\nSignature: %x\r\n\r\ntext", i, bodytest.Noise(noise))
		r.Must(rig.Deliver(r.T.Context(), r.Sides[b].Node, "u0", text))
	}
	r.Letters("other", 1, 100)
	want := r.Login("u0").Ask(wholeListing)
	r.Unsend()
	return want
}

// listWhole returns the longest that the client heard nothing.
func listWhole(r *rig.Rig, c *rig.Client, want string) (silence time.Duration) {
	fmt.Fprintf(c, "tag %s\r\n", wholeListing)
	var got strings.Builder
	for line := ""; !strings.HasPrefix(line, "tag "); got.WriteString(line) {
		began := time.Now()
		var err error
		line, err = c.In.ReadString('\n')
		r.Must(err)
		silence = max(silence, time.Since(began))
	}
	if got.String() != want {
		r.T.Errorf("the listing has %d bytes, and is not the %d that it was", got.Len(), len(want))
	}
	return silence
}

func TestALongListingOnAWideLinkTakesAFewRoundTrips(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		want := leaveFolderOnPeer(r, 8)
		r.Wire.Limit(0)
		c, began := r.Login("u0"), time.Now()
		listWhole(r, c, want)
		if trips := time.Since(began) / rig.NarrowTrip; trips > 8 { // 128 headers at a time would take 18
			t.Errorf("it took %d round trips", trips)
		}
		expectOneLinkAndNoLoss(r)
	})
}

// Bug S80.
func TestHeadersThatWereListedBeforeDoNotPassForAWideLink(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		want := leaveFolderOnPeer(r, 400)
		r.Wire.Limit(256 << 10)
		c, other := r.Login("u0"), r.Login("other")
		within(r, time.Second, c, "FETCH 1:128 ENVELOPE")
		var clients sync.WaitGroup
		clients.Go(func() {
			time.Sleep(2 * rig.NarrowTrip)
			within(r, time.Second, other, "FETCH 1 BODY.PEEK[]")
		})
		if silence := listWhole(r, c, want); silence > time.Second {
			t.Errorf("the listing paused for %v", silence)
		}
		clients.Wait()
		expectOneLinkAndNoLoss(r)
	})
}
