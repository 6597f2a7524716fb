package fairness

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// uncounted runs a script that takes so long, in steps of which the count knows nothing.
func uncounted(t *testing.T, p *Pool, account string, came time.Time, memory int64, takes, step time.Duration) error {
	s, err := p.BeginScript(t.Context(), account, came, memory)
	defer s.End()
	for began := time.Now(); err == nil && time.Since(began) < takes; {
		time.Sleep(step)
		err = s.Work(t.Context(), 0)
	}
	if err != nil && !errors.Is(err, backend.ErrSlowScripts) {
		t.Error(err)
	}
	return err
}

func TestAScriptThatFoolsTheCountHoldsOneConnection(t *testing.T) {
	for _, cores := range []int{2, 48} {
		fakeclock.Test(t, func(t *testing.T) {
			p := NewPool(Limits{Cores: cores})
			var held atomic.Int64
			for range 20 {
				held.Add(1)
				go func() {
					defer held.Add(-1)
					_ = uncounted(t, p, "ann", time.Now(), 0, time.Hour, 100*time.Millisecond)
				}()
			}
			if time.Sleep(2 * accountPatience); held.Load() != 1 {
				t.Errorf("with %d cores, %d deliveries are still held", cores, held.Load())
			}
			if time.Sleep(longestScript); held.Load() != 0 {
				t.Error("the last one is never stopped")
			}
			time.Sleep(2 * time.Hour) // for the account to be forgotten
		})
	}
}

func TestTheRecipientsOfAMessageShareOneLimitOnTime(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p, came := NewPool(Limits{Cores: 2}), time.Now()
		for range 1000 {
			_ = uncounted(t, p, "ann", came, 0, time.Second, time.Second)
		}
		if took := time.Since(came); took > messagePatience+time.Second {
			t.Errorf("they took %v", took)
		}
		time.Sleep(time.Hour)
	})
}

func TestScriptsOfAllAccountsShareTheirMemory(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		const large = 64 << 20
		p := NewPool(Limits{Cores: 48})
		var ran atomic.Int64
		var all sync.WaitGroup
		for i := range 1000 {
			all.Go(func() {
				if uncounted(t, p, fmt.Sprint(i), time.Now(), large, time.Second, time.Second) == nil {
					ran.Add(1)
				}
			})
		}
		began := time.Now()
		time.Sleep(1500 * time.Millisecond)
		if got := ran.Load(); got != 3 {
			t.Errorf("%d ran at once", got)
		}
		must.Succeed(t, uncounted(t, p, "small", time.Now(), 1<<20, 0, 0))
		if time.Since(began) != 1500*time.Millisecond {
			t.Error("a small message has waited for the large ones")
		}
		if all.Wait(); time.Since(began) > messagePatience+time.Second {
			t.Errorf("the last was answered after %v", time.Since(began))
		}
		time.Sleep(time.Hour)
	})
}
