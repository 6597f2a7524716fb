package body_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// misdirect writes another body's first block over that of some noise. Every checksum is still right.
func misdirect(t *testing.T, s *bodytest.Store, data []byte) {
	const blockSize = 8 << 10
	var block bytes.Buffer
	_, _, err := segment.NewCodec().Encode(&block, bytes.NewReader(bodytest.Noise(blockSize)))
	must.Succeed(t, err)
	for _, path := range s.Segments() {
		file := must.Get(s.Options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified))(t)
		if at := bytes.Index(must.Get(io.ReadAll(file))(t), data[:blockSize]); at >= 0 {
			must.Get(file.WriteAt(block.Bytes(), int64(at+blockSize-block.Len())))(t)
		}
		must.Succeed(t, file.Close())
	}
}

// Bug T2.
func TestChecksumsDoNotClearACopyWithTheWrongBytes(t *testing.T) {
	for _, size := range []int{20_000, body.Small + 1} {
		inBubble(t, func(t *testing.T, s *bodytest.Store) {
			data := bodytest.Noise(size)
			id, dead := s.Deliver(data), s.Deliver(bodytest.Noise(100_000))
			misdirect(t, s, data)
			expect(t, s.Verify(id), body.ErrDamaged)
			stillDamaged := func(after string) {
				t.Helper()
				if pin, ok := s.Pin(id); ok {
					pin.Release()
					t.Errorf("%d bytes: it passes for sound after %s", size, after)
					expect(t, s.Verify(id), body.ErrDamaged)
				}
			}

			s.Delete(bodytest.Sync, dead)
			must.Succeed(t, s.Collect(t.Context()))
			stillDamaged("collection")
			if record, err := s.Export(id); err == nil {
				t.Errorf("%d bytes: it is exported (%v)", size, record.Close())
			}
			stillDamaged("an export")
			if err := s.Load(id, func([]byte) {}); !errors.Is(err, body.ErrDamaged) && !errors.Is(err, body.ErrLarge) {
				t.Errorf("%d bytes: it is loaded (%v)", size, err)
			}
			if offered := sift(t, s, id); len(offered) > 0 {
				t.Errorf("%d bytes: it is offered", size)
			}

			s.Deliver(data)
			must.Succeed(t, s.Get(id))
		})
	}
}

// Bug T2. Collection has tested the checksums, and is writing the new copy, when the scrub marks the old.
func TestAMarkThatIsSetDuringAMoveGoesAlong(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var scrubOnce atomic.Pointer[func()]
		s := bodytest.Open(t, vfs.NewMem(), "", atNextSync(&scrubOnce))
		data := bodytest.Noise(20_000)
		id, dead := s.Deliver(data), s.Deliver(bodytest.Noise(100_000))
		misdirect(t, s, data)
		s.Delete(bodytest.Sync, dead)
		var found error
		scrub := func() { found = s.Verify(id) }
		scrubOnce.Store(&scrub)
		must.Succeed(t, s.Collect(t.Context()))
		expect(t, found, body.ErrDamaged)
		if pin, ok := s.Pin(id); ok {
			pin.Release()
			t.Error("it passes for sound")
		}
		s.Deliver(data)
		must.Succeed(t, s.Get(id))
	})
}

// atNextSync takes the function, once there is one, and calls it before a segment is synced.
func atNextSync(next *atomic.Pointer[func()]) func(*body.Options) {
	return atNext(errorfs.OpFileSyncData, next)
}

func atNext(kind errorfs.OpKind, next *atomic.Pointer[func()]) func(*body.Options) {
	return func(o *body.Options) {
		o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasSuffix(op.Path, ".seg") {
				if do := next.Swap(nil); do != nil {
					(*do)()
				}
			}
			return nil
		}))
	}
}

// Bug T2. The scrub has opened the old copy, and collection moves the body before the verdict.
func TestAVerdictThatComesAfterAMoveFollowsIt(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var collectOnce atomic.Pointer[func()]
		s := bodytest.Open(t, vfs.NewMem(), "", atNext(errorfs.OpFileReadAt, &collectOnce))
		data := bodytest.Noise(20_000)
		id, dead := s.Deliver(data), s.Deliver(bodytest.Noise(100_000))
		misdirect(t, s, data)
		s.Delete(bodytest.Sync, dead)
		collect := func() { must.Succeed(t, s.Collect(t.Context())) }
		collectOnce.Store(&collect)
		expect(t, s.Verify(id), body.ErrDamaged)
		if s.Stats().Rewritten == 0 {
			t.Fatal("it has not moved")
		}
		if pin, ok := s.Pin(id); ok {
			pin.Release()
			t.Error("it passes for sound")
		}
		s.Deliver(data)
		must.Succeed(t, s.Get(id))
	})
}

// Bug T2.
func TestAMarkedCopyThatHasMovedIsCollectedOnceItIsRepaired(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var scrubOnce atomic.Pointer[func()]
		s := bodytest.Open(t, vfs.NewMem(), "", atNextSync(&scrubOnce))
		data := bodytest.Noise(20_000)
		id, dead := s.Deliver(data), s.Deliver(bodytest.Noise(100_000))
		misdirect(t, s, data)
		s.Delete(bodytest.Sync, dead)
		scrub := func() { expect(t, s.Verify(id), body.ErrDamaged) }
		scrubOnce.Store(&scrub)
		must.Succeed(t, s.Collect(t.Context()))
		s.Deliver(data)
		must.Succeed(t, s.Collect(t.Context()))
		if n := s.Stats().Bytes; n > 30_000 {
			t.Errorf("it holds %d bytes", n)
		}
	})
}

// Bug T2. A client has opened the marked copy, and the repair lands while that is being tested.
func TestARepairDoesNotVouchForTheCopyThatItReplaces(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var repairOnce atomic.Pointer[func()]
		s := bodytest.Open(t, vfs.NewMem(), "", atNext(errorfs.OpOpen, &repairOnce))
		data := bodytest.Noise(20_000)
		id := s.Deliver(data)
		misdirect(t, s, data)
		expect(t, s.Verify(id), body.ErrDamaged)
		repair := func() { s.Deliver(data) }
		repairOnce.Store(&repair)
		must.Succeed(t, s.Get(id))
	})
}

// Bug T2.
func TestASummaryOfTheWrongBytesGoesWithThem(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		data := bodytest.Noise(20_000)
		id := s.Deliver(data)
		misdirect(t, s, data)
		s.Summarize(inbox(0), entryOf(id), "another message's envelope")
		expect(t, s.Verify(id), body.ErrDamaged)
		s.Deliver(data)
		must.Succeed(t, s.ForgetLoss(id))
		if kept := s.Summaries(inbox(0), entriesOf(id)); kept[0] != "" {
			t.Errorf("it still has %q", kept[0])
		}
	})
}

// Bug G3.
func TestOnlyWrongBytesWithRightChecksumsCountAgainstThePeer(t *testing.T) {
	for _, peersFault := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *bodytest.Store) {
			data := bodytest.Noise(body.Small + 1)
			peer := bodytest.Open(t, s.Options.FS, "peer")
			id := peer.Deliver(data)
			if peersFault {
				misdirect(t, peer, data)
			}
			record, spool := must.Get(peer.Export(id))(t), s.Spool()
			defer record.Close()
			defer spool.Close()
			must.Get(io.Copy(spool, record))(t)
			if !peersFault {
				s.Flip(data[:32])
			}
			if _, err := spool.Import(id, true); err == nil || errors.Is(err, body.ErrDamaged) != peersFault {
				t.Errorf("with the peer's fault %v, the error is %v", peersFault, err)
			}
		})
	}
}
