package fairness

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
)

func host(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}) }

// hashing returns so many strangers whose hashes have begun.
func hashing(t *testing.T, pool *Pool, n int, from func(int) netip.Addr) (seats []Seat) {
	for i := range n {
		seats = append(seats, pool.Seat(from(i)))
		must.Get(seats[i].Ticket().BeginHash(t.Context()))(t)
	}
	return seats
}

// sayHello reports whether a handshake got as far as its arithmetic.
func sayHello(ctx context.Context, seat *Seat) (paid bool) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	go tls.Client(theirs, &tls.Config{InsecureSkipVerify: true}).Handshake()
	seat.Handshake(ctx, ours, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		paid = true
		return nil, io.EOF
	}})
	return paid
}

// Bug N20.
func TestNoHandshakeBeginsWhileEnoughLoginsAreUnfinished(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		pool := NewPool(Limits{Cores: 1})
		ahead := hashing(t, pool, placesPerCore, host)
		first, second := pool.Seat(host(100)), pool.Seat(host(101))
		if sayHello(t.Context(), &first) {
			t.Error("one began")
		}
		time.AfterFunc(maxDoorWait/2, func() {
			if !second.Ticket().Owed() || !ahead[0].Ticket().Owed() {
				t.Error("those who wait for the server may be evicted")
			}
			ahead[0].Join("ann")
		})
		if !sayHello(t.Context(), &second) {
			t.Error("none began when a login had finished")
		}
	})
}

func TestSlowClientsGuessersAndOneAddressLeaveTheDoorOpen(t *testing.T) {
	for name, c := range map[string]struct {
		from func(int) netip.Addr
		then func(*testing.T, *Seat)
		owed bool
	}{
		"one address": {func(int) netip.Addr { return host(1) }, func(*testing.T, *Seat) {}, true},
		"silent":      {host, func(_ *testing.T, s *Seat) { s.Ticket().EndHash() }, false},
		"guessing again": {host, func(t *testing.T, s *Seat) {
			s.Ticket().EndHash()
			s.Work(t.Context())
			s.Rest()
			if !must.Get(s.Ticket().BeginHash(t.Context()))(t) {
				t.Error("a second guess passes for the first")
			}
		}, false},
	} {
		fakeclock.Test(t, func(t *testing.T) {
			pool := NewPool(Limits{Cores: 1})
			var seat Seat
			for i := range 10 * placesPerCore {
				seat = pool.Seat(c.from(i))
				must.Get(seat.Ticket().BeginHash(t.Context()))(t)
				c.then(t, &seat)
			}
			user, began := pool.Seat(host(1000)), time.Now()
			if !sayHello(t.Context(), &user) || time.Since(began) > 0 {
				t.Errorf("%s: a user waited for %v", name, time.Since(began))
			}
			time.Sleep(2 * patience)
			if seat.Ticket().Owed() != c.owed {
				t.Errorf("%s: owed is not %v", name, c.owed)
			}
		})
	}
}

func TestAFamiliarAddressPassesACrowd(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		pool := NewPool(Limits{Cores: 1})
		earlier := pool.Seat(host(1000))
		earlier.Join("ann")
		var crowd sync.WaitGroup
		var done atomic.Int64
		defer crowd.Wait()
		for i := range 10 * placesPerCore {
			crowd.Go(func() {
				seat := pool.Seat(host(i))
				defer seat.Leave()
				seat.Ticket().BeginHash(t.Context())
				time.Sleep(time.Second)
				done.Add(1)
			})
		}
		synctest.Wait()
		user := pool.Seat(host(1000))
		defer user.Leave()
		if !sayHello(t.Context(), &user) || done.Load() > placesPerCore {
			t.Errorf("it came after %d others", done.Load())
		}
	})
}
