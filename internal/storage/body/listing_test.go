package body_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// Bug VT8.
func TestABodyThatIsBeingListedNeverPassesForRepaired(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	var ended atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer ended.Store(true)
	for range 8 {
		readers.Go(func() {
			for !ended.Load() {
				_ = s.Losses(t.Context(), func(page []body.Loss) error { // it fails only as the test ends
					for _, loss := range page {
						if loss.Repaired {
							t.Errorf("%v is damaged, and passes for repaired", loss.ID)
						}
					}
					return nil
				})
			}
		})
	}
	for range 300 {
		data := bodytest.Noise(100)
		id := s.Deliver(data)
		s.Flip(data[50:][:20])
		expect(t, s.Get(id), body.ErrDamaged)
		s.Delete(bodytest.NoSync, id)
		must.Succeed(t, s.ForgetLoss(id))
	}
}
