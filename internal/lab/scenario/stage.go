package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const a, b = history.A, history.B

// A stage is one run's pair and clients. Its steps return no errors: the first
// that fails ends ctx, so that the rest of the scenario falls through.
type stage struct {
	*chaos.Clients
	Options
	ctx  context.Context
	fail context.CancelCauseFunc

	// Faults come from the lab if it has started the servers, and otherwise from an operator.
	lab      *chaos.Lab
	operator *chaos.Operator

	admin  map[history.Side]string
	links  *linkLog
	large  *largeAccount
	caches []*chaos.Cache // caching clients, which finish checks

	began    time.Time
	progress io.Writer
	watching sync.WaitGroup
}

func newStage(ctx context.Context, o Options, needs needs, console console) (*stage, error) {
	s := &stage{Options: o, began: time.Now(), progress: console.progress, links: &linkLog{}}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	s.large = &largeAccount{stage: s, name: pair.User(o.Running.FirstAccount + needs.accounts)}
	var err error
	if o.Running.IMAP == nil {
		err = s.startPair(needs)
	} else {
		err = s.joinPair(needs, console)
	}
	if err != nil {
		return nil, err
	}
	for _, side := range history.Sides() {
		s.watching.Go(func() { s.links.follow(s.ctx, side, s.admin[side], s.Now) })
	}
	return s, nil
}

func (s *stage) startPair(needs needs) (err error) {
	program := s.Server
	if program == "" {
		if program, err = pair.FindProgram(s.ctx, s.Dir); err != nil {
			return err
		}
	}
	p, err := pair.New(pair.Options{Dir: s.Dir, Program: program, Users: needs.accounts + 1, Line: needs.line})
	if err != nil {
		return err
	}
	if needs.volumes {
		err = chaos.MountVolumes(p, "")
	}
	if err == nil {
		err = p.Start(s.ctx)
	}
	if err == nil {
		s.lab, err = chaos.NewLab(p, needs.accounts, s.Seed)
	}
	if err != nil {
		p.Close()
		return err
	}
	s.Clients, s.admin = s.lab.Clients, map[history.Side]string{a: p.A.Admin, b: p.B.Admin}
	return nil
}

func (s *stage) joinPair(needs needs, console console) (err error) {
	if needs.line != nil {
		return errors.New("this scenario starts its own servers: leave out --imap, --lmtp and --admin")
	}
	at := s.Running
	target := chaos.Target{Password: pair.Password, Admin: at.Admin[0], Sides: map[history.Side]chaos.Endpoint{}}
	s.admin = map[history.Side]string{}
	for i, side := range history.Sides() {
		target.Sides[side], s.admin[side] = chaos.Endpoint{IMAP: at.IMAP[i], LMTP: at.LMTP[i]}, at.Admin[i]
	}
	for i := range needs.accounts {
		target.Accounts = append(target.Accounts, pair.User(at.FirstAccount+i))
	}
	if s.Clients, err = chaos.NewClients(target, filepath.Join(s.Dir, chaos.RecordName), s.Seed); err == nil {
		s.operator = chaos.NewOperator(s.Clients, console.in, console.out)
	}
	return err
}

// finish reads everything on both sides, with the link cut.
func (s *stage) finish() {
	if s.awaitSafe(); s.ctx.Err() != nil {
		return
	}
	s.Part = func() chaos.Repair {
		heal := s.cut()
		s.try(s.large.compare())
		return func() error {
			heal()
			return nil
		}
	}
	s.try(s.Finish(s.ctx, s.caches...))
}

func (s *stage) check(opts history.Options) (*history.Report, error) {
	if s.lab != nil {
		return s.lab.Check(opts)
	}
	return s.Check(opts)
}

// close leaves the record and the logs, but not the mail.
func (s *stage) close() {
	s.fail(nil)
	s.watching.Wait()
	if s.lab != nil {
		s.lab.Pair.Close()
		for _, server := range s.lab.Pair.Servers() {
			os.RemoveAll(server.Data)
		}
	}
}

func (s *stage) try(err error) {
	if err != nil {
		s.fail(err)
	}
}

func (s *stage) say(format string, args ...any) {
	if s.ctx.Err() == nil {
		fmt.Fprintf(s.progress, "%6.1fs  %s\n", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

func (s *stage) sleep(d time.Duration) { sleep.For(s.ctx, d) }

// since is the span from a time until now.
func (s *stage) since(start history.Time) history.Span {
	return history.Span{Start: start, End: s.Now()}
}

// await gives a wait the run's patience.
func (s *stage) await(what string, wait func(context.Context) error) {
	s.say("waiting for %s", what)
	ctx, cancel := context.WithTimeout(s.ctx, s.Patience)
	defer cancel()
	if err := wait(ctx); err != nil {
		s.try(fmt.Errorf("waiting for %s: %w", what, err))
	}
}

func (s *stage) awaitSafe() {
	s.await("all mail to be on both disks", s.AwaitBacklog)
}

// awaitClear waits until status shows both witnesses as clear, if it shows them at all. No traffic may be running.
func (s *stage) awaitClear() {
	s.await("the witnesses to be clear", func(ctx context.Context) error {
		return watch.Await(ctx, s.admin[a], func(side watch.Side) bool {
			return side.Linked && (side.WitnessClear == nil || *side.WitnessClear)
		})
	})
}

// awaitLinked returns since when both sides have reported a link, if that is after a time, or else that time.
// It gives up at a deadline, for a scenario that goes on without a link and counts that as a miss.
func (s *stage) awaitLinked(after history.Time, limit time.Duration) (_ history.Time, linked bool) {
	for end := time.Now().Add(limit); time.Now().Before(end) && sleep.For(s.ctx, watch.Every); {
		if since, up := s.links.upSince(after); up {
			return since, true
		}
	}
	return s.Now(), false
}

// relink is awaitLinked for a scenario that can't go on without.
func (s *stage) relink(after history.Time) history.Time {
	since, linked := s.awaitLinked(after, history.ConvergeLimit)
	if !linked {
		s.try(errors.New("the sides have not both reported a link within a minute"))
	}
	return since
}
