package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// probesPerSecond is how much of a pair's mail is timed until it shows on the other side.
const probesPerSecond = 2

// A trial is one machine's part of a run of manyPairs.
type trial struct {
	*manyPairs
	opts     Options
	local    *fleet.Fleet // nil for a running fleet
	members  []*member
	record   *record
	entrance *entrance // nil without --route
	progress io.Writer
}

func newTrial(m *manyPairs, o Options, pairs []listedPair, local *fleet.Fleet, progress io.Writer) *trial {
	t := &trial{manyPairs: m, opts: o, local: local, record: newRecord(), progress: progress}
	recipients := m.Use - probeAccounts - roamingAccounts
	// With one ranking, rank k of the fleet is on pair k modulo their number.
	ranking := func(i int) mail.Zipf { return mail.NewZipfFrom(recipients, float64(i+1)/float64(len(pairs))) }
	var meanWeight float64
	for i := 0; m.OneZipf && i < len(pairs); i++ {
		meanWeight += ranking(i).Weight() / float64(len(pairs))
	}
	for i := m.Part; i < len(pairs); i += m.Parts {
		own := o
		own.Seed, own.Running.FirstAccount = o.Seed+uint64(i), o.Running.FirstAccount+i*m.Mailboxes
		each := t.newMember(pairs[i], blankRig(own, m.Use, io.Discard), recipients)
		if m.OneZipf {
			each.recipients = ranking(i)
			each.rate *= each.recipients.Weight() / meanWeight
		}
		t.members = append(t.members, each)
	}
	return t
}

func (t *trial) close() {
	for _, m := range t.members {
		m.rig.sender.HangUp()
	}
	if t.entrance != nil {
		t.entrance.close()
	}
}

// run returns what it has, even after an error.
func (t *trial) run(ctx context.Context) *outcome {
	o := &outcome{Seed: t.opts.Seed, Parts: t.Parts, Done: []int{t.Part}, Accounts: len(t.members) * t.Mailboxes, Seconds: t.Duration.Seconds()}
	if err := t.measure(ctx, o); err != nil {
		o.Failures = append(o.Failures, err.Error())
	}
	for _, m := range t.members {
		m.story.Renumbered, m.story.MostUIDs = m.shown.renumbered()
		o.Pairs = append(o.Pairs, m.story)
	}
	o.Moves, o.Unrouted = t.record.moves, t.record.unrouted
	return o
}

func (t *trial) measure(ctx context.Context, o *outcome) error {
	if err := t.prepare(ctx, o); err != nil {
		return err
	}
	start := time.Now()
	if t.StartAt != 0 {
		if start = time.Unix(t.StartAt, 0); time.Now().After(start) {
			return errors.New("--start-at had passed before this machine was ready")
		}
	}
	if err := load.Sleep(ctx, time.Until(start)); err != nil {
		return err
	}
	stopWatching := t.watchServers(ctx)
	err := t.exercise(ctx, o, start)
	stopWatching()
	if err := cmp.Or(err, load.Sleep(ctx, time.Until(start.Add(t.Duration+t.CheckAfter)))); err != nil {
		return err
	}
	if err := t.part(ctx); err != nil {
		return err
	}
	fmt.Fprintf(t.progress, "checking %d messages on both sides\n", o.Messages)
	if err := t.check(ctx, o); err != nil || t.local == nil {
		return err
	}
	for _, p := range t.local.Pairs {
		err = errors.Join(err, p.A.Err(), p.B.Err())
	}
	return err
}

// prepare waits for the servers, starts what stands before them, and measures it all at rest.
func (t *trial) prepare(ctx context.Context, o *outcome) (err error) {
	if err := t.all(ctx, func(ctx context.Context, m *member) error { return m.awaitUp(ctx) }); err != nil {
		return err
	}
	if _, err := watch.MetricsOf(ctx, t.members[0].sides[0].Admin); err != nil {
		fmt.Fprintf(t.progress, "the servers' links and costs will not be watched: %v\n", err)
	} else {
		t.record.watched = true
	}
	if t.Route {
		if t.entrance, err = t.openEntrance(ctx); err != nil {
			return err
		}
	}
	if t.Rest == 0 {
		return nil
	}
	settled := load.Sleep(ctx, t.Rest/2)
	servers, router := t.meter(ctx, func(s *sideStory) **usage { return &s.Idle }), t.entrance.meter()
	err = cmp.Or(settled, load.Sleep(ctx, t.Rest))
	servers()
	o.Routers = router()
	return err
}

