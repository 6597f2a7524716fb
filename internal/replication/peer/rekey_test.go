package peer

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

// Bug K199.
func TestALinkLastsOnlyWhileItsEndsShareAKey(t *testing.T) {
	t.Parallel()
	const next = "the new key"
	for name, c := range map[string]struct {
		peerHas []string
		speaks  versions
		lasts   bool
	}{
		"the peer has the new key too":   {[]string{next, testKey}, spoken, true},
		"the peer has only the old one":  {[]string{testKey}, spoken, false},
		"the peer has guessed a new one": {[]string{"a guess", testKey}, spoken, false},
		"the peer can't show it":         {[]string{next, testKey}, versions{15, 15}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			var changed atomic.Bool
			var looks atomic.Int64
			for side, later := range [][]string{{next}, c.peerHas} {
				r.opts[side].Keys = func() []string {
					if !changed.Load() {
						return []string{testKey}
					} else if side == 0 {
						looks.Add(1)
					}
					return later
				}
			}
			r.versions[1] = c.speaks
			a, _ := r.link()
			changed.Store(true)
			for began := time.Now(); a.Err() == nil && looks.Load() < 2*keysPatience && time.Since(began) < patience; {
				time.Sleep(10 * time.Millisecond)
			}
			if err := a.Err(); c.lasts && err != nil || !c.lasts && !errors.Is(err, ErrWrongKey) {
				t.Errorf("the link's error is %v", err)
			}
		})
	}
}
