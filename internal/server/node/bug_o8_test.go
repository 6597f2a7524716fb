package node_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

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
