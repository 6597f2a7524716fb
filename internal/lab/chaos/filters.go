package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/sink"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// The filtered account's scripts, which clients keep swapping on both sides. Each files all mail in one folder, and forwards it.
const filed = "Filed"

var filterScripts = []string{
	`require ["fileinto", "mailbox"]; fileinto :create "Filed"; redirect "elsewhere@example.net";`,
	`require ["fileinto", "mailbox", "duplicate"]; if duplicate { stop; }
	 fileinto :create "Also"; fileinto :create "Filed"; fileinto "Junk"; redirect "elsewhere@example.net";`,
}

// Filters adds filtered deliveries to a run. They go to one more account than the lab's own, which
// no user touches, so it has a check of its own: each is in its folder once, and has gone to the relay once.
type Filters struct {
	// Summary says, after the lab's Check, what became of them.
	Summary string

	relay   *sink.Sink
	account string

	mu       sync.Mutex
	attempts map[string][]attempt // by message
	safe     []history.Span       // status said by the end of each that all before its start was on both disks
	found    map[history.Side]history.Survey
}

type attempt struct {
	history.Span
	side  history.Side
	acked bool
}

// NewFilters starts the relay. The pair needs Config, and one more user.
func NewFilters() (*Filters, error) {
	relay, err := sink.Start()
	return &Filters{relay: relay, attempts: map[string][]attempt{}, found: map[history.Side]history.Survey{}}, err
}

// Config returns the servers' configuration.
func (f *Filters) Config() string { return fmt.Sprintf("[sieve]\nrelay = %q\n", f.relay.Addr()) }

// Close stops the relay.
func (f *Filters) Close() error { return f.relay.Close() }

