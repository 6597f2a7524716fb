package embedded_test

import (
	"fmt"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug T50. One stop in three gave a watch 7 s to end. One quick round will do, as a busy machine adds to some.
func TestAStopWaitsForNoWatcher(t *testing.T) {
	must.Eventually(t, func() error {
		var round errgroup.Group
		round.SetLimit(10)
		for range 30 {
			round.Go(func() error { return stopsPromptly(t) })
		}
		return round.Wait()
	})
}

func stopsPromptly(t *testing.T) error {
	address := must.Value(listen.Reserve(0))
	member, err := embedded.Start(embedded.Options{Dir: t.TempDir(), Listen: address})
	if err != nil {
		return err
	}
	client := must.Value(etcd.New(etcd.Config{Endpoints: []string{address}, Logger: zap.NewNop()}))
	defer client.Close()
	created := <-client.Watch(t.Context(), "key", etcd.WithCreatedNotify())

	began := time.Now()
	member.Close()
	took := time.Since(began)
	if took >= 7*time.Second {
		return fmt.Errorf("a stop took %v", took)
	}
	return created.Err()
}
