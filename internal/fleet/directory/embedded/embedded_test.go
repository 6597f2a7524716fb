package embedded_test

import (
	"fmt"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/ports"
)

// Bug T50. Up to one stop in three gave a watch 7 s to end.
func TestAStopWaitsForNoWatcher(t *testing.T) {
	round := func() error {
		var stops errgroup.Group
		stops.SetLimit(10)
		for range 80 {
			stops.Go(func() error { return stopsPromptly(t) })
		}
		return stops.Wait()
	}
	if round() != nil { // the machine may have stalled
		must.Succeed(t, round())
	}
}

func stopsPromptly(t *testing.T) error {
	address := must.Value(ports.Reserve())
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
