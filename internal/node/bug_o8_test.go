package node_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
)

func TestBugO8TheOnlySideThatWorksStaysReadyThoughItIsSlow(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.stop(b)
		n := r.sides[a].Node
		pages := admin.Handler(admin.Options{Node: n, Monitor: status.NewMonitor(n, ""), Unready: func() string { return "" }})
		r.inject(func(side int, op errorfs.Op) error {
			if syncs(op, metadata) {
				time.Sleep(10 * time.Second)
			}
			return nil
		})
		stop := r.every(time.Second, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { _ = r.send(a, accountAt(a), fmt.Sprint("mail ", i), 0) })
		})
		for range 60 {
			time.Sleep(time.Second)
			answer := httptest.NewRecorder()
			if pages.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/readyz?own", nil)); answer.Code != http.StatusOK {
				t.Errorf("a says %s", answer.Body)
				break
			}
		}
		r.fault.Store(nil)
		stop()
	})
}

// readyz returns a load balancer's check of each side that runs. The sides can ask each other from then on.
func (r *rig) readyz() (check func(side int) (ready bool, said string)) {
	var pages [2]http.Handler
	for side, s := range r.sides {
		pages[side] = admin.Handler(admin.Options{Node: s.Node, Monitor: status.NewMonitor(s.Node, ""), Unready: func() string { return "" }})
	}
	return func(side int) (bool, string) {
		answer := httptest.NewRecorder()
		pages[side].ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/readyz?own", nil))
		return answer.Code == http.StatusOK, answer.Body.String()
	}
}

func TestBugO8TheOnlySideStaysReadyWhileASyncWaitsForRoom(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		check := r.readyz()
		r.stop(a)
		r.must(r.read(b, "u0"))
		r.starve(metadata)
		begun := make(chan error, 1)
		go func() { begun <- r.send(b, "other", "begun", 100) }()
		time.Sleep(time.Minute)
		r.promptly("a read", func() error { return r.read(b, "u0") })
		if ready, said := check(b); !ready {
			t.Errorf("b is the only side, and its mail can be read, but it says %q", said)
		}
		r.fault.Store(nil)
		r.must(<-begun)
	})
}

func TestBugN8ASideWithNoRoomLeavesItsClientsOnlyToOneThatHasSome(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		disk := fillable(r)
		check := r.readyz()
		disk.SetFull(true)
		defer disk.SetFull(false)
		exhaust(r, func(int) {})
		time.Sleep(bound)
		if ready, said := check(b); ready {
			t.Errorf("b refuses changes beside a peer that has room, and says %q", said)
		}
		if ready, said := check(a); !ready {
			t.Errorf("a says %q", said)
		}
		r.stop(a)
		if ready, said := check(b); !ready {
			t.Errorf("b is the only side, and says %q", said)
		}
	})
}

// A rebuild is hard work for the disk that has the mail, and ends when that stalls or fills.
func TestBugO4AHalfRebuiltSideTakesNoClientsFromOneThatHasAllTheMail(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(*rig){
		"slow": func(r *rig) {
			r.inject(func(side int, op errorfs.Op) error {
				if side == b && syncs(op, metadata) {
					time.Sleep(10 * time.Second)
				}
				return nil
			})
		},
		"full": func(r *rig) { r.starve(metadata) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				stock(r)
				r.must(r.send(b, "u0", "large", 4<<20))
				r.settle()
				r.wire.limit(64 << 10)
				r.restore(a, vfs.NewCrashableMem())
				r.start(a)
				r.await("the records", func() bool { return r.sides[a].Disk().Rebuilt && r.sides[a].Status().Current })
				check := r.readyz()
				hinder(r)
				begun := make(chan error, 1)
				go func() { begun <- r.send(b, "other", "begun", 100) }()
				time.Sleep(7 * time.Second)
				for side, want := range [...]bool{a: false, b: true} {
					if ready, said := check(side); ready != want {
						t.Errorf("side %d says %q", side, said)
					}
				}
				r.fault.Store(nil)
				r.must(<-begun)
			})
		})
	}
}