// start returns once the account has a script on both disks.
func (f *Filters) start(ctx context.Context, l *Lab, traffic Traffic) (stop func(), err error) {
	f.account = pair.User(len(l.Accounts))
	if err := errors.Join(f.edit(l.Pair.A, 0), f.awaitSafe(ctx, l)); err != nil {
		return nil, fmt.Errorf("installing a script: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	every := func(pace time.Duration, stream uint64, step func(*rand.Rand)) {
		r := rand.New(rand.NewPCG(traffic.Seed, stream))
		workers.Go(func() {
			for sleep.For(ctx, between(r, 0, 2*pace)) {
				step(r)
			}
		})
	}
	// Under a fault any of these may fail, which the check allows for.
	every(history.Calm, 10, func(*rand.Rand) { _ = f.awaitSafe(ctx, l) })
	for i, side := range history.Sides() {
		every(8*traffic.Pace, uint64(11+i), func(r *rand.Rand) { _ = f.edit(l.Server(side), r.IntN(len(filterScripts))) })
		every(traffic.Pace, uint64(13+i), func(r *rand.Rand) {
			m, to := l.NewMessage(), side
			_ = retry(ctx, func() error {
				err := f.deliver(l, to, m)
				to = to.Other()
				return err
			})
			if r.IntN(4) == 0 { // as if the reply had been lost
				_ = f.deliver(l, to, m)
			}
		})
	}
	return func() {
		cancel()
		workers.Wait()
	}, nil
}

func (f *Filters) edit(s *pair.Server, which int) error {
	c, err := client.DialSieve(s.Sieve, timeout, nil)
	if err != nil {
		return err
	}
	defer c.Close()
	name := fmt.Sprint("script", which)
	if err = c.Login("", f.account, pair.Password); err == nil {
		_, err = c.Do("PUTSCRIPT", name, fmt.Sprintf("# %v\r\n%s", time.Now(), filterScripts[which]))
	}
	if err == nil {
		_, err = c.Do("SETACTIVE", name)
	}
	return err
}

func (f *Filters) deliver(l *Lab, side history.Side, m Message) error {
	a := attempt{Span: history.Span{Start: l.Now()}, side: side}
	conn, err := client.DialLMTP(l.Server(side).LMTP, timeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	err = conn.Deliver(mail.Sender, f.account, m.Bytes)
	a.End, a.acked = l.Now(), err == nil
	f.mu.Lock()
	defer f.mu.Unlock()
	f.attempts[m.Name] = append(f.attempts[m.Name], a)
	return err
}

func (f *Filters) awaitSafe(ctx context.Context, l *Lab) error {
	ctx, cancel := context.WithTimeout(ctx, history.ConvergeLimit)
	defer cancel()
	start := l.Now()
	err := watch.AwaitSafe(ctx, l.Admin)
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.safe = append(f.safe, history.Span{Start: start, End: l.Now()})
	}
	return err
}

// finish waits until the relay has all, and reads the account on both sides.
func (f *Filters) finish(ctx context.Context, l *Lab) error {
	ctx, cancel := context.WithTimeout(ctx, history.ConvergeLimit)
	defer cancel()
	err := f.awaitSafe(ctx, l)
	for _, side := range history.Sides() {
		err = errors.Join(err, retry(ctx, func() (err error) {
			if f.found[side], err = f.survey(l.Server(side)); err != nil {
				return err
			}
			sent := f.sent()
			for _, e := range f.found[side][filed].Entries {
				if len(sent[e.Message]) == 0 {
					return fmt.Errorf("message %s was filed, and never forwarded", e.Message)
				}
			}
			return nil
		}))
	}
	return err
}

func (f *Filters) survey(s *pair.Server) (history.Survey, error) {
	c, err := client.DialIMAP(s.IMAP, timeout)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	survey := history.Survey{}
	err = c.Login(f.account, pair.Password)
	for _, folder := range []string{Inbox, filed, "Also", "Junk"} {
		survey[folder] = new(history.View)
		if _, absent := c.Do("EXAMINE %s", folder); absent != nil && folder == "Also" {
			continue // that script never ran
		}
		fetched, fetchErr := c.Do("UID FETCH 1:* (BODY.PEEK[HEADER])")
		for _, m := range fetched.Messages() {
			survey[folder].Entries = append(survey[folder].Entries, history.Entry{UID: m.UID, Message: nameOf(m.Body)})
		}
		err = errors.Join(err, fetchErr)
	}
	return survey, err
}

// sent returns when the relay took each message.
func (f *Filters) sent() map[string][]history.Time {
	all := map[string][]history.Time{}
	for _, m := range f.relay.Mail() {
		name := nameOf([]byte(m.Text))
		all[name] = append(all[name], history.Time(m.At.UnixNano()))
	}
	return all
}

// check holds what finish has found to docs/sieve.md, given the faults in a record.
func (f *Filters) check(record string) error {
	events, problems := history.Load(record)
	complain := func(format string, args ...any) {
		problems = errors.Join(problems, fmt.Errorf("filtered mail: "+format, args...))
	}
	if difference := f.found[history.A].Differs(f.found[history.B]); difference != "" {
		complain("a and b differ: %s", difference)
	}
	places := map[string][]string{}
	for folder, view := range f.found[history.A] {
		for _, e := range view.Entries {
			if slices.Contains(places[e.Message], folder) {
				complain("message %s is twice in %s", e.Message, folder)
			}
			places[e.Message] = append(places[e.Message], folder)
		}
	}
	faults := slices.DeleteFunc(slices.Clone(events), func(e history.Event) bool { return e.Op != history.Inject })
	var acked, lost, unfiltered, resent int
	sent := f.sent()
	for name, attempts := range f.attempts {
		if times := sent[name]; len(times) > 1 {
			if resent++; !f.mayResend(attempts, times, faults) {
				complain("message %s went to the relay at %v, after %v", name, times, attempts)
			}
		}
		if !slices.ContainsFunc(attempts, func(a attempt) bool { return a.acked }) {
			continue
		}
		switch acked++; {
		case slices.Contains(places[name], Inbox):
			if unfiltered++; !f.mayMissScript(attempts, faults) {
				complain("message %s is in INBOX, after %v", name, attempts)
			}
		case !slices.Contains(places[name], filed):
			if lost++; !f.mayLose(attempts, faults) {
				complain("message %s is in %q and not in %s, after %v", name, places[name], filed, attempts)
			}
		}
	}
	f.Summary = fmt.Sprintf("filtered mail: %d acknowledged, %d only on a disk that was lost, %d taken by an empty disk and left in INBOX, %d forwarded again",
		acked, lost, unfiltered, resent)
	return problems
}

// safeBetween reports whether all that came before one time was on both disks at another.
func (f *Filters) safeBetween(from, to history.Time) bool {
	return slices.ContainsFunc(f.safe, func(s history.Span) bool { return from < s.Start && s.End < to })
}

// during reports whether a fault, or the recovery from it, overlaps a span.
func (f *Filters) during(fault history.Event, s history.Span) bool {
	return fault.Start < s.End && !f.safeBetween(fault.End, s.Start)
}

func (f *Filters) mayLose(attempts []attempt, faults []history.Event) bool {
	return !slices.ContainsFunc(attempts, func(a attempt) bool {
		return a.acked && !slices.ContainsFunc(faults, func(fault history.Event) bool {
			return fault.Fault == history.LoseDisk && fault.Side == a.side && a.Start < fault.End && !f.safeBetween(a.End, fault.Start)
		})
	})
}

func (f *Filters) mayMissScript(attempts []attempt, faults []history.Event) bool {
	return slices.ContainsFunc(attempts, func(a attempt) bool {
		return slices.ContainsFunc(faults, func(fault history.Event) bool {
			return (fault.Fault == history.LoseDisk || fault.Fault == history.BadMetadata) && fault.Side == a.side && f.during(fault, a.Span)
		})
	})
}

// mayResend allows for both sides' taking a message during a fault, and for a sender that crashed or lost its record of sending.
func (f *Filters) mayResend(attempts []attempt, times []history.Time, faults []history.Event) bool {
	both := slices.ContainsFunc(attempts, func(a attempt) bool { return a.side != attempts[0].side })
	return slices.ContainsFunc(faults, func(fault history.Event) bool {
		forgets := slices.Contains([]history.Fault{history.Kill, history.LoseDisk, history.BadMetadata, history.BadDisk}, fault.Fault)
		return both && f.during(fault, history.Span{Start: attempts[0].Start, End: attempts[len(attempts)-1].End}) ||
			forgets && f.during(fault, history.Span{Start: times[0], End: times[len(times)-1]})
	})
}
