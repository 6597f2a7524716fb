package standin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// recordsCross leaves b with the records of a's deleted mail, and few of the bodies.
func (s *story) recordsCross() {
	s.Wire.Limit(100 << 10)
	s.boot(b)
	s.Await("the records", func() bool { return s.Sides[b].Status().OnlyDeletedLeft })
}

// Bugs DC1 and DC2. Side b reads one stream before the new disk is rebuilt, and the others meanwhile or afterwards.
func TestEveryStreamsDeletedMailGetsToBothDisksThoughItsRecordsCrossedFirst(t *testing.T) {
	batches := []int{1, 1100, 10}
	for _, delay := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint("reads take ", delay), func(t *testing.T) {
			tell(t, func(s *story) {
				s.KeepDeleted = time.Hour
				s.Pair()
				s.Stop(b)
				all := 0
				for i, n := range batches {
					s.Stop(a) // each run has its own stream
					s.boot(a)
					time.Sleep(5 * time.Second)
					s.awaitWhole(a)
					s.SendAndDelete(a, users[0], fmt.Sprint("deleted ", i), n, 4000)
					all += n
				}
				s.recordsCross()
				next := s.destroy(a)
				s.thirds[0].readDelay.Store(int64(delay))
				s.Wire.Limit(400 << 10)
				s.Restart(a, next)
				time.Sleep(5 * time.Minute)
				s.rest()
				s.WantBinned("after the loss", users[0], all, all)
				s.WantBinsReadable(users[0])
			}, third)
		})
	}
}

// Bug DC4.
func TestNoRecordOutlastsTheOnlyBodyOfItsMail(t *testing.T) {
	tell(t, func(s *story) {
		s.KeepDeleted = time.Hour
		s.Pair()
		s.Stop(b)
		s.SendAndDelete(a, users[0], "deleted", 10, 200_000)
		s.recordsCross()
		s.kill(a)
		s.Wire.Limit(0)
		s.Wire.SetRoundTrip(20 * time.Millisecond)
		s.Restart(a, vfs.NewCrashableMem())
		s.Settle()
		time.Sleep(time.Minute)
		s.WantBinsReadable(users[0])
	}, control)
}

// Bug DC3.
func TestADiskThatIsPutBackHandsOverItsDeletedMail(t *testing.T) {
	tell(t, func(s *story) {
		s.KeepDeleted = time.Hour
		s.Pair()
		s.Stop(b)
		s.SendAndDelete(a, users[0], "deleted", 10, 200_000)
		s.recordsCross()
		old := s.kill(a)
		s.Wire.Limit(0)
		s.Restart(a, vfs.NewCrashableMem())
		s.Settle()
		time.Sleep(time.Minute)
		s.Restore(a, old)
		s.boot(a)
		s.Settle()
		time.Sleep(time.Minute)
		s.WantBinned("with the old disk", users[0], 10, 10)
	}, control)
}
