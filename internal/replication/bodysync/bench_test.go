//go:build linux

package bodysync

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// Run these with a fixed count, such as -benchtime 80000x; each body takes about 50 KB under TMPDIR.
// CPU figures are for both sides together.

// rig is a linked pair on real disks, and mail for it.
type rig struct {
	*testing.B
	from, to side
	samples  [][]byte
	mean     int64
}

func newRig(b *testing.B, shape func(*wire.Wire)) *rig {
	r := &rig{B: b}
	r.from, r.to = connect(b, bodytest.Open(b, vfs.Default, b.TempDir()), bodytest.Open(b, vfs.Default, b.TempDir()), shape)
	source := mail.NewSource(1, mail.MeanSize)
	for i := range min(b.N, 4000) {
		r.samples = append(r.samples, source.Message(mail.Token(i)))
		r.mean += int64(len(r.samples[i]))
	}
	b.SetBytes(r.mean / int64(len(r.samples)))
	return r
}

// put stores a message that has never been seen. It stays pinned.
func (r *rig) put(i int, early func(mailbox.ContentID, []byte)) mailbox.ContentID {
	unique := bytes.NewReader(binary.AppendUvarint(nil, rand.Uint64()))
	pin, err := r.from.Put(r.Context(), io.MultiReader(unique, bytes.NewReader(r.samples[i%len(r.samples)])), early)
	must.Succeed(r, err)
	return pin.Content()
}

func (r *rig) fetch(isUrgent bool, ids ...mailbox.ContentID) {
	pins, err := r.to.Fetch(r.Context(), ids, 0, isUrgent)
	if err != nil || slices.Contains(pins, nil) {
		r.Errorf("bodies did not arrive: %v", err)
	}
}

// deliver returns how long a message took to be durable on both sides.
func (r *rig) deliver(i int) time.Duration {
	start := time.Now()
	r.fetch(true, r.put(i, pushing(r.from)))
	return time.Since(start)
}

func parallel(workers, n int, do func(i int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range workers {
		group.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	group.Wait()
}

// measure times work, which returns the times that live deliveries took.
func (r *rig) measure(work func() []time.Duration) {
	cpu := func() int64 {
		var usage syscall.Rusage
		must.Succeed(r, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	r.ResetTimer()
	before, sent := cpu(), r.from.sent()
	live := work()
	r.StopTimer()
	r.ReportMetric(float64(r.N)/r.Elapsed().Seconds(), "bodies/s")
	r.ReportMetric(float64(cpu()-before)/1e3/float64(r.N), "cpu-µs/body")
	r.ReportMetric(float64(r.from.sent()-sent)/1e6/r.Elapsed().Seconds(), "link-MB/s")
	if slices.Sort(live); len(live) > 0 {
		r.ReportMetric(live[len(live)/2].Seconds()*1e3, "live-p50-ms")
		r.ReportMetric(live[len(live)*99/100].Seconds()*1e3, "live-p99-ms")
	}
}

func BenchmarkLive(b *testing.B) {
	for _, load := range []struct {
		name    string
		senders int
	}{{"one", 1}, {"crowd", 256}} {
		b.Run(load.name, func(b *testing.B) {
			r := newRig(b, nil)
			r.measure(func() []time.Duration {
				took := make([]time.Duration, b.N)
				parallel(load.senders, b.N, func(i int) { took[i] = r.deliver(i) })
				return took
			})
		})
	}
}

// BenchmarkCatchUp pulls a backlog from a cold cache, under 500 live deliveries a second.
func BenchmarkCatchUp(b *testing.B) {
	gigabit := func(roundTrip time.Duration) func(*wire.Wire) {
		return func(w *wire.Wire) { w.SetDelay(roundTrip / 2); w.SetRate(125e6) }
	}
	b.Run("shuffled", func(b *testing.B) { catchUp(b, nil, 1) })
	b.Run("windowsorted", func(b *testing.B) { catchUp(b, nil, maxWanted) })
	b.Run("diskorder", func(b *testing.B) { catchUp(b, nil, b.N) })
	b.Run("gigabit1ms", func(b *testing.B) { catchUp(b, gigabit(time.Millisecond), 1) })
	b.Run("gigabit80ms", func(b *testing.B) { catchUp(b, gigabit(80*time.Millisecond), 1) })
}

// catchUp asks for the backlog in a random order, except that each run of sorted bodies is in the disk's.
func catchUp(b *testing.B, shape func(*wire.Wire), sorted int) {
	r := newRig(b, shape)
	written := make([]mailbox.ContentID, b.N)
	parallel(128, b.N, func(i int) { written[i] = r.put(i, nil) })
	var ids []mailbox.ContentID
	for run := range slices.Chunk(rand.Perm(b.N), sorted) {
		slices.Sort(run)
		for _, i := range run {
			ids = append(ids, written[i])
		}
	}
	for _, path := range r.from.Segments() {
		file, err := os.Open(path)
		must.Succeed(b, err)
		must.Succeed(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		file.Close()
	}
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	r.measure(func() []time.Duration {
		done := make(chan struct{})
		go func() {
			calls := slices.Collect(slices.Chunk(ids, 16))
			parallel(2000, len(calls), func(i int) { r.fetch(false, calls[i]...) })
			close(done)
		}()
		var mu sync.Mutex
		var live []time.Duration
		for i, tick := 0, time.Tick(2*time.Millisecond); ; i++ {
			select {
			case <-done:
				mu.Lock()
				defer mu.Unlock()
				return slices.Clone(live)
			case <-tick:
				deliveries.Go(func() {
					took := r.deliver(i)
					mu.Lock()
					defer mu.Unlock()
					live = append(live, took)
				})
			}
		}
	})
}