// exercise runs the load, the moves and any faults, and waits until all mail is on both disks.
func (t *trial) exercise(ctx context.Context, o *outcome, start time.Time) error {
	fmt.Fprintf(t.progress, "delivering to %d pairs for %v\n", len(t.members), t.Duration)
	end := start.Add(t.Duration)
	measured := t.meter(ctx, func(s *sideStory) **usage { return &s.Busy })
	all, running := errgroup.WithContext(ctx)
	all.Go(func() error { return t.moveAccounts(running, end) })
	if plan := t.plan(); plan != nil {
		all.Go(func() (err error) {
			o.Faults, err = playFaults(running, t.local, plan, t.Duration)
			return err
		})
	}
	all.Go(func() error {
		defer measured()
		defer func() { o.TailSeconds = time.Since(end).Seconds() }()
		return t.all(running, func(ctx context.Context, m *member) error { return t.load(ctx, m, end) })
	})
	err := all.Wait()
	for _, m := range t.members {
		o.add(m, start)
	}
	ctx, cancel := context.WithTimeout(ctx, t.opts.Patience)
	defer cancel()
	if err == nil && t.Proxied > 0 {
		o.Proxied, err = t.entrance.drain(ctx)
	}
	if err != nil || !t.record.watched {
		return err
	}
	return t.all(ctx, func(ctx context.Context, m *member) error { return watch.AwaitSafe(ctx, m.sides[0].Admin) })
}

// all runs f for every pair at once.
func (t *trial) all(ctx context.Context, f func(context.Context, *member) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, m := range t.members {
		group.Go(func() error {
			if err := f(ctx, m); err != nil {
				return fmt.Errorf("pair %s: %w", m.story.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (t *trial) load(ctx context.Context, m *member, until time.Time) error {
	all, ctx := errgroup.WithContext(ctx)
	stop, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	// Each stream starts at a moment of its own, or all pairs would get their mail in step.
	stream := func(rate float64, f func() error) {
		if rate > 0 {
			all.Go(func() error {
				_ = load.Sleep(stop, time.Duration(rand.Float64()/rate*float64(time.Second)))
				return f()
			})
		}
	}
	paced := func(rate float64, f func(context.Context, time.Time) error) {
		stream(rate, func() error { return load.Pace(stop, rate, func(due time.Time) error { return f(ctx, due) }) })
	}
	probeRate := float64(probesPerSecond)
	if m.rate > 0 {
		probeRate = min(probeRate, m.rate/2)
	}
	stream(probeRate, func() error { return m.measureLag(ctx, stop, probeRate) })
	paced(m.rate-probeRate-t.Roaming, m.post)
	paced(t.Roaming, m.roam)
	paced(t.Logins, m.visit)
	for i := 0; m.rate == 0 && i < t.Senders; i++ {
		all.Go(func() (err error) {
			for err == nil && stop.Err() == nil {
				err = m.post(ctx, time.Now())
			}
			return err
		})
	}
	return all.Wait()
}

// part cuts each pair's link, so that no side can read a body from its peer. A running fleet's links are its operator's to cut.
func (t *trial) part(ctx context.Context) error {
	if t.local != nil {
		for _, p := range t.local.Pairs {
			p.Wire.Cut()
		}
	}
	if !t.CheckApart {
		return nil
	}
	if !t.record.watched {
		return errors.New("--check-apart needs the servers' metrics")
	}
	fmt.Fprintln(t.progress, "all mail is on both disks; please cut every pair's link")
	return t.all(ctx, func(ctx context.Context, m *member) error {
		for _, side := range m.sides {
			for linked := true; linked; {
				link, err := watch.LinkOf(ctx, side.Admin)
				if err := cmp.Or(err, load.Sleep(ctx, watchEvery)); err != nil {
					return err
				}
				linked = link.Up
			}
		}
		return nil
	})
}

// check reads every mailbox that got mail, on both sides and byte for byte.
func (t *trial) check(ctx context.Context, o *outcome) error {
	began := time.Now()
	var mu sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(t.opts.Connections)
	for account := 0; account < t.Use && ctx.Err() == nil; account++ {
		for _, m := range t.members {
			messages := len(m.rig.tally.Entries(account))
			if messages == 0 {
				continue
			}
			workers.Go(func() error {
				// The patience is for the whole check, or each wrong mailbox would wait in turn.
				err := eventually(ctx, t.opts.Patience-time.Since(began), func() error { return m.check(account) })
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					o.Checked += int64(messages)
				} else if errors.Is(err, errWrong) {
					o.noteWrong(fmt.Errorf("pair %s: %w", m.story.Name, err))
					return nil
				}
				return err
			})
		}
	}
	err := workers.Wait()
	o.CheckSeconds = time.Since(began).Seconds()
	return err
}
