package clients

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// Every idler hears of every delivery, and of no renumbering. How soon is logged, not asserted.
func TestIdlersOnASharedFolderKeepUp(t *testing.T) {
	const (
		shared     = "team@example.test"
		idlers     = 200
		deliveries = 200
		gap        = time.Second / 100
	)
	p := pairtest.New(t, pair.Options{Config: stayLinked})
	accounts := must.Get(os.ReadFile(p.Accounts))(t)
	must.Succeed(t, os.WriteFile(p.Accounts, fmt.Appendf(accounts, "%s:*::::::members=%s,%s\n", shared, pair.User(0), pair.User(1)), 0o600))
	must.Succeed(t, p.Start(t.Context()))
	converged(t, p, shared+"*"+user)

	var group errgroup.Group
	var heard [idlers][deliveries]time.Time
	for i := range idlers {
		c := login(t, p.Servers()[i%2], shared+"*"+pair.User(i/2%2))
		c.do("SELECT INBOX")
		must.Get(c.Idle())(t)
		group.Go(func() error {
			for count := 0; count < deliveries; {
				response, ok, err := c.Next(patience)
				if !ok || response.Kind != "EXISTS" && response.Kind != "OK" {
					return fmt.Errorf("after %d messages an idler got %v, %v", count, response, err)
				}
				for ; count < int(response.Num); count++ {
					heard[i][count] = time.Now()
				}
			}
			return nil
		})
	}
	start := time.Now()
	const senders = 4
	for first := range senders {
		c := must.Get(client.DialLMTP(p.Servers()[first%2].LMTP, patience))(t)
		defer c.Close()
		group.Go(func() (err error) {
			for n := first; n < deliveries && err == nil; n += senders {
				time.Sleep(time.Until(start.Add(time.Duration(n) * gap)))
				err = c.Deliver("ann@example.test", shared, letter(fmt.Sprint(n)))
			}
			return err
		})
	}
	must.Succeed(t, group.Wait())

	var lags []time.Duration
	for i := range heard {
		for n, at := range heard[i] {
			lags = append(lags, at.Sub(start)-time.Duration(n)*gap)
		}
	}
	slices.Sort(lags)
	t.Logf("from sending to hearing: median %v, p99 %v", lags[len(lags)/2], lags[len(lags)*99/100])
}
