//go:build linux

package body_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/body"
	"twinbox.dev/twinbox/internal/body/bodytest"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/mailbox"
	"twinbox.dev/twinbox/internal/segment"
)

// design is a way to keep bodies. Both keep the same compressed records, and commit with a sync.
type design struct {
	put    func(data []byte) mailbox.ContentID
	read   func(id mailbox.ContentID)
	delete func(id mailbox.ContentID)
}

func inSegments(b *testing.B, dir string) design {
	s := bodytest.Open(b, vfs.Default, dir)
	return design{
		put:  s.Deliver,
		read: func(id mailbox.ContentID) { bodytest.Must(b, s.Get(id)) },
		delete: func(id mailbox.ContentID) {
			batch := s.Options.DB.NewBatch()
			body.Unlink(batch, id, []byte("owner"))
			bodytest.Must(b, batch.Commit(pebble.Sync))
			s.Freed(mail.MeanSize)
		},
	}
}

func inPebble(b *testing.B, dir string) design {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatNewest, MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4, CacheSize: 256 << 20,
		L0StopWritesThreshold: 100, CompactionConcurrencyRange: func() (int, int) { return 2, 8 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 100, RewriteMinimumAge: 3 * time.Second, TargetGarbageRatio: 0.2,
		}
	}
	db, err := pebble.Open(dir, options)
	bodytest.Must(b, err)
	b.Cleanup(func() { db.Close() })
	codec := segment.NewCodec()
	return design{
		put: func(data []byte) mailbox.ContentID {
			record := bytes.NewBuffer(make([]byte, segment.HeaderSize, len(data)+1024))
			id, size, err := codec.Encode(record, bytes.NewReader(data))
			bodytest.Must(b, err)
			copy(record.Bytes(), segment.Header(id, size))
			bodytest.Must(b, db.Set(id[:], record.Bytes(), pebble.Sync))
			return id
		},
		read: func(id mailbox.ContentID) {
			record, closer, err := db.Get(id[:])
			bodytest.Must(b, err)
			defer closer.Close()
			r, err := codec.Parse(id, record)
			bodytest.Must(b, err)
			defer r.Release()
			bodytest.Must(b, r.Verify())
		},
		delete: func(id mailbox.ContentID) { bodytest.Must(b, db.Delete(id[:], pebble.Sync)) },
	}
}

func bytesWritten() (n int64) {
	text, _ := os.ReadFile("/proc/self/io")
	_, rest, _ := strings.Cut(string(text), "\nwrite_bytes: ")
	fmt.Fscan(io.Reader(strings.NewReader(rest)), &n)
	return n
}

func diskUse(dir string) (n int64) {
	filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error {
		if err == nil {
			n += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return n
}

// BenchmarkRival has 64 users each deliver, read one of their messages for every delivery, and
// delete one for every second delivery. Then it gives collection 30 s. Run it with -benchtime 100000x.
func BenchmarkRival(b *testing.B) {
	for name, open := range map[string]func(*testing.B, string) design{"segments": inSegments, "pebble": inPebble} {
		b.Run(name, func(b *testing.B) {
			if b.N == 1 {
				return
			}
			dir, source := b.TempDir(), mail.NewSource(1, mail.MeanSize)
			d, written := open(b, dir), bytesWritten()
			var mu sync.Mutex
			var puts, reads []time.Duration
			var total, live int64
			var users sync.WaitGroup
			for range 64 {
				users.Go(func() {
					var ids []mailbox.ContentID
					var sizes []int64
					var data []byte
					for i := range b.N / 64 {
						data = source.Append(binary.AppendUvarint(data[:0], rand.Uint64()), mail.Token(rand.Uint64()))
						start := time.Now()
						ids, sizes = append(ids, d.put(data)), append(sizes, int64(len(data)))
						put := time.Now()
						d.read(ids[rand.IntN(len(ids))])
						mu.Lock()
						puts, reads = append(puts, put.Sub(start)), append(reads, time.Since(put))
						total, live = total+int64(len(data)), live+int64(len(data))
						k := rand.IntN(len(ids))
						live -= sizes[k] * int64(i%2)
						mu.Unlock()
						if i%2 == 1 {
							d.delete(ids[k])
							ids, sizes = slices.Delete(ids, k, k+1), slices.Delete(sizes, k, k+1)
						}
					}
				})
			}
			users.Wait()
			b.StopTimer()
			time.Sleep(30 * time.Second)
			slices.Sort(puts)
			slices.Sort(reads)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "bodies/s")
			b.ReportMetric(puts[len(puts)*99/100].Seconds()*1e3, "put-p99-ms")
			b.ReportMetric(puts[len(puts)-1].Seconds()*1e3, "put-max-ms")
			b.ReportMetric(reads[len(reads)*99/100].Seconds()*1e3, "read-p99-ms")
			b.ReportMetric(float64(bytesWritten()-written)/float64(total), "written/delivered")
			b.ReportMetric(float64(diskUse(dir))/float64(live), "disk/live")
		})
	}
}
