package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// maxAccountsAtOnce bounds the connections that preparing and settling open.
const maxAccountsAtOnce = 32

func (c *Clients) eachAccount(do func(account string) error) error {
	var group errgroup.Group
	group.SetLimit(maxAccountsAtOnce)
	for _, account := range c.Accounts {
		group.Go(func() error { return do(account) })
	}
	return group.Wait()
}

// Prepare gives each account its folders, and waits until the sides are linked.
func (c *Clients) Prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, history.ConvergeLimit)
	defer cancel()
	err := c.eachAccount(func(account string) error {
		var inbox *history.View
		if err := retry(ctx, func() (err error) {
			inbox, err = c.Look(history.A, account, Inbox)
			return err
		}); err != nil {
			return err
		}
		if inbox.Next > 1 {
			return fmt.Errorf("%s has had mail before: a run needs accounts that were never used", account)
		}
		return c.Visit(history.A, account, func(s *Session) error {
			return errors.Join(s.Create(Work), s.Create(Kept), s.Create(probe))
		})
	})
	if err != nil {
		return err
	}
	return errors.Join(c.AwaitLink(ctx), c.AwaitSafe(ctx))
}

// AwaitLink waits until the record proves that every account's sides are linked. No fault may be in force.
func (c *Clients) AwaitLink(ctx context.Context) error {
	return c.settle(ctx, false, func(string) error { return nil })
}

// AwaitSafe waits until status says that all mail so far is on both disks. A link doesn't prove that: bodies follow their facts.
func (c *Clients) AwaitSafe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, history.ConvergeLimit)
	defer cancel()
	return c.AwaitBacklog(ctx)
}

// AwaitBacklog is AwaitSafe for a backlog that may take the link more than the promised minute.
func (c *Clients) AwaitBacklog(ctx context.Context) error {
	if c.Admin == "" {
		return nil
	}
	start := c.record.Now()
	err := watch.AwaitSafe(ctx, c.Admin)
	if err == nil {
		c.record.Add(history.Event{Op: history.Safe, Span: history.Span{Start: start, End: c.record.Now()}})
	}
	return err
}

// settle waits until each account is linked, and then until agreed has no complaint about it.
func (c *Clients) settle(ctx context.Context, final bool, agreed func(account string) error) error {
	start := c.record.Now()
	ctx, cancel := context.WithTimeout(ctx, history.ConvergeLimit)
	defer cancel()
	sleep.For(ctx, history.Calm)
	return c.eachAccount(func(account string) error {
		e := history.Event{Op: history.Settle, Account: account, Final: final, Outcome: history.OK}
		err := c.probeLink(ctx, account)
		if err == nil {
			err = retry(ctx, func() error { return agreed(account) })
		}
		if err != nil {
			e.Outcome = history.Unknown
		}
		e.Span = history.Span{Start: start, End: c.record.Now()}
		return c.add(e, err)
	})
}

// probeLink waits until both sides show a new message under one UID, which takes a verdict.
func (c *Clients) probeLink(ctx context.Context, account string) error {
	var m Message
	if err := retry(ctx, func() error {
		m = c.NewMessage()
		return c.Visit(history.A, account, func(s *Session) error { return s.Append(probe, m) })
	}); err != nil {
		return err
	}
	return retry(ctx, func() error {
		a, errA := c.Look(history.A, account, probe)
		b, errB := c.Look(history.B, account, probe)
		if err := errors.Join(errA, errB); err != nil {
			return err
		}
		if onA, onB := EntryOf(a, m).UID, EntryOf(b, m).UID; onA == 0 || onA != onB {
			return fmt.Errorf("a new message has UID %d on a and %d on b", onA, onB)
		}
		return nil
	})
}

// EntryOf finds a message in a view. The UID is zero if it isn't there.
func EntryOf(view *history.View, m Message) history.Entry {
	if at := slices.IndexFunc(view.Entries, func(e history.Entry) bool { return e.Message == m.Name }); at >= 0 {
		return view.Entries[at]
	}
	return history.Entry{}
}

// Finish ends a run, after all faults and changes. It waits for the sides to agree, lets
// each cache synchronise once more, and reads every folder and body on both sides.
// It cuts the link for that, as a side that lacks a body would read it from its peer.
// If they never agree it reads them all the same, so that the check can say what is wrong.
func (c *Clients) Finish(ctx context.Context, caches ...*Cache) error {
	errs := []error{c.settle(ctx, true, func(account string) error {
		a, errA := c.survey(history.A, account, false)
		b, errB := c.survey(history.B, account, false)
		if err := errors.Join(errA, errB); err != nil {
			return err
		}
		if difference := a.Differs(b); difference != "" {
			return errors.New(difference)
		}
		return nil
	})}
	errs = append(errs, c.eachAccount(func(account string) error {
		for _, cache := range caches {
			if cache.account != account {
				continue
			}
			defer cache.Close()
			// An Idler may only now find that its session is dead.
			if cache.Sync(cache.side) != nil {
				if err := cache.Sync(cache.side); err != nil {
					return err
				}
			}
			cache.confess()
		}
		return nil
	}))
	errs = append(errs, c.AwaitSafe(ctx))
	heal := func() error { return nil }
	if c.Part != nil {
		errs = append(errs, c.eachAccount(c.readDamaged))
		heal = c.Part()
	}
	errs = append(errs, c.eachAccount(func(account string) error {
		var both errgroup.Group // at once, as each may have a lease to wait out
		for _, side := range history.Sides() {
			both.Go(func() error {
				_, err := c.survey(side, account, true)
				return err
			})
		}
		return both.Wait()
	}))
	return errors.Join(append(errs, heal())...)
}

// readDamaged reads whatever lay on a disk when it was damaged. Only the peer can repair that, and need not until it is read.
func (c *Clients) readDamaged(account string) error {
	var errs []error
	for side, last := range c.damaged {
		survey, err := c.survey(side, account, false)
		errs = append(errs, err, c.Visit(side, account, func(s *Session) error {
			for folder := range survey {
				view, err := s.Look(folder)
				if err != nil {
					return err
				}
				for _, entry := range view.Entries {
					if token, _ := strconv.ParseUint(entry.Message, 10, 64); token <= last {
						err = errors.Join(err, s.Fetch(entry))
					}
				}
				if err != nil {
					return err
				}
			}
			return nil
		}))
	}
	return errors.Join(errs...)
}

// survey looks at every folder of an account. The final one reads the bodies too.
func (c *Clients) survey(side history.Side, account string, final bool) (history.Survey, error) {
	survey := history.Survey{}
	return survey, c.Visit(side, account, func(s *Session) error {
		s.final = final
		folders, err := s.List()
		errs := []error{err}
		for _, folder := range folders {
			view, err := s.Look(folder)
			survey[folder], errs = view, append(errs, err)
			if final && err == nil {
				for _, entry := range view.Entries {
					errs = append(errs, s.Fetch(entry))
				}
			}
		}
		return errors.Join(errs...)
	})
}
