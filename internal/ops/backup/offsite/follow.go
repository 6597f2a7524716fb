package offsite

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Options describes a follower.
type Options struct {
	Target  target.Target
	Servers [2]transfer.Client // in either order
	// Locate, if set, says where the server of that Address is now.
	Locate func(address string) string
	To     backup.Recipients
	Every  time.Duration // between a side's points
	Keep   time.Duration
	Log    *slog.Logger
}

type follower struct {
	Options
	codec       *segment.Codec
	note        string          // of its start
	notes       map[string]bool // those that it has seen; for keepUp
	upkeepFails atomic.Bool     // the outcome of its last turn
	fetching    chan struct{}   // holds a value while bodies are, so that the two sides don't both send one
	lastCatalog uint64          // for whoever is fetching
	// parity is that of its points' milliseconds, and not the last follower's. That may still be writing, and a point names its parent by its time.
	parity int64
	remind sync.Once // of NoAccounts

	mu       sync.Mutex // never held during I/O
	pair     uint64
	met      bool // a side has answered as that pair; until then Keep may be meant for another's history
	sides    [2]trail
	points   [2]history
	index    *index
	breaks   [2]int // how often something that a side's chain needs has been found missing
	catalogs []catalog
	damaged  time.Time       // see node.CopyTrouble
	rounds   map[*round]bool // those under way
	lately   map[string]bool // what rounds have needed since the last tidying began
}

// A refusal is an error that trying again won't mend.
type refusal struct{ error }

func newFollower(o Options) *follower {
	o.Target = wary{o.Target}
	return &follower{Options: o, codec: segment.NewCodec(), fetching: make(chan struct{}, 1), rounds: map[*round]bool{}, lately: map[string]bool{}}
}

// Follow keeps the target close behind the pair, until ctx ends.
func Follow(ctx context.Context, o Options) error {
	f := newFollower(o)
	claim, err := o.Target.Claim(ctx, 2*o.Keep)
	if err != nil {
		return err
	}
	defer claim.Close()
	err = f.load(ctx)
	if err == nil {
		all, going := errgroup.WithContext(ctx)
		all.Go(func() error { return f.follow(going, o.Servers[0], o.Servers[1], 0) })
		all.Go(func() error { return f.follow(going, o.Servers[1], o.Servers[0], o.Every/2) }) // in turn, so that one is always recent
		all.Go(func() error { return f.keepUp(going) })
		err = all.Wait()
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// load takes over from the last follower.
func (f *follower) load(ctx context.Context) error {
	l, err := list(ctx, f.Target)
	if err != nil {
		return err
	}
	f.points = l.histories()
	f.parity = (newestOf(f.points).at.UnixMilli() + 1) & 1
	for side, h := range f.points {
		if f.sides[side], err = f.loadTrail(ctx, l, h); err != nil {
			return err
		}
	}
	if err := f.meet(ctx); err != nil {
		return err
	}
	if err := f.announce(ctx, l); err != nil {
		return err
	}
	f.catalogs = l.catalogs()[keysOf(f.To.Names())]
	f.index, err = l.readIndex(ctx, f.catalogs, l.sound, func(why error) {
		f.Log.Warn("the mail that a catalog listed will be copied again", "err", why)
	})
	for _, c := range f.catalogs {
		f.lastCatalog = c.last
	}
	return err
}

// meet keeps a follower that has been given the wrong target from ousting the right one.
func (f *follower) meet(ctx context.Context) (stranger error) {
	for i := 0; i < len(f.Servers) && f.pair != 0; i++ {
		var pair uint64
		soon, cancel := context.WithTimeout(ctx, silence/4)
		err := call(soon, f.Located(f.Servers[i]), askPair, true, &pair, nil)
		cancel()
		switch {
		case err != nil: // its rounds will say why
		case pair == f.pair:
			f.met = true
			return nil
		default:
			stranger = f.errOtherPair()
		}
	}
	return stranger
}

// Located returns one of Servers at its present address.
func (o Options) Located(server transfer.Client) transfer.Client {
	if o.Locate != nil {
		server.Address = o.Locate(server.Address)
	}
	return server
}

func (f *follower) errOtherPair() error {
	return fmt.Errorf("%v has the copy of another pair: give each its own target", f.Target)
}

// follow copies one side. It asks the other for any body that this one lacks.
func (f *follower) follow(ctx context.Context, server, other transfer.Client, phase time.Duration) error {
	log := f.Log.With("server", server.Address, "target", f.Target.String())
	return f.repeat(ctx, phase, log, "following", "can't follow this side just now", func() error { return f.takeRound(ctx, server, other) })
}

// repeat does a task now, and so far into each interval, until it meets a refusal. It logs when the outcome changes, and a lasting failure each minute.
func (f *follower) repeat(ctx context.Context, phase time.Duration, log *slog.Logger, good, bad string, task func() error) error {
	var complained time.Time
	for working := false; ; {
		began := time.Now()
		err := task()
		_, refused := errors.AsType[refusal](err)
		switch {
		case refused || ctx.Err() != nil:
			return err
		case err == nil && !working:
			log.Info(good)
		case err != nil && (working || time.Since(complained) > time.Minute):
			log.Warn(bad, "err", err)
			complained = time.Now()
		}
		working = err == nil
		late := (time.Duration(began.UnixNano()) - phase) % f.Every
		if !sleep.For(ctx, f.Every-late-time.Since(began)) {
			return nil
		}
	}
}
