package store

import "testing"

// Bug C14.
func TestTheCacheFitsAContainer(t *testing.T) {
	for _, c := range []struct{ cores, limit, want int }{{2, 0, 320}, {64, 0, 1024}, {64, 1024, 256}, {2, 512, 128}, {2, 256, 96}, {2, 8192, 320}} {
		if got := cacheFor(0, c.cores, 8<<30, uint64(c.limit)<<20) >> 20; got != int64(c.want) {
			t.Errorf("%+v MiB: got %d", c, got)
		}
	}
}

func TestTheCacheHasTheSizeThatIsAskedForIfThatFits(t *testing.T) {
	for _, c := range []struct{ asked, limit, want int64 }{{16384, 0, 16384}, {128, 0, 128}, {1, 0, 96}, {16384, 8192, 2048}, {200, 8192, 200}} {
		if got := cacheFor(c.asked<<20, 8, 64<<30, uint64(c.limit)<<20) >> 20; got != c.want {
			t.Errorf("%+v MiB: got %d", c, got)
		}
	}
}

func TestTheCacheFollowsALargeMachinesMemory(t *testing.T) {
	for _, c := range []struct{ gib, want int64 }{{16, 512}, {64, 2048}, {1024, 4096}} {
		if got := cacheFor(0, 8, c.gib<<30, 0) >> 20; got != c.want {
			t.Errorf("%+v: got %d MiB", c, got)
		}
	}
}
