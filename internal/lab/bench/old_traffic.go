package bench

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// A traffic is streams of timed commands.
type traffic struct {
	*trialOfStore
	streams *errgroup.Group
	ctx     context.Context // ends if a command fails
	timed   context.Context // ends at interrupt or finish too
	cancel  context.CancelFunc
	stopped atomic.Pointer[time.Time]
	took    map[string]*load.Latencies
}

func (t *trialOfStore) newTraffic(ctx context.Context) *traffic {
	f := &traffic{trialOfStore: t, took: map[string]*load.Latencies{}}
	f.streams, f.ctx = errgroup.WithContext(ctx)
	f.timed, f.cancel = context.WithCancel(f.ctx)
	return f
}

// pace adds a stream.
func (f *traffic) pace(name string, rate float64, command func() error) {
	took := new(load.Latencies)
	f.took[name] = took
	f.streams.Go(func() error {
		return load.Pace(f.timed, rate, func(due time.Time) error {
			err := command()
			if errors.Is(err, errNothingToDo) {
				return nil
			}
			stopped := f.stopped.Load()
			if stopped == nil || errors.Is(err, errWrong) {
				took.Add(due, time.Since(due))
				return err
			}
			took.Add(due, max(0, stopped.Sub(due)))
			return nil // the tally still expects a delivery that failed
		})
	})
}

var errNothingToDo = errors.New("the stream has no more commands")

// mix adds deliveries and opens. The two are for different accounts, so that each open has one right answer.
func (f *traffic) mix(prefix string, side func() wire.Side, deliveries, opens float64) {
	f.pace(prefix+"ack", deliveries, func() error {
		_, _, err := f.deliver(f.ctx, side(), f.recipient(), tally.Normal)
		return err
	})
	f.pace(prefix+"open", opens, func() error { return f.open(side(), f.evenAccount()+1) })
}

// interrupt is for when the servers are about to be killed. Commands under way count as far as they have got, and may fail.
func (f *traffic) interrupt() {
	f.stopped.Store(new(time.Now()))
	f.cancel()
}

// finish waits for the commands under way.
func (f *traffic) finish(found *figures) error {
	f.cancel()
	err := f.streams.Wait()
	for _, name := range slices.Sorted(maps.Keys(f.took)) {
		found.addLatencies(name, f.took[name])
	}
	return err
}

// traffic is a row of deliveries and opens.
func (t *trialOfStore) traffic(ctx context.Context, found *figures, deliveries, opens float64) error {
	return t.trafficDuring(ctx, found, deliveries, opens, func(ctx context.Context) error { return load.Sleep(ctx, t.Duration) })
}

func (t *trialOfStore) trafficDuring(ctx context.Context, found *figures, deliveries, opens float64, during func(context.Context) error) error {
	defer t.addCost(found, t.cost())
	clients := t.newTraffic(ctx)
	clients.mix("", func() wire.Side { return wire.Side(t.intN(2)) }, deliveries, opens)
	err := during(clients.ctx)
	return cmp.Or(clients.finish(found), err)
}

// evenAccount is never a deep one, and nor is the next.
func (t *trialOfStore) evenAccount() int { return 2 * t.intN((t.Mailboxes-t.history.Deep)/2) }

// recipient gives the large account a twentieth of the mail, as it has of the store.
func (t *trialOfStore) recipient() int {
	if t.intN(20) == 0 {
		return 0
	}
	return t.evenAccount()
}

func (t *trialOfStore) recipients(n int) []int {
	accounts := make([]int, n)
	for i := range accounts {
		accounts[i] = t.recipient()
	}
	return accounts
}
