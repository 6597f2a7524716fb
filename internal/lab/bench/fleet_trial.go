package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	// hangPatience is how long a side may hang before its peer is tried. It is above the lease.
	hangPatience = 5 * time.Second
	// probesPerSecond is how much of a pair's mail is timed until it shows on the other side.
	probesPerSecond = 2
)

// A trial is one machine's part of a run of manyPairs.
type trial struct {
	*manyPairs
	opts     Options
	local    *fleet.Fleet // nil for a running fleet
	members  []*member
	progress io.Writer
}

// A member is one pair of a trial.
type member struct {
	*live
	name     string
	rate     float64
	sessions load.Latencies
	refused  atomic.Int64 // sessions that neither side served

	mu     sync.Mutex
	unsure map[mail.Token]bool // a flag was sent, and not confirmed
}

func newTrial(m *manyPairs, o Options, pairs []listedPair, local *fleet.Fleet, progress io.Writer) *trial {
	t := &trial{manyPairs: m, opts: o, local: local, progress: progress}
	recipients := m.Mailboxes - probeAccounts
	// With one ranking, rank k of the fleet is on pair k modulo their number.
	ranking := func(i int) mail.Zipf { return mail.NewZipfFrom(recipients, float64(i+1)/float64(len(pairs))) }
	var meanWeight float64
	for i := 0; m.OneZipf && i < len(pairs); i++ {
		meanWeight += ranking(i).Weight() / float64(len(pairs))
	}
	for i := m.Part; i < len(pairs); i += m.Parts {
		own, sides := o, pairs[i].Sides
		own.Seed, own.Running.FirstAccount = o.Seed+uint64(i), i*m.Mailboxes
		r := blankRig(own, m.Mailboxes, io.Discard)
		r.imap = [2]string{sides[0].IMAP, sides[1].IMAP}
		r.sender = load.NewSender([2]string{sides[0].LMTP, sides[1].LMTP}, m.Senders, o.Patience)
		r.sender.HangPatience = hangPatience
		each := &member{live: newLive(r, recipients), name: pairs[i].Name, rate: m.Rate, unsure: map[mail.Token]bool{}}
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
}

// run returns what it has, even after an error.
func (t *trial) run(ctx context.Context) *outcome {
	o := &outcome{Seed: t.opts.Seed, Parts: t.Parts, Done: []int{t.Part}, Pairs: len(t.members),
		Accounts: len(t.members) * t.Mailboxes, Seconds: t.Duration.Seconds()}
	if err := t.measure(ctx, o); err != nil {
		o.Failures = append(o.Failures, err.Error())
	}
	return o
}

func (t *trial) measure(ctx context.Context, o *outcome) (err error) {
	if err := t.all(ctx, func(ctx context.Context, m *member) error { return m.awaitUp(ctx) }); err != nil {
		return err
	}
	if o.Idle, err = t.rest(ctx, t.local); err != nil {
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
	fmt.Fprintf(t.progress, "delivering to %d pairs for %v\n", len(t.members), t.Duration)
	used := meter(t.local)
	err = t.all(ctx, func(ctx context.Context, m *member) error { return t.load(ctx, m, start.Add(t.Duration)) })
	o.Busy, o.TailSeconds = used(), time.Since(start.Add(t.Duration)).Seconds()
	for _, m := range t.members {
		o.add(m, start)
	}
	if err := cmp.Or(err, load.Sleep(ctx, time.Until(start.Add(t.Duration+t.CheckAfter)))); err != nil {
		return err
	}
	fmt.Fprintf(t.progress, "checking %d messages on both sides\n", o.Messages)
	if err := t.part(ctx); err != nil {
		return err
	}
	if err := t.check(ctx, o); err != nil || t.local == nil {
		return err
	}
	for _, p := range t.local.Pairs {
		err = errors.Join(err, p.A.Err(), p.B.Err())
	}
	return err
}

// all runs f for every pair at once.
func (t *trial) all(ctx context.Context, f func(context.Context, *member) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, m := range t.members {
		group.Go(func() error {
			if err := f(ctx, m); err != nil {
				return fmt.Errorf("pair %s: %w", m.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// awaitUp waits until the servers have their accounts, and each other.
func (m *member) awaitUp(ctx context.Context) error {
	for began := time.Now(); ; {
		err := m.warm()
		if err == nil || time.Since(began) > m.rig.Patience || load.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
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
	probeRate := float64(probesPerSecond)
	if m.rate > 0 {
		probeRate = min(probeRate, m.rate/2)
	}
	stream(probeRate, func() error { return m.measureLag(ctx, stop, probeRate) })
	stream(m.rate-probeRate, func() error { return m.send(ctx, stop, m.rate-probeRate) })
	stream(t.Logins, func() error { return load.Pace(stop, t.Logins, m.visit) })
	for i := 0; m.rate == 0 && i < t.Senders; i++ {
		all.Go(func() error { return m.flatOut(ctx, stop) })
	}
	return all.Wait()
}

// visit is a user who reads the newest message, on the usual side or else the other.
func (m *member) visit(due time.Time) error {
	account := m.rig.roll(m.recipients.Pick)
	read := func(c *client.IMAP) error { return m.readNewest(c, account) }
	err := m.rig.session(usualSide(account), account, read)
	if err != nil && !errors.Is(err, errWrong) {
		err = m.rig.session(usualSide(account).Other(), account, read)
	}
	switch {
	case errors.Is(err, errWrong):
		return err
	case err != nil:
		m.refused.Add(1)
	default:
		m.sessions.Add(due, time.Since(due))
	}
	return nil
}

func (m *member) readNewest(c *client.IMAP, account int) error {
	opened, err := do(c, "SELECT INBOX")
	if err != nil || opened.Folder().Messages == 0 {
		return err
	}
	fetched, err := c.Do("FETCH %d (UID BODY.PEEK[])", opened.Folder().Messages)
	if err != nil {
		return err
	}
	for _, message := range fetched.Messages() {
		if len(message.Body) == 0 {
			continue
		}
		token, err := m.rig.tally.Source(0).Check(message.Body)
		if err != nil {
			return fmt.Errorf("%w: %w", errWrong, err)
		}
		stored, err := c.Do(`UID STORE %d +FLAGS (\Seen)`, message.UID)
		if err == nil && slices.ContainsFunc(stored.Messages(), func(f client.Message) bool {
			return f.UID == message.UID && slices.Contains(f.Flags, `\Seen`)
		}) {
			m.rig.tally.Flag(account, token, tally.Seen)
			return nil
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.unsure[token] = true
		return err
	}
	return nil
}

// part cuts each pair's link once its mail has crossed, so that no side can read a body from its peer.
// A running fleet's links are its operator's to cut, during --check-after.
func (t *trial) part(ctx context.Context) error {
	if t.local == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, t.opts.Patience)
	defer cancel()
	for _, p := range t.local.Pairs {
		if err := p.Part(ctx); err != nil {
			return err
		}
	}
	return nil
}

// check reads every mailbox that got mail, on both sides and byte for byte.
func (t *trial) check(ctx context.Context, o *outcome) error {
	began := time.Now()
	var mu sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(t.opts.Connections)
	for account := 0; account < t.Mailboxes && ctx.Err() == nil; account++ {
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
					o.noteWrong(fmt.Errorf("pair %s: %w", m.name, err))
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

// check takes side a's word for a flag that was never confirmed. Side b must then agree.
func (m *member) check(account int) error {
	copies, err := m.rig.read(account)
	if err != nil {
		return err
	}
	for _, e := range copies[0].Entries {
		if m.unsure[e.Token] {
			m.rig.tally.Flag(account, e.Token, e.Flags&tally.Seen)
		}
	}
	return m.rig.compare(account, copies)
}
