package carryover

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

const limit = 1 << 20

func noise(seed byte, n int) []byte {
	all := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(all)
	all[0] = 0 // as a frame's position
	return all
}

type ends struct {
	testing.TB
	from, to *Shelf
	link     uint64
}

// In these tests a frame that ends with "!" has another owner.
func newShelf() *Shelf {
	return &Shelf{Owner: func(frame []byte) string { return fmt.Sprint(bytes.HasSuffix(frame, []byte("!"))) }}
}

func newEnds(t testing.TB) *ends { return &ends{TB: t, from: newShelf(), to: newShelf()} }

func (e *ends) relink(room int) {
	e.link++
	ours, theirs := e.from.Begin(e.link, room), e.to.Begin(e.link, room)
	must.Succeed(e, errors.Join(e.from.Hear(e.link, theirs), e.to.Hear(e.link, ours)))
}

// cross returns what a frame costs.
func (e *ends) cross(frame []byte) int {
	e.Helper()
	spelled := e.from.Spell(e.link, frame)
	if got, err := e.to.Restore(spelled, limit); err != nil || !bytes.Equal(got, frame) {
		e.Fatalf("a frame of %d bytes comes as one of %d: %v", len(frame), len(got), err)
	}
	return len(spelled)
}

func TestOnlyWhatHasNotCrossedCrossesAgain(t *testing.T) {
	e, first, lost, last := newEnds(t), noise(1, 20_000), noise(2, 20_000), noise(3, 20_000)
	e.relink(limit)
	e.cross(first)
	e.from.Spell(e.link, lost)
	e.cross(last)
	e.relink(limit)
	if cost := e.cross(slices.Concat([]byte("\x00another head"), first[7777:], []byte("a change"), last[:9999])); cost > 100 {
		t.Errorf("stretches of two frames cost %d bytes", cost)
	}
	if cost := e.cross(lost); cost < len(lost) {
		t.Errorf("a frame that never came costs %d bytes", cost)
	}
	if cost := e.cross(append(slices.Clone(first), '!')); cost < len(first) {
		t.Errorf("another owner's frame costs %d bytes", cost)
	}
	aged := slices.Clone(last)
	for i := 1000; i < len(aged)-1; i += 80 {
		aged[i]++
	}
	if cost := e.cross(aged); cost > len(aged)/10 {
		t.Errorf("a frame in which each record has changed by a byte costs %d", cost)
	}
	e.from, e.to = e.to, e.from
	if cost := e.cross(first); cost > 100 {
		t.Errorf("a frame that goes back costs %d bytes", cost)
	}
	e.to = newShelf() // it has been restarted
	e.relink(limit)
	e.cross(first)
	e.from = newShelf()
	e.relink(limit)
	e.cross(first)
	for _, s := range []*Shelf{e.from, e.to} {
		s.Stop(e.link)
		s.Clear(e.link)
	}
	if e.from.bytes+e.to.bytes > 0 || e.cross(first) != len(first) {
		t.Error("something is kept after the catch-up")
	}
}

func TestFramesThatNeverComeAgainMakeRoom(t *testing.T) {
	const room = 50_000
	e := newEnds(t)
	for seed := range byte(20) {
		e.relink(room)
		e.cross(noise(seed, 10_000))
		if max(e.from.bytes, e.to.bytes) > room {
			t.Fatalf("the ends keep %d and %d bytes", e.from.bytes, e.to.bytes)
		}
	}
	if e.relink(room); e.cross(noise(19, 10_000)) > 100 {
		t.Error("the last frame was not kept")
	}
}

func FuzzFrames(f *testing.F) {
	kept := noise(1, 1000)
	f.Add([]byte{Mark, 0, 1, 'x', 1, 0, 9, 0}, uint16(5), uint16(500))
	f.Fuzz(func(t *testing.T, data []byte, from, to uint16) {
		e := newEnds(t)
		e.from.next = 1
		e.relink(limit)
		e.cross(kept)
		e.relink(limit)
		stretch := kept[min(from, to, 1000):min(to, 1000)]
		e.cross(slices.Concat([]byte{0}, data[:min(len(data), 1000)], stretch, stretch))
		if frame, _ := e.to.Restore(append([]byte{Mark}, data...), 2000); len(frame) > 2000 {
			t.Errorf("a frame has %d bytes", len(frame))
		}
		_ = e.from.Hear(e.link, data)
	})
}
