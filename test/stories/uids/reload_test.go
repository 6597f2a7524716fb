package uids_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/node"
)

// Bug LG12.
func TestTheRegistrarFollowsAReloadedAddress(t *testing.T) {
	tellWithRegistrar(t, func(s *story) {
		var names [2]atomic.Value
		tweak := s.Tweak
		s.Tweak = func(o *node.Options) {
			tweak(o)
			side := o.Side
			o.Limits.Registrars[0].NameNow = func() string { return names[side].Load().(string) }
		}
		want := func(when, name string) {
			s.T.Helper()
			s.rest()
			s.rest()
			for side := range s.Sides {
				if got := s.Sides[side].Disk().Limits.Registrar; got != name {
					s.T.Errorf("%s, side %d has the registrar %q, want %q", when, side, got, name)
				}
			}
		}
		for side := range s.Sides {
			names[side].Store("third")
			s.Restart(side, s.Sides[side].FS)
		}
		want("at first", "third")
		names[a].Store("next")
		want("after a reload on one side", "")
		s.third.swap(vfs.NewCrashableMem())
		names[b].Store("next")
		want("after both", "next")
		s.Restart(a, s.Sides[a].FS)
		want("after a restart", "next")
		s.lose(a)
		s.replace(a, false)
		s.expectGap(b, 0, 2*gapWithout)
	})
}
