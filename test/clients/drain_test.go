package clients

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug L50. With one core, a stop spreads these clients over six seconds.
func TestHAProxyLetsAStopSendEveryClientAway(t *testing.T) {
	t.Parallel()
	const crowd = 1700
	p := pairtest.New(t, pair.Options{Env: []string{"GOMAXPROCS=1"}})
	expectProxy(t, p)
	must.Succeed(t, p.Start(t.Context()))
	converged(t, p, user)
	front := startHAProxy(t, p)
	visit := func() error {
		_, err := survey(front, user)
		return err
	}
	must.Eventually(t, visit)
	var all errgroup.Group
	var gone atomic.Int64
	for i := range crowd {
		c := must.Get(client.DialIMAP(front.IMAP, time.Minute))(t)
		defer c.Close()
		must.Succeed(t, c.Login(pair.User(i%2), pair.Password))
		must.Get(c.Idle())(t)
		all.Go(func() error {
			defer gone.Add(1)
			last, _, err := c.Next(5 * time.Minute)
			if last.Kind != "BYE" {
				return fmt.Errorf("after %d had gone, a client was cut off with no BYE: %v", gone.Load(), err)
			}
			return nil
		})
	}
	all.Go(p.A.Stop)
	must.Await(t, "a client is sent away", func() bool { return gone.Load() > 0 })
	logged := len(p.B.Log())
	must.Succeed(t, visit())
	must.Await(t, "a new client is on side b", func() bool { return strings.Contains(p.B.Log()[logged:], "msg=login ") })
	must.Succeed(t, all.Wait())
}
