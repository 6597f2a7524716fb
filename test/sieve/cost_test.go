package sieve

import (
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// BenchmarkCostOfAScript says how much more of both servers' CPU time a delivery takes if the account has a typical script.
// Accounts with and without one take turns on the same pair, so whatever else the machine does falls on both alike.
//
//	go test ./test/sieve -run - -bench CostOfAScript -benchtime 20x
func BenchmarkCostOfAScript(b *testing.B) {
	const accounts, connections, perTurn = 200, 16, 800
	p := pairtest.Start(b, pair.Options{Users: 2 * accounts, Config: "[sieve]\n" + stayLinked})
	script := string(must.Get(os.ReadFile("../../internal/frontend/sieve/filter/testdata/typical.sieve"))(b))
	for u := range accounts {
		c := must.Get(client.DialSieve(p.A.Sieve, patience, nil))(b)
		must.Succeed(b, c.Login("", pair.User(accounts+u), pair.Password))
		must.Get(c.Do("PUTSCRIPT", "main", script))(b)
		must.Get(c.Do("SETACTIVE", "main"))(b)
		c.Close()
	}
	source, sent := mail.NewSource(1, 32<<10), 0
	used := func() time.Duration { return p.A.Usage().CPU + p.B.Usage().CPU }
	turn := func(firstAccount int) time.Duration {
		before := used()
		var senders errgroup.Group
		for i := range connections {
			senders.Go(func() error {
				c, err := client.DialLMTP(p.Servers()[i%2].LMTP, patience)
				if err != nil {
					return err
				}
				defer c.Close()
				for n := i; n < perTurn && err == nil; n += connections {
					err = c.Deliver(mail.Sender, pair.User(firstAccount+n%accounts), source.Message(mail.Token(sent+n)))
				}
				return err
			})
		}
		must.Succeed(b, senders.Wait())
		sent += perTurn
		return used() - before
	}
	turn(0)
	turn(accounts)
	var plain, filtered time.Duration
	var extra []float64
	for b.Loop() {
		without, with := turn(0), turn(accounts)
		with, without = with+turn(accounts), without+turn(0) // the other way round too, as the store grows
		plain, filtered, extra = plain+without, filtered+with, append(extra, 100*float64(with-without)/float64(without))
	}
	slices.Sort(extra)
	b.ReportMetric(float64(plain.Microseconds())/float64(len(extra)*2*perTurn), "µs/plain")
	b.ReportMetric(100*float64(filtered-plain)/float64(plain), "%-more")
	b.Logf("more in each round, in percent: %.0f", extra)
}
