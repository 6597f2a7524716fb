package fairness

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// toil has an account's sessions work until the test ends, and counts those that are at work.
// On the fake clock, sleeping stands for computing.
func toil(t *testing.T, a *Account, sessions int) (working, done *atomic.Int64) {
	working, done = new(atomic.Int64), new(atomic.Int64)
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for range sessions {
		all.Go(func() {
			turn := a.Turn()
			defer turn.Rest()
			for turn.Work(t.Context()) == nil {
				working.Add(1)
				time.Sleep(time.Millisecond)
				working.Add(-1)
				done.Add(1)
			}
		})
	}
	return working, done
}

const aWhile = time.Second + time.Millisecond/2

func TestABusyAccountLeavesCoresForTheOthers(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		pool := NewPool(Limits{Cores: 3})
		working, _ := toil(t, pool.Open("bully"), 999)
		if time.Sleep(aWhile); working.Load() != 2 {
			t.Errorf("%d of its sessions are at work", working.Load())
		}
		toil(t, pool.Open("accomplice"), 999)
		time.Sleep(aWhile)
		began, turn := time.Now(), pool.Open("ann").Turn()
		defer turn.Rest()
		if turn.Work(t.Context()); time.Since(began) > 0 {
			t.Errorf("a quiet account waited %v", time.Since(began))
		}
	})
}

func TestBusyAccountsShareEquallyWhateverTheirSessions(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		pool := NewPool(Limits{Cores: 3})
		var done [4]*atomic.Int64
		for i, sessions := range [...]int{2, 10, 100, 999} {
			_, done[i] = toil(t, pool.Open(strings.Repeat("x", i)), sessions)
		}
		time.Sleep(aWhile)
		for _, n := range done {
			n.Store(0)
		}
		time.Sleep(time.Second)
		for i, n := range done {
			if n.Load() < 700 || n.Load() > 800 {
				t.Errorf("account %d got %d of 3,000 ms", i, n.Load())
			}
		}
	})
}

func TestAStormOfStrangersDelaysNoOtherAddress(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		pool := NewPool(Limits{Cores: 3})
		visit := func(from string) {
			seat := pool.Seat(netip.MustParseAddr(from))
			defer seat.Leave()
			seat.Work(t.Context())
			time.Sleep(time.Millisecond)
		}
		var storm sync.WaitGroup
		defer storm.Wait()
		for range 1000 {
			storm.Go(func() { visit("192.0.2.1") })
			time.Sleep(100 * time.Microsecond)
		}
		if waiting := pool.cores.waiters.Load(); waiting < 500 {
			t.Errorf("only %d of them wait", waiting)
		}
		began := time.Now()
		if visit("192.0.2.2"); time.Since(began) > 3*time.Millisecond {
			t.Errorf("a visit from elsewhere took %v", time.Since(began))
		}
	})
}

func TestAHandshakeWaitsForATurn(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		pool := NewPool(Limits{Cores: 1})
		ahead, seat := pool.Seat(netip.Addr{}), pool.Seat(netip.Addr{})
		defer seat.Leave()
		ahead.Worked(time.Second)
		ahead.Work(t.Context())
		time.AfterFunc(slice, ahead.Leave)

		ours, theirs := net.Pipe()
		defer ours.Close()
		go tls.Client(theirs, &tls.Config{InsecureSkipVerify: true}).Handshake()
		began, waited := time.Now(), time.Duration(0)
		seat.Handshake(t.Context(), ours, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			waited = time.Since(began)
			return nil, io.EOF
		}})
		if waited != slice {
			t.Errorf("it began after %v", waited)
		}
	})
}

func TestATurnThatWaitsOrHangsLosesItsCore(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		a := NewPool(Limits{Cores: 1}).Open("ann")
		a.work.add(time.Hour)
		first, second, third := a.Turn(), a.Turn(), a.Turn()
		defer third.Rest()
		began := time.Now()
		first.Work(t.Context())
		first.BeginIO()
		if second.Work(t.Context()); time.Since(began) != shortIO || third.TryWork() {
			t.Errorf("behind a slow client, waited %v", time.Since(began))
		}
		if third.Work(t.Context()); time.Since(began) != shortIO+overstay {
			t.Errorf("behind a hung session, waited %v", time.Since(began))
		}
	})
}

func TestConnectingAgainClearsNoDebt(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		pool := NewPool(Limits{})
		pool.Open("quiet").Close()
		a := pool.Open("busy")
		a.Turn().Worked(time.Second)
		a.Close()
		again := pool.Open("busy")
		if again != a || len(pool.accounts) != 1 {
			t.Errorf("the pool has %v", pool.accounts)
		}
		again.Close()
		if time.Sleep(2 * forgetAfter); pool.Open("busy") == a {
			t.Error("it is never forgotten")
		}
	})
}

func TestAClaimThatWaitsHoldsNothing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		a := NewPool(Limits{Memory: 100}).Open("ann")
		first, second := a.Memory(), a.Memory()
		if !first.Try(50) || !second.Try(50) || first.Try(51) {
			t.Fatal("the limit is not 100")
		}
		var both sync.WaitGroup
		for _, c := range []*Claim{&first, &second} {
			both.Go(func() {
				defer c.Release()
				c.Await(t.Context(), 1000)
			})
		}
		both.Wait()
	})
}

func TestASmallQuotaCannotBeFilledOverAndOverAtFullSpeed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		const quota = 10 << 20
		turn, began := NewPool(Limits{}).Open("ann").Turn(), time.Now()
		send := func() {
			io.Copy(io.Discard, turn.Upload(context.Background(), strings.NewReader(strings.Repeat("x", quota)), quota))
		}
		if send(); time.Since(began) > 0 {
			t.Errorf("filling it once took %v", time.Since(began))
		}
		send()
		if send(); time.Since(began).Round(time.Second) != quota/leastRate*time.Second {
			t.Errorf("filling it three times took %v", time.Since(began))
		}
	})
}

func TestLoginsWithoutPauseWait(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		pool, began := NewPool(Limits{LoginRate: 10}), time.Now()
		session := pool.Open("ann")
		for range 30 {
			pool.AwaitLogin(t.Context(), "ann")
		}
		session.Close()
		if pool.AwaitLogin(t.Context(), "bob"); time.Since(began).Round(time.Millisecond) != 2*time.Second {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}

// A server with two cores has one place for an account's scripts. Deliveries that queue for it hold the MTA's connections.
func TestDeliveriesDoNotQueueBehindASlowScript(t *testing.T) { queueBehindASlowScript(t, 1) }

func TestAStarvedMachineDoesNotHideASlowScript(t *testing.T) { queueBehindASlowScript(t, 2*recovery) }

func queueBehindASlowScript(t *testing.T, slowdown time.Duration) {
	fakeclock.Test(t, func(t *testing.T) {
		p := NewPool(Limits{Cores: 2})
		var finished atomic.Int64
		var deliveries sync.WaitGroup
		for range 10 {
			deliveries.Go(func() {
				s, err := p.BeginScript(t.Context(), "ann", time.Now(), 0)
				defer s.End()
				for i := 0; i < 2000 && err == nil; i++ {
					time.Sleep(slowdown * time.Millisecond)
					err = s.Work(t.Context(), time.Millisecond)
				}
				if err == nil {
					finished.Add(1)
				}
			})
		}
		deliveries.Wait()
		if finished.Load() != 1 {
			t.Errorf("%d deliveries ran the script to its end, want 1", finished.Load())
		}
		time.Sleep(time.Hour) // for the account to be forgotten
	})
}
