package protocol

import (
	"errors"
	"testing"
)

// Bug RN6.
func TestADiskThatHasDroppedASyncIsNoSpareIfThePeerKnowsOfNoLaterOne(t *testing.T) {
	for name, c := range map[string]struct {
		heard  uint64 // how much further than the disk
		change func(a, b *Disk)
		want   error
		old    bool
	}{
		"torn":                        {0, func(_, _ *Disk) {}, nil, false},
		"damaged":                     {1, func(_, _ *Disk) {}, nil, true},
		"a snapshot":                  {2, func(_, _ *Disk) {}, ErrSpare, false},
		"a snapshot of an idle side":  {1, func(a, b *Disk) { b.PeerSynced = a.Torn.Seq + 1 }, ErrSpare, false},
		"on another machine":          {1, func(a, _ *Disk) { a.Machine++ }, ErrSpare, false},
		"beside a peer that is 1.2.0": {1, func(_, b *Disk) { b.Protocol15 = false }, ErrSpare, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t, false)
			f.b1.disk.PeerSeq = f.a.disk.Position().Seq + c.heard
			NoteTorn(&f.a.disk)
			a := used(f.boot(*f.a))
			NoteTorn(&a.disk) // a second power cut must not hide the first
			a = used(f.boot(*a))
			c.change(&a.disk, &f.b1.disk)
			birth := a.disk.Birth
			if err := meeting(a, f.b1); !errors.Is(err, c.want) {
				t.Fatalf("the meeting says %v, want %v", err, c.want)
			}
			if old := a.disk.Birth > birth; old != c.old {
				t.Errorf("taken for old: %v", old)
			}
		})
	}
}
