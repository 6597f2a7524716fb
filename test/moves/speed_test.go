package moves_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

var program = flag.String("server", "", "another build for BenchmarkMove")

// BenchmarkMove times a move until the owner changes. Run it with -benchtime 1x.
func BenchmarkMove(b *testing.B) {
	for _, shape := range []struct{ messages, mean int }{{50_000, 2 << 10}, {3000, 180 << 10}, {100, 5 << 20}} {
		b.Run(fmt.Sprintf("%dKiB", shape.mean>>10), func(b *testing.B) {
			took, cpu := moveMail(b, shape.messages, shape.mean)
			b.ReportMetric(float64(took), "ns/op")
			b.ReportMetric(cpu[0].Seconds(), "old-pair-cpu-s")
			b.ReportMetric(cpu[1].Seconds(), "new-pair-cpu-s")
		})
	}
}

// The sizes reach runs, records that share a segment but no run, and those with a file of their own.
func TestMailOfEverySizeArrivesWhole(t *testing.T) {
	t.Parallel()
	moveMail(t, 30, 1<<20)
}

// moveMail moves an account, and checks every byte on both sides of its new pair.
func moveMail(t testing.TB, messages, mean int) (took time.Duration, cpu [2]time.Duration) {
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Program: *program}})
	ctx, source, account, to := t.Context(), mail.NewSource(1, mean), pair.User(0), fleet.PairName(1)
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	defer d.Close()
	must.Succeed(t, deliverAll(f.Pairs[0].A.LMTP, account, source, messages))
	must.Succeed(t, watch.AwaitSafe(ctx, f.Pairs[0].A.Admin))

	used := func(i int) time.Duration { return f.Pairs[i].A.Usage().CPU + f.Pairs[i].B.Usage().CPU }
	began, before := time.Now(), [...]time.Duration{used(0), used(1)}
	must.Succeed(t, move.Start(ctx, d, account, to, false))
	must.Await(t, "the owner changes", func() bool { return must.Get(d.Account(ctx, account))(t).Pair == to })
	took, cpu = time.Since(began), [...]time.Duration{used(0) - before[0], used(1) - before[1]}

	for _, side := range []*pair.Server{f.Pairs[1].A, f.Pairs[1].B} {
		c := must.Get(client.DialIMAP(side.IMAP, patience))(t)
		defer c.Close()
		must.Succeed(t, c.Login(account, pair.Password))
		must.Get(c.Do("EXAMINE INBOX"))(t)
		found := map[mail.Token]bool{}
		all := must.Get(c.Do("FETCH 1:* BODY[]"))(t).Messages()
		for _, m := range all {
			found[must.Get(source.Check([]byte(m.Body)))(t)] = true
		}
		if len(found) != messages || len(all) != messages {
			t.Errorf("side %v has %d messages, %d of them different, want %d", side.Side, len(all), len(found), messages)
		}
	}
	return took, cpu
}

func deliverAll(address, account string, source *mail.Source, messages int) error {
	const connections = 32
	var senders errgroup.Group
	for first := range connections {
		senders.Go(func() error {
			c, err := client.DialLMTP(address, patience)
			if err != nil {
				return err
			}
			defer c.Close()
			for i := first; i < messages && err == nil; i += connections {
				err = c.Deliver(mail.Sender, account, source.Message(mail.Token(i)))
			}
			return err
		})
	}
	return senders.Wait()
}
