package quota

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

func users(n int) (all []auth.Account) {
	for i := range n {
		all = append(all, auth.Account{Name: fmt.Sprintf("u%d@acme.test", i)})
	}
	return all
}

func gigabyte(string) int64 { return 1 << 30 }

func TestTheSumIsRightWhileMembersChangeAndComeAndGo(t *testing.T) {
	const last = 5000
	var d Domains
	var work sync.WaitGroup
	all, grow := users(8), map[string]func(int64){}
	for _, a := range all {
		var mu sync.Mutex
		var held int64
		by := func(more int64) {
			mu.Lock()
			defer mu.Unlock()
			held += more
			d.Note(a.Key(), held, false)
		}
		grow[a.Key()] = by
		work.Go(func() {
			for range last {
				by(1)
			}
		})
	}
	for i := range 1005 {
		d.Follow(all[:i%9], gigabyte, func(key string) { grow[key](0) })
	}
	work.Wait()
	if used, _ := d.Of(all[0]); used != 1004%9*last {
		t.Errorf("the sum is %d", used)
	}
}

// BenchmarkDelivery is all that a domain's quota adds to one.
func BenchmarkDelivery(b *testing.B) {
	r, all := Rules{Domains: new(Domains)}, users(100_000)
	r.Domains.Follow(all, gigabyte, func(string) {})
	var start atomic.Int64
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for i := start.Add(31_337); pb.Next(); i++ {
			a := all[i%int64(len(all))]
			r.ForDelivery(a, mailbox.Quota{})
			r.Domains.Note(a.Key(), i%1009, false)
		}
	})
}
