package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
)

const progressEvery = 2 * time.Second

var (
	errWrong   = errors.New("wrong answer")
	errNotOurs = errors.New("this needs servers that twinlab has started itself")
)

// A rig is one run's pair, and the record of what was done to it.
type rig struct {
	Options
	pair    *pair.Pair // nil for servers that were already running
	wire    *wire.Wire
	imap    [2]string
	admin   string // empty if there is no status to ask
	sender  *load.Sender
	tally   *tally.Tally
	figures figures
	wrong   error // the first wrong answer that the run went on after

	delivered, deliveredBytes atomic.Int64
	edited                    atomic.Int64 // single changes of a working day
	expunged                  sync.Map     // of the tokens of messages that rig.expunge has deleted
	buffers                   sync.Pool

	began time.Time
	mu    sync.Mutex // guards what follows
	dice  *rand.Rand
	log   io.Writer

	only *wire.Side // the one side in use, while the link is cut
}

// product names what is being measured.
func (o Options) product() string {
	if o.RivalOnly {
		return o.Rival
	}
	return "twinbox"
}

// blankRig has no servers yet.
func blankRig(o Options, accounts int, progress io.Writer) *rig {
	r := &rig{
		Options: o, tally: tally.New(o.Seed, o.Mean, accounts),
		began: time.Now(), dice: rand.New(rand.NewPCG(o.Seed, 0)), log: progress,
	}
	r.buffers.New = func() any { return new([]byte) }
	return r
}

func newRig(o Options, accounts int, progress io.Writer) (r *rig, err error) {
	if o.RivalOnly {
		o.Config, o.Connections = "", o.RivalConnections
	}
	r = blankRig(o, accounts, progress)
	var lmtp [2]string
	if at := o.Running; at.IMAP != nil {
		r.imap, lmtp, r.admin = [2]string(at.IMAP), [2]string(at.LMTP), at.Admin
		if r.wire, err = wire.NewAt([2]string(at.Wire), at.Peer[wire.A], at.Peer[wire.B]); err != nil {
			return nil, err
		}
	} else {
		r.pair, err = pair.New(pair.Options{
			Dir: o.Dir, Program: o.Server, Users: at.FirstAccount + accounts, Config: o.Config, StandIn: o.StandIn, Line: o.line,
			Dovecot: o.product() == dovecot, Cyrus: o.product() == cyrus, OneMaster: o.oneMaster,
		})
		if err != nil {
			return nil, err
		}
		r.wire = r.pair.Wire
		if !o.RivalOnly {
			r.admin = r.pair.A.Admin
		}
		for side, s := range r.pair.Servers() {
			r.imap[side], lmtp[side] = s.IMAP, s.LMTP
			s.SlowSyncs = pair.SlowSyncs{All: o.SlowSyncs, Volume: o.SlowVolume}
		}
	}
	if o.oneMaster {
		lmtp[wire.B] = lmtp[wire.A]
	}
	r.sender = load.NewSender(lmtp, o.Connections, o.Patience)
	return r, nil
}

func (r *rig) close() {
	r.sender.HangUp()
	if r.pair == nil {
		r.wire.Close()
		return
	}
	r.pair.Close()
	os.RemoveAll(r.Dir) // now, to make room for the rival
}

// servers returns the sides that are ours to kill and to measure: both, or none.
func (r *rig) servers() []*pair.Server {
	if r.pair == nil {
		return nil
	}
	return []*pair.Server{r.pair.A, r.pair.B}
}

func (r *rig) crashes() (err error) {
	for _, s := range r.servers() {
		err = errors.Join(err, s.Err())
	}
	return err
}

