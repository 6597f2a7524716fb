package chaos

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// RecordName is the file in which a Lab keeps its record, beside the two sides' folders.
const RecordName = "record.jsonl"

// DovecotConfig makes Dovecot deliver user+Folder@ as Twinbox does.
const DovecotConfig = "lmtp_save_to_detail_mailbox = yes\n"

// Lab is Clients for a pair of local processes, with faults that are recorded too.
// Faults are for one goroutine.
type Lab struct {
	*Clients
	Pair *pair.Pair
	// Extras join in Run and Check. Their users come after the lab's own.
	Extras []Extra
	// Lodges holds the sides to losing nothing with a disk, or with a machine if the pair has a stand-in, in which case it is set.
	Lodges bool

	stop     context.CancelFunc
	watchdog sync.WaitGroup
	delay    time.Duration
	unlodged error // the losses that the record has had to excuse, though it Lodges
}

// NewLab takes a running pair with at least this many accounts, all unused. Call Prepare next.
func NewLab(p *pair.Pair, accounts int, seed uint64) (*Lab, error) {
	target := Target{Password: pair.Password, Sides: map[history.Side]Endpoint{
		history.A: {p.A.IMAP, p.A.LMTP},
		history.B: {p.B.IMAP, p.B.LMTP},
	}}
	for i := range accounts {
		target.Accounts = append(target.Accounts, pair.User(i))
	}
	if !p.Dovecot {
		target.Admin = p.A.Admin
	}
	clients, err := NewClients(target, filepath.Join(filepath.Dir(p.A.Dir), RecordName), seed)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &Lab{Clients: clients, Pair: p, Lodges: p.StandIn != nil, stop: stop}
	l.Part = l.Cut
	l.watchdog.Go(func() { l.watch(ctx) })
	return l, nil
}

// watch records it as a fault if this process is starved, since it carries the link.
func (l *Lab) watch(ctx context.Context) {
	for last := l.record.Now(); sleep.For(ctx, history.MailWait/5); {
		gap := history.Span{Start: last, End: l.record.Now()}
		if last = gap.End; gap.Length() > history.Calm {
			l.record.Add(history.Event{Op: history.Inject, Fault: history.Link, Span: gap, Reply: "the lab itself stalled"})
		} else if gap.Length() >= history.MailWait {
			held := history.Span{Start: gap.Start, End: gap.End + history.Time(history.MailWait)} // until what was held up has crossed
			l.record.Add(history.Event{Op: history.Hiccup, Span: held, Wait: gap.Length(), Reply: "the lab itself stalled"})
		}
	}
}

// SetDelay sets the time that bytes take each way. A side goes by its last lease of round trips, so for that long a rise makes each answer late.
func (l *Lab) SetDelay(oneWay time.Duration) {
	now := l.record.Now()
	l.Pair.Wire.SetDelay(oneWay)
	l.record.Add(history.Event{Op: history.Delay, Span: history.Span{Start: now, End: l.record.Now()}, Wait: 2 * oneWay})
	if oneWay > l.delay {
		span := history.Span{Start: now, End: l.record.Now() + history.Time(history.Lease+history.Calm/2)}
		l.record.Add(history.Event{Op: history.Hiccup, Span: span, Wait: 2 * (oneWay - l.delay), Reply: "the link got longer"})
	}
	l.delay = oneWay
}

// Check ends the record and judges it. It is an error if a server has died by itself.
func (l *Lab) Check(opts history.Options) (*history.Report, error) {
	l.stop()
	l.watchdog.Wait()
	opts.StandIn = l.Pair.StandIn != nil
	report, err := l.Clients.Check(opts)
	if len(l.Extras) > 0 {
		events, loadErr := history.Load(l.path)
		faults := slices.DeleteFunc(events, func(e history.Event) bool { return e.Op != history.Inject })
		err = errors.Join(err, loadErr)
		for _, extra := range l.Extras {
			err = errors.Join(err, extra.check(faults))
		}
	}
	return report, errors.Join(err, l.died(), l.unlodged)
}

func (l *Lab) died() error { return errors.Join(l.Pair.A.Err(), l.Pair.B.Err(), l.Pair.StandIn.Err()) }

// AwaitLink is Clients.AwaitLink, after the kick that Dovecot needs.
func (l *Lab) AwaitLink(ctx context.Context) error {
	if err := errors.Join(l.died(), l.Pair.Kick(ctx)); err != nil {
		return err
	}
	return l.Clients.AwaitLink(ctx)
}

// Server returns a side's process.
func (l *Lab) Server(side history.Side) *pair.Server {
	if side == history.A {
		return l.Pair.A
	}
	return l.Pair.B
}

// Repair ends a fault. It also reports whatever went wrong in causing it.
type Repair func() error

// inject causes a fault, and records it from before its cause until after its repair.
func (c *Clients) inject(fault *history.Event, cause, repair func() error) Repair {
	fault.Op, fault.Start = history.Inject, c.record.Now()
	err := cause()
	if fault.Fault == history.Damage {
		c.damaged[fault.Side] = c.tokens.Load()
	}
	return func() error {
		err = errors.Join(err, repair())
		fault.End = c.record.Now()
		c.record.Add(*fault)
		return err
	}
}

// inject also reports a server that has died by itself, before a restart hides that.
func (l *Lab) inject(fault *history.Event, cause, repair func() error) Repair {
	return l.Clients.inject(fault, func() error { return errors.Join(l.died(), cause()) }, repair)
}

func infallible(f func()) func() error {
	return func() error {
		f()
		return nil
	}
}

// Cut resets the link's connections, and refuses new ones.
func (l *Lab) Cut() Repair { return l.sever(l.Pair.Wire.Cut) }

// Silence makes the link a black hole.
func (l *Lab) Silence() Repair { return l.sever(l.Pair.Wire.Silence) }

func (l *Lab) sever(how func()) Repair {
	fault := &history.Event{Fault: history.Link}
	return l.inject(fault, infallible(func() {
		how()
		fault.Severed.Start = l.record.Now()
	}), infallible(func() {
		fault.Severed.End = l.record.Now()
		l.Pair.Wire.Heal()
	}))
}

// Mute holds back what one side sends.
func (l *Lab) Mute(side history.Side) Repair {
	mute := func() { l.Pair.Wire.SilenceFrom(l.Server(side).Side) }
	return l.inject(&history.Event{Fault: history.Link}, infallible(mute), infallible(l.Pair.Wire.Heal))
}

// Kill ends a side with SIGKILL.
func (l *Lab) Kill(side history.Side) Repair {
	return l.inject(&history.Event{Fault: history.Kill, Side: side}, infallible(l.Server(side).Kill), l.restart(side))
}

// Stop ends a side with SIGTERM.
func (l *Lab) Stop(side history.Side) Repair {
	return l.inject(&history.Event{Fault: history.Stop, Side: side}, l.Server(side).Stop, l.restart(side))
}

// Pause freezes a side.
func (l *Lab) Pause(side history.Side) Repair {
	s := l.Server(side)
	return l.inject(&history.Event{Fault: history.Pause, Side: side}, infallible(s.Pause), infallible(s.Resume))
}

func (l *Lab) restart(side history.Side) func() error {
	return func() error {
		if err := l.Server(side).Start(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		return l.Server(side).WaitReady(ctx)
	}
}
