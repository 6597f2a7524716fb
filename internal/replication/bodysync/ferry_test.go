package bodysync

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func TestAFerryStoresOnlyWhatIsLackingAndSound(t *testing.T) {
	from, to := bodytest.Open(t, vfs.NewMem(), ""), bodytest.Open(t, vfs.Default, t.TempDir())
	shared, damaged := bodytest.Noise(100_000), bodytest.Noise(10_000)
	ids := []mailbox.ContentID{from.Deliver(shared), from.Deliver(damaged), from.Deliver(bodytest.Noise(10_000))}
	to.Deliver(shared)
	to.Deliver(damaged)
	to.Flip(damaged[100:140])
	var frames [][]byte
	must.Succeed(t, Ferry{Bodies: from.Store}.Pack(t.Context(), ids, func(parts [][]byte) error {
		frames = append(frames, slices.Concat(parts...))
		return nil
	}, nil))
	if len(frames) != 1 {
		t.Fatalf("three neighbours took %d frames", len(frames))
	}
	store := func(frame []byte) error {
		pins, err := Ferry{Bodies: to.Store}.Store(slices.Clone(frame))
		body.ReleaseAll(pins)
		return err
	}

	before, spoilt := to.Stats().Bytes, slices.Clone(frames[0])
	to.Pause()
	spoilt[len(spoilt)-100]++
	if err := store(spoilt); !errors.Is(err, body.ErrDamaged) || store(spoilt[:len(spoilt)-1]) == nil {
		t.Errorf("a frame that is damaged or short was taken: %v", err)
	}
	must.Succeed(t, store(frames[0]))
	for _, id := range ids {
		must.Succeed(t, to.Get(id))
	}
	if grown := to.Stats().Bytes - before; grown > int64(len(shared)) {
		t.Errorf("it has grown by %d bytes, so it has stored the shared body again", grown)
	}
}

// Bug RZ2.
func TestAFerryCarriesMoreShortBodiesThanAFrameHolds(t *testing.T) {
	from, to := bodytest.Open(t, vfs.NewMem(), ""), bodytest.Open(t, vfs.NewMem(), "")
	var ids []mailbox.ContentID
	for range maxIDs + 1 {
		ids = append(ids, from.Deliver(bodytest.Noise(20)))
	}
	to.Pause()
	must.Succeed(t, Ferry{Bodies: from.Store}.Pack(t.Context(), ids, func(parts [][]byte) error {
		pins, err := Ferry{Bodies: to.Store}.Store(slices.Concat(parts...))
		body.ReleaseAll(pins)
		return err
	}, nil))
	for _, id := range ids {
		must.Succeed(t, to.Get(id))
	}
}