// start starts whichever sides are down, and waits for them.
func (r *rig) start(ctx context.Context) error {
	if r.pair != nil && r.pair.StandIn != nil {
		if err := r.pair.StandIn.Start(ctx); err != nil {
			return err
		}
	}
	for _, s := range r.servers() {
		if !s.Running() {
			if err := errors.Join(s.Err(), s.Start()); err != nil {
				return err
			}
		}
	}
	for _, s := range r.servers() {
		if err := s.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// takeDown kills side b or, if it isn't ours, cuts it off.
func (r *rig) takeDown() {
	if r.pair == nil {
		r.wire.Cut()
		return
	}
	r.pair.B.Kill()
	r.sender.HangUp()
}

// repair ends any outage. Only Dovecot gets an operator's help.
func (r *rig) repair(ctx context.Context) error {
	r.wire.Heal()
	if err := r.start(ctx); err != nil || r.pair == nil {
		return err
	}
	return r.pair.Kick(ctx)
}

// slow gives a link its delay and cap, which setting up can do without.
func (r *rig) slow(link *wire.Wire) {
	link.SetDelay(r.RoundTrip / 2)
	link.SetRate(int64(r.LinkMbit * 1e6 / 8))
}

// roll calls f with the run's random numbers.
func (r *rig) roll(f func(*rand.Rand) int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return f(r.dice)
}

func (r *rig) intN(n int) int { return r.roll(func(dice *rand.Rand) int { return dice.IntN(n) }) }

func (r *rig) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.log, "%s %6.1fs  %s\n", r.product(), time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// report says how things stand every few seconds, until stop is called.
func (r *rig) report(status func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for load.Sleep(ctx, progressEvery) == nil {
			r.say("%s", status())
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}

// each calls f for the numbers below n, on many goroutines, until one call fails.
func (r *rig) each(ctx context.Context, doing string, n int, f func(ctx context.Context, i int) error) error {
	var next, done atomic.Int64
	defer r.report(func() string { return fmt.Sprintf("%s: %d of %d", doing, done.Load(), n) })()
	workers, ctx := errgroup.WithContext(ctx)
	for range min(n, r.Connections) {
		workers.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := errors.Join(f(ctx, i), ctx.Err()); err != nil {
					return fmt.Errorf("%s: %w", doing, err)
				}
				done.Add(1)
			}
			return nil
		})
	}
	return workers.Wait()
}

// A mark is the rig's counters at one moment.
type mark struct {
	at               time.Time
	delivered, bytes int64
	link             [2]int64 // by sender
	cpu              time.Duration
}

func (r *rig) mark() mark {
	m := mark{delivered: r.delivered.Load(), bytes: r.deliveredBytes.Load()}
	for _, s := range r.servers() {
		m.cpu += s.Usage().CPU
	}
	m.link = [2]int64{r.wire.BytesFrom(wire.A), r.wire.BytesFrom(wire.B)}
	m.at = time.Now()
	return m
}

func (m mark) linkBytes() int64 { return m.link[wire.A] + m.link[wire.B] }

// addCosts reports what it took to replicate so many messages between two marks.
func (r *rig) addCosts(from, to mark, messages int64) {
	seconds := to.at.Sub(from.at).Seconds()
	mbit := float64(max(to.link[wire.A]-from.link[wire.A], to.link[wire.B]-from.link[wire.B])) * 8 / 1e6 / seconds
	r.figures.add("link_mib", float64(to.linkBytes()-from.linkBytes())/mebibyte)
	r.figures.add("link_mbit_s", mbit) // in the busier direction
	if r.LinkMbit > 0 {
		r.figures.add("link_full_percent", 100*mbit/r.LinkMbit)
	}
	r.figures.add("retries", r.sender.Retries.Load())
	if r.pair != nil {
		r.figures.add("cpu_s", (to.cpu - from.cpu).Seconds())
		r.figures.add("cpu_s_per_1000", 1000*(to.cpu-from.cpu).Seconds()/float64(messages))
		r.figures.add("peak_rss_mib", float64(max(r.pair.A.Usage().PeakRSS, r.pair.B.Usage().PeakRSS))/mebibyte)
	}
}
