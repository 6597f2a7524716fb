package body_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// sift passes one body through a new sieve, with its place if it has one.
func sift(t *testing.T, s *bodytest.Store, id mailbox.ContentID) []body.Placed {
	page := append(slices.DeleteFunc(listFrom(t, s, segment.Location{}), func(p body.Placed) bool { return p.ID != id }), body.Placed{ID: id})
	return must.Get(must.Get(s.Sieve())(t).InUse(page[:1]))(t)
}

func TestASieveNoticesWhatIsDeletedOrOnlyRetained(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	s.Pause()
	kept, deleted, binned := s.Deliver(bodytest.Noise(10)), s.Deliver(bodytest.Noise(10)), s.Deliver(bodytest.Noise(10))
	page, sieve := listFrom(t, s, segment.Location{}), must.Get(s.Sieve())(t)
	if used := must.Get(sieve.InUse(page))(t); len(used) != 3 {
		t.Fatalf("%v are in use, of %v", used, page)
	}
	batch := s.Options.DB.NewBatch()
	body.Retain(batch, binned, []byte("bin"))
	must.Succeed(t, errors.Join(s.Options.DB.Apply(batch), s.Options.DB.Sync()))
	s.Delete(bodytest.Sync, binned)
	s.Resume()
	must.Succeed(t, s.Collect(t.Context())) // so that it is no suspect
	s.Pause()
	s.Delete(bodytest.Sync, deleted)
	var used []body.Placed
	for range 10 {
		used = must.Get(sieve.InUse(page))(t)
	}
	if len(used) != 1 || used[0].ID != kept {
		t.Errorf("%v are in use, and not just %v", used, kept)
	}
}

func TestWhatARefillBringsForNoMessageIsCollectedEvenAfterACrash(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		fakeclock.Test(t, func(t *testing.T) {
			ids, _, records := neighbours(t, bodytest.Open(t, vfs.NewMem(), ""))
			disk := vfs.NewCrashableMem()
			s := bodytest.Open(t, disk, "")
			must.Succeed(t, s.Refill(t.Context(), func() error {
				for _, r := range records {
					r.Vouched = true
					body.ReleaseAll(must.Get(s.ImportRun([]body.Loaded{r}, r.Bytes, true))(t))
				}
				must.Succeed(t, s.Collect(t.Context())) // which leaves them for their messages
				s.Link(bodytest.Sync, ids[0], ids[2])
				if crashes {
					s = bodytest.Open(t, disk.CrashClone(vfs.CrashCloneCfg{}), "")
				}
				return nil
			}))
			must.Succeed(t, s.Collect(t.Context()))
			if absent := must.Get(s.WhichAbsent(ids))(t); !slices.Equal(absent, []int{1}) {
				t.Errorf("crashed %v: bodies %v are gone, and only 1 has no message", crashes, absent)
			}
		})
	}
}

func TestEveryReferenceWithoutASoundBodyIsFound(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	data := bodytest.Noise(1000)
	ids := []mailbox.ContentID{s.Deliver(bodytest.Noise(10)), s.Deliver(data)}
	s.Flip(data[500:600])
	if s.Get(ids[1]) == nil {
		t.Fatal("the damage went unnoticed")
	}
	for first := range 256 { // the index is gone through in parts
		ids = append(ids, mailbox.ContentID{byte(first)}, mailbox.ContentID(append([]byte{byte(first)}, bytes.Repeat([]byte{0xff}, 31)...)))
	}
	s.Link(bodytest.Sync, ids[2:]...)
	found := 0
	must.Succeed(t, s.EachAbsent(t.Context(), func(owners [][]byte) error {
		found += len(owners)
		return nil
	}))
	absent := must.Get(s.WhichAbsent(ids))(t)
	if found != len(ids)-1 || len(absent) != len(ids)-1 || absent[0] != 1 {
		t.Errorf("of %d, the scan found %d and the lookups %d", len(ids)-1, found, len(absent))
	}
}
