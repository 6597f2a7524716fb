package body_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// thinned leaves no budget, and makes a segment with so many tenths of garbage for each number. The emptier ones are
// larger. The function that it returns runs a pass, and expects the segments with the given tenths to be left.
func thinned(t *testing.T, s *bodytest.Store, tenths ...int) (collectAllBut func(...int)) {
	s.SetCopyBudget(-1e15)
	garbage := map[string]int{}
	for _, n := range tenths {
		s.Delete(bodytest.Sync, deliverMany(s, 10, 100*n*n*n)[:n]...)
		s.Seal()
		for _, file := range s.Segments() {
			if garbage[file] == 0 {
				garbage[file] = n
			}
		}
	}
	return func(want ...int) {
		t.Helper()
		must.Succeed(t, s.Collect(t.Context()))
		var left []int
		for _, file := range s.Segments() {
			if garbage[file] > 0 {
				left = append(left, garbage[file])
			}
		}
		slices.Sort(left)
		if bad := scrub(t, s); bad != nil || !slices.Equal(left, want) {
			t.Fatalf("left are %v, not %v, and lost are %v", left, want, bad)
		}
	}
}

// Bug G13.
func TestCollectionSpendsItsBudgetOnTheEmptiestSegments(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		collectAllBut := thinned(t, s, 1, 3, 10, 8, 5)
		collectAllBut(1, 3, 5, 8)
		s.SetCopyBudget(1)
		collectAllBut(1, 3, 5)
		s.SetCopyBudget(-100 << 20)
		before := s.Stats().Rewritten
		time.Sleep(time.Minute)
		if s.Stats().Rewritten == before {
			t.Error("it did not go on by itself")
		}
		collectAllBut(1)
	})
}

func TestNoSegmentWaitsForTheBudgetLongerThanAWeek(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		collectAllBut := thinned(t, s, 3)
		collectAllBut(3)
		s.AgeWaitingSegments(6 * 24 * time.Hour)
		collectAllBut(3)
		s.AgeWaitingSegments(24 * time.Hour)
		collectAllBut()
	})
}

func TestADiskThatIsGettingFullIsCollectedWithNoBudget(t *testing.T) {
	for _, free := range []uint64{20 << 30, 700 << 20} {
		fakeclock.Test(t, func(t *testing.T) {
			disk := fixedUsage{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 100 << 30, UsedBytes: 100<<30 - free, AvailBytes: free}}
			collectAllBut := thinned(t, bodytest.Open(t, disk, ""), 3, 5)
			collectAllBut()
		})
	}
}
