package body_test

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// forget deletes the index's keys that begin with these bytes.
func forget(t *testing.T, s *bodytest.Store, kinds string) {
	for _, kind := range []byte(kinds) {
		must.Succeed(t, errors.Join(s.Options.DB.DeleteRange([]byte{kind}, []byte{kind + 1}), s.Options.DB.Sync()))
	}
}

// An entry that can't be decoded stops whoever walks the index, so it shows that nobody does.
func TestCollectionReadsOnlyWhatHasChanged(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var opened atomic.Int64
		s := bodytest.Open(t, vfs.NewMem(), "", func(o *body.Options) {
			o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".seg") {
					opened.Add(1)
				}
				return nil
			}))
		})
		kept := deliverMany(s, 300, 20_000)
		must.Succeed(t, errors.Join(s.Options.DB.Set(append([]byte{'b'}, make([]byte, len(mailbox.ContentID{}))...), nil), s.Options.DB.Sync()))
		before := s.Stats().Bytes
		s.Delete(bodytest.Sync, s.Deliver(bodytest.Noise(body.Small+1)))
		must.Succeed(t, s.Collect(t.Context()))
		if s.Stats().Bytes != before || opened.Load() > 0 {
			t.Errorf("it has opened %d segments, and has %d bytes, not %d", opened.Load(), s.Stats().Bytes, before)
		}
		must.Succeed(t, s.Get(kept[0]))
	})
}

func TestASegmentWithNoTableOfContentsKeepsItsBodies(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		s := bodytest.Open(t, disk, "")
		ids := deliverMany(s, 300, 20_000)
		must.Succeed(t, s.Collect(t.Context()))
		forget(t, s, "C")
		s.Stop()

		s = bodytest.Open(t, disk, "")
		s.Delete(bodytest.Sync, ids[:200]...)
		time.Sleep(time.Minute)
		for _, id := range ids[200:] {
			must.Succeed(t, s.Get(id))
		}
		if stored := s.Stats().Bytes; stored > 100*20_000*5/4 {
			t.Errorf("%d bytes are stored", stored)
		}
	})
}

func TestABodyThatTheIndexHasLostTrackOfIsAdopted(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		s := bodytest.Open(t, disk, "")
		id := s.Deliver(bodytest.Noise(1000))
		forget(t, s, "CN")
		must.Succeed(t, errors.Join(s.Options.DB.Delete(append([]byte{'b'}, id[:]...)), s.Options.DB.Sync()))
		s.Stop()

		s = bodytest.Open(t, disk, "")
		time.Sleep(time.Minute)
		must.Succeed(t, s.Get(id))
	})
}

func TestABodyThatNoMessageCameForGoesAfterARestart(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		s := bodytest.Open(t, disk, "")
		must.Get(s.Put(t.Context(), bytes.NewReader(bodytest.Noise(1000)), nil))(t)
		s.Stop()
		s = bodytest.Open(t, disk, "")
		if time.Sleep(time.Minute); s.Stats().Bytes != 0 {
			t.Errorf("left: %+v", s.Stats())
		}
	})
}

func TestTheCopyThatARepairReplacesIsCollected(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		data := bodytest.Noise(body.Small + 1)
		id, one := s.Deliver(data), s.Stats().Bytes
		s.Flip(data[:20])
		expect(t, s.Get(id), body.ErrDamaged)
		must.Succeed(t, s.Collect(t.Context()))
		s.Deliver(data)
		if must.Succeed(t, errors.Join(s.Collect(t.Context()), s.Get(id))); s.Stats().Bytes != one {
			t.Errorf("%d bytes are stored, not %d", s.Stats().Bytes, one)
		}
	})
}

func TestTheScrubFindsGarbageThatCollectionHasMissed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		twice := bodytest.Noise(100_000)
		id := s.Deliver(twice)
		must.Succeed(t, s.Load(id, func(record []byte) {
			body.ReleaseAll(must.Get(s.ImportRun([]body.Loaded{{ID: id, Bytes: record}}, record, false))(t))
		}))
		s.Seal()
		must.Succeed(t, s.Collect(t.Context()))
		s.Delete(bodytest.Sync, id, s.Deliver(bodytest.Noise(1000)))
		forget(t, s, "G")

		scrub(t, s)
		if time.Sleep(61 * time.Minute); s.Stats().Bytes != 0 {
			t.Errorf("left: %+v", s.Stats())
		}
	})
}

func TestAScrubGoesOnFromAnyPlace(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		const bodies = 12
		for range bodies {
			if s.Deliver(bodytest.Noise(100)); len(s.Segments()) < 3 {
				s.Seal()
			}
		}
		var places []body.ScrubPlace
		must.Succeed(t, s.Scrub(t.Context(), body.ScrubPlace{}, nil, func(at body.ScrubPlace, _ mailbox.ContentID, _ body.Finding) { places = append(places, at) }))
		for i, from := range places {
			read := 0
			must.Succeed(t, s.Scrub(t.Context(), from, nil, func(at body.ScrubPlace, _ mailbox.ContentID, _ body.Finding) {
				if at.Indexed {
					read++
				}
			}))
			if want := min(bodies, 2*bodies-1-i); read != want {
				t.Errorf("from %+v it read %d bodies, not %d", from, read, want)
			}
		}
	})
}

func TestOnlyBodiesWithAReferenceAreInUse(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	s.Pause()
	kept, deleted, shared, elsewhere := s.Deliver(bodytest.Noise(10)), s.Deliver(bodytest.Noise(10)), s.Deliver(bodytest.Noise(10)), bodytest.ID(nil)
	refused := must.Get(s.Put(t.Context(), bytes.NewReader(bodytest.Noise(10)), nil))(t).Content()
	batch := s.Options.DB.NewBatch()
	body.Link(batch, shared, []byte("another"))
	must.Succeed(t, errors.Join(s.Options.DB.Apply(batch), s.Options.DB.Sync()))
	s.Delete(bodytest.Sync, deleted, shared)
	for id, want := range map[mailbox.ContentID]int{kept: 1, shared: 1, deleted: 0, refused: 0, elsewhere: 0} {
		if used := sift(t, s, id); len(used) != want {
			t.Errorf("%v is in use %d times, not %d", id, len(used), want)
		}
	}
}
