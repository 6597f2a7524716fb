package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/sink"
	"twinbox.dev/twinbox/internal/support/client"
)

// The filtered account's scripts, which clients keep swapping on both sides. Each files all mail in one folder, and forwards it.
const filed, alsoFiled = "Filed", "Also"

var filterScripts = []string{
	`require ["fileinto", "mailbox"]; fileinto :create "Filed"; redirect "elsewhere@example.net";`,
	`require ["fileinto", "mailbox", "duplicate"]; if duplicate { stop; }
	 fileinto :create "Also"; fileinto :create "Filed"; fileinto "Junk"; redirect "elsewhere@example.net";`,
}

// Filters adds filtered deliveries to a run. No user touches them, so each must be in its folder once, and have gone to the relay once.
type Filters struct {
	extra
	relay *sink.Sink
}

// NewFilters starts the relay. The pair needs Config.
func NewFilters() (*Filters, error) {
	relay, err := sink.Start()
	return &Filters{extra: newExtra(), relay: relay}, err
}

// Users implements Extra.
func (*Filters) Users() int { return 1 }

// Config returns the servers' configuration.
func (f *Filters) Config() string { return fmt.Sprintf("[sieve]\nrelay = %q\n", f.relay.Addr()) }

// Close stops the relay.
func (f *Filters) Close() error { return f.relay.Close() }

// start returns once the account has a script on both disks.
func (f *Filters) start(ctx context.Context, l *Lab, first int, traffic Traffic) (stop func(), err error) {
	f.account = pair.User(first)
	if err := errors.Join(f.edit(l.Pair.A, 0), f.awaitSafe(ctx, l)); err != nil {
		return nil, fmt.Errorf("installing a script: %w", err)
	}
	every, stop := f.work(ctx, l, traffic)
	for i, side := range history.Sides() {
		every(8*traffic.Pace, uint64(11+i), func(r *rand.Rand) { _ = f.edit(l.Server(side), r.IntN(len(filterScripts))) })
	}
	return stop, nil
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

// finish waits until the relay has all, and reads the account on both sides.
func (f *Filters) finish(ctx context.Context, l *Lab) error {
	ctx, cancel := context.WithTimeout(ctx, history.ConvergeLimit)
	defer cancel()
	err := f.awaitSafe(ctx, l)
	for _, side := range history.Sides() {
		err = errors.Join(err, retry(ctx, func() (err error) {
			if f.found[side], err = surveyAs(l.Server(side), f.account, Inbox, filed, alsoFiled, "Junk"); err != nil {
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

// sent returns when the relay took each message.
func (f *Filters) sent() map[string][]history.Time {
	all := map[string][]history.Time{}
	for _, m := range f.relay.Mail() {
		name := nameOf([]byte(m.Text))
		all[name] = append(all[name], history.Time(m.At.UnixNano()))
	}
	return all
}

// check holds what finish has found to docs/sieve.md.
func (f *Filters) check(faults []history.Event) (problems error) {
	if len(f.found) == 0 {
		return nil
	}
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
	f.summary = fmt.Sprintf("filtered mail: %d acknowledged, %d only on a disk that was lost, %d taken by an empty disk and left in INBOX, %d forwarded again",
		acked, lost, unfiltered, resent)
	return problems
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
