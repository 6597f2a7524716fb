package memory

import (
	"testing"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/must"
)

const mib = 1 << 20

// Bug OM1.
func TestGoGetsWhatTheRestLeavesOfAContainer(t *testing.T) {
	for _, c := range []struct{ total, outside, want int64 }{{512, 0, 307}, {512, 128, 307}, {512, 210, 225}, {512, 500, 128}, {8192, 400, 4915}} {
		if got := heapFor(c.total*mib, c.outside*mib) / mib; got != c.want {
			t.Errorf("%+v MiB: got %d", c, got)
		}
	}
}

func TestWindowsShrinkOnlyInLittleMemory(t *testing.T) {
	for _, c := range []struct{ heap, want int64 }{{100_000, 1024}, {1024, 1024}, {256, 256}, {1, 128}} {
		if got := fit(int64(1024), c.heap*mib); got != c.want {
			t.Errorf("with a heap of %d MiB: got %d, want %d", c.heap, got, c.want)
		}
	}
}

// Bug OM1.
func TestMemoryThatIsNotGosIsCounted(t *testing.T) {
	const size = 256 * mib
	before := measureOutside()
	pages := must.Get(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))(t)
	defer unix.Munmap(pages)
	for i := 0; i < size; i += 4096 {
		pages[i] = 1
	}
	if grown := measureOutside() - before; grown < size*9/10 || grown > size*11/10 {
		t.Errorf("%d MiB outside Go count as %d", size/mib, grown/mib)
	}
}

func TestSessionsAreAsManyAsFit(t *testing.T) {
	for total, want := range map[int64]int{128: 1000, 512: 3822, 8192: 102_126} {
		if got := sessionsIn(total * mib); got != want {
			t.Errorf("in %d MiB: got %d, want %d", total, got, want)
		}
	}
}

func TestABurstTakesOnlyMemoryThatIsAmple(t *testing.T) {
	for _, c := range []struct{ total, live, want int64 }{{512, 100, 100}, {8192, 200, 100}, {32 << 10, 300, 300}, {1 << 20, 1024, 300}, {1 << 20, 4096, 100}, {1 << 20, 0, 800}} {
		if got := burstPercent(c.total*mib, c.live*mib); int64(got) != c.want {
			t.Errorf("%+v MiB: got %d%%", c, got)
		}
	}
}
