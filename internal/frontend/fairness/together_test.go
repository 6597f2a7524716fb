package fairness

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/netip"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
)

// crowdTakes returns how long forty take who do the same at once, on a machine of four cores.
func crowdTakes(t *testing.T, do func(p *Pool, i int)) (took time.Duration) {
	fakeclock.Test(t, func(*testing.T) {
		p, began := NewPool(Limits{Cores: 3}), time.Now()
		var all sync.WaitGroup
		for i := range 40 {
			all.Go(func() { do(p, i) })
		}
		all.Wait()
		took = time.Since(began)
		time.Sleep(time.Hour) // for the accounts to be forgotten
	})
	return took
}

// Bug N3. Each run was within its own account's allowance, so together they took every core.
func TestTheScriptsOfAllAccountsShareHalfOfTheCores(t *testing.T) {
	took := crowdTakes(t, func(p *Pool, i int) {
		s, err := p.BeginScript(context.Background(), fmt.Sprint(i), time.Now(), 0)
		defer s.End()
		for step := 0; step < 20 && err == nil; step++ {
			time.Sleep(time.Millisecond)
			err = s.Work(context.Background(), time.Millisecond)
		}
		if err != nil {
			t.Error(err)
		}
	})
	if want := 40 * (20*time.Millisecond - slice) / 2; took < want || took > want*11/10 {
		t.Errorf("they took %v, where two cores take %v", took, want)
	}
}

// Bug N3. Twenty connections that each brought 8 MB kept all else from the cores for half a second.
func TestOnlyLargeMessagesAreTakenInByTurns(t *testing.T) {
	const step = usualMail / 4
	receive := func(size int) time.Duration {
		return crowdTakes(t, func(p *Pool, _ int) {
			in := p.Intake(context.Background(), bytes.NewReader(make([]byte, size)))
			defer in.End()
			for range size / step {
				if _, err := io.ReadFull(in, make([]byte, step)); err != nil {
					t.Error(err)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	if took := receive(usualMail); took != 20*time.Millisecond {
		t.Errorf("usual messages took %v", took)
	}
	if took := receive(4 * usualMail); took < time.Second {
		t.Errorf("large messages took %v, so they had over two cores", took)
	}
}

// Bug N3. Each turn of a login waited for one of every address in the storm.
func TestAStormFromManyAddressesDelaysNoFamiliarOne(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p, home := NewPool(Limits{Cores: 3}), netip.MustParseAddr("192.0.2.1")
		earlier := p.Seat(home)
		earlier.Join("ann")
		earlier.Leave()
		visit := func(from netip.Addr) {
			s := p.Seat(from)
			defer s.Leave()
			for range 3 {
				must.Succeed(t, s.Work(t.Context()))
				time.Sleep(time.Millisecond)
				s.Rest()
			}
		}
		for i := range 1000 {
			go visit(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}))
		}
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		visit(home)
		if took := time.Since(began); took > 10*time.Millisecond {
			t.Errorf("three turns took %v", took)
		}
		time.Sleep(time.Hour)
	})
}
