package slowdisk_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Bug O8.
func TestTheOnlySideThatWorksStaysReadyThoughItIsSlow(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Stop(b)
		n := r.Sides[a].Node
		pages := admin.Handler(admin.Options{Node: n, Monitor: status.NewMonitor(n, ""), Unready: func() string { return "" }})
		r.Inject(func(side int, op errorfs.Op) error {
			if rig.Syncs(op, rig.Metadata) {
				time.Sleep(10 * time.Second)
			}
			return nil
		})
		stop := r.Every(time.Second, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { _ = r.Send(a, rig.AccountAt(a), fmt.Sprint("mail ", i), 0) })
		})
		for range 60 {
			time.Sleep(time.Second)
			answer := httptest.NewRecorder()
			if pages.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/readyz?own", nil)); answer.Code != http.StatusOK {
				t.Errorf("a says %s", answer.Body)
				break
			}
		}
		r.Fault.Store(nil)
		stop()
	})
}

// readyz returns a load balancer's check of each side that runs. The sides can ask each other from then on.
func readyz(r *rig.Rig) (check func(side int) (ready bool, said string)) {
	var pages [2]http.Handler
	for side, s := range r.Sides {
		pages[side] = admin.Handler(admin.Options{Node: s.Node, Monitor: status.NewMonitor(s.Node, ""), Unready: func() string { return "" }})
	}
	return func(side int) (bool, string) {
		answer := httptest.NewRecorder()
		pages[side].ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/readyz?own", nil))
		return answer.Code == http.StatusOK, answer.Body.String()
	}
}

// Bug O8.
func TestTheOnlySideStaysReadyWhileASyncWaitsForRoom(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		check := readyz(r)
		r.Stop(a)
		r.Must(r.Read(b, "u0"))
		r.Starve(rig.Metadata)
		begun := make(chan error, 1)
		go func() { begun <- r.Send(b, "other", "begun", 100) }()
		time.Sleep(time.Minute)
		r.Promptly("a read", func() error { return r.Read(b, "u0") })
		if ready, said := check(b); !ready {
			t.Errorf("b is the only side, and its mail can be read, but it says %q", said)
		}
		r.Fault.Store(nil)
		r.Must(<-begun)
	})
}

// Bug N8.
func TestASideWithNoRoomLeavesItsClientsOnlyToOneThatHasSome(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := rig.Fillable(r)
		check := readyz(r)
		disk.SetFull(true)
		defer disk.SetFull(false)
		rig.Exhaust(r, func(int) {})
		time.Sleep(rig.Bound)
		if ready, said := check(b); ready {
			t.Errorf("b refuses changes beside a peer that has room, and says %q", said)
		}
		if ready, said := check(a); !ready {
			t.Errorf("a says %q", said)
		}
		r.Stop(a)
		if ready, said := check(b); !ready {
			t.Errorf("b is the only side, and says %q", said)
		}
	})
}

// Bug O4. A rebuild is hard work for the disk that has the mail, and ends when that stalls or fills.
func TestAHalfRebuiltSideTakesNoClientsFromOneThatHasAllTheMail(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(*rig.Rig){
		"slow": func(r *rig.Rig) {
			r.Inject(func(side int, op errorfs.Op) error {
				if side == b && rig.Syncs(op, rig.Metadata) {
					time.Sleep(10 * time.Second)
				}
				return nil
			})
		},
		"full": func(r *rig.Rig) { r.Starve(rig.Metadata) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Must(r.Send(b, "u0", "large", 4<<20))
				r.Settle()
				r.Wire.Limit(64 << 10)
				r.Restore(a, vfs.NewCrashableMem())
				r.Start(a)
				r.Await("the records", func() bool { return r.Sides[a].Disk().Fill == merge.Rebuilt && r.Sides[a].Status().Current })
				check := readyz(r)
				hinder(r)
				begun := make(chan error, 1)
				go func() { begun <- r.Send(b, "other", "begun", 100) }()
				time.Sleep(7 * time.Second)
				for side, want := range [...]bool{a: false, b: true} {
					if ready, said := check(side); ready != want {
						t.Errorf("side %d says %q", side, said)
					}
				}
				r.Fault.Store(nil)
				r.Must(<-begun)
			})
		})
	}
}

// Bug Y8. A guard for the fix of O8: it passes on 101206c and on a right fix. If /readyz goes only by the sync that is under way, a side
// whose syncs all take ten seconds is ready for the first five of each. The shipped HAProxy then takes it out and
// puts it back every ten seconds, and each time cuts off all clients and moves them across a partition.
func TestASideWithAVerySlowDiskDoesNotFlapInAndOutOfService(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		n := r.Sides[a].Node
		pages := admin.Handler(admin.Options{Node: n, Monitor: status.NewMonitor(n, ""), Unready: func() string { return "" }})
		r.Inject(func(side int, op errorfs.Op) error {
			if side == a && rig.Syncs(op, rig.Metadata) {
				time.Sleep(10 * time.Second)
			}
			return nil
		})
		stop := r.Every(time.Second, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { _ = r.Send(a, rig.AccountAt(a), fmt.Sprint("mail ", i), 0) })
		})
		ready, changes := true, 0
		for range 60 {
			time.Sleep(time.Second)
			answer := httptest.NewRecorder()
			pages.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/readyz?own", nil))
			if now := answer.Code == http.StatusOK; now != ready {
				ready, changes = now, changes+1
			}
		}
		r.Fault.Store(nil)
		if stop(); changes > 1 {
			t.Errorf("in a minute in which its disk did not change, a changed its word %d times", changes)
		}
	})
}
