package body_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/segment"
)

func TestOfDeletedMailOnlySmallBodiesThatAreKeptGoAlong(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	s.Pause()
	live, purged := s.Deliver(bodytest.Noise(10)), s.Deliver(bodytest.Noise(10))
	small, large := s.Deliver(bodytest.Noise(10)), s.Deliver(bodytest.Noise(64<<10))
	rotten := bodytest.Noise(100)
	damaged := s.Deliver(rotten)
	batch := s.Options.DB.NewBatch()
	body.Retain(batch, damaged, []byte("bin"))
	body.Retain(batch, small, []byte("bin"))
	body.Retain(batch, large, []byte("bin"))
	must.Succeed(t, errors.Join(s.Options.DB.Apply(batch), s.Options.DB.Sync()))
	for _, id := range []mailbox.ContentID{purged, small, large, damaged} {
		s.Delete(bodytest.Sync, id)
	}
	if s.Flip(rotten); s.Verify(damaged) == nil {
		t.Fatal("the damage was not found")
	}
	page, sieve := listFrom(t, s, segment.Location{}), must.Get(s.Sieve())(t)
	for range 10 { // at first it looks each up, and later it goes by the lists
		offered := map[mailbox.ContentID]bool{}
		for _, p := range must.Get(sieve.InUseOrKept(page))(t) {
			offered[p.ID] = true
		}
		if len(offered) != 2 || !offered[live] || !offered[small] {
			t.Errorf("%v are offered, and not just %v and %v", offered, live, small)
		}
	}
}

func TestAnOfferedBodyWaitsAWhileForItsRecord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		_, _, records := neighbours(t, bodytest.Open(t, vfs.NewMem(), ""))
		s, r := bodytest.Open(t, vfs.NewMem(), ""), records[0]
		time.Sleep(15 * time.Second)
		r.Vouched = true
		body.ReleaseAll(must.Get(s.ImportRun([]body.Loaded{r}, r.Bytes, false))(t))
		s.Freed(1)
		time.Sleep(15 * time.Second)
		must.Succeed(t, s.Verify(r.ID))
		time.Sleep(time.Minute)
		if err := s.Verify(r.ID); !body.Absent(err) {
			t.Errorf("nothing has come for it, and it is still here (%v)", err)
		}
	})
}

// Collection fills the filter too, but waits for a catch-up to end.
func TestACatchUpHasTheFilterFilled(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		_, _, records := neighbours(t, bodytest.Open(t, vfs.NewMem(), ""))
		fs := vfs.NewMem()
		s := bodytest.Open(t, fs, "")
		earlier := s.Deliver(bodytest.Noise(1000))
		s.Stop()
		s = bodytest.Open(t, fs, "")
		s.Pause()
		time.Sleep(time.Second)
		if s.FilterComplete() {
			t.Fatal("the index was read before anything was offered")
		}
		for _, r := range records {
			r.Vouched = true
			body.ReleaseAll(must.Get(s.ImportRun([]body.Loaded{r}, r.Bytes, false))(t))
		}
		time.Sleep(time.Second)
		if !s.FilterComplete() {
			t.Error("each offered body is still looked up")
		}
		must.Succeed(t, errors.Join(s.Verify(earlier), s.Verify(records[0].ID)))
	})
}
