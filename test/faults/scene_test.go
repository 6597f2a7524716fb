// Package faults_test holds real server processes to the promises of test/README.md.
//
// Each test tells a story and asserts what its client sees. Besides, everything that
// any client did is recorded, and at the end checked against every promise.
package faults_test

import (
	"context"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

const (
	a, b              = history.A, history.B
	inbox, work, kept = chaos.Inbox, chaos.Work, chaos.Kept

	accounts = 4
	pace     = 400 * time.Millisecond
)

func TestMain(m *testing.M) {
	// These tests mostly wait for leases to run out, so more than one fits on a core.
	if err := flag.Set("test.parallel", "5"); err != nil {
		panic(err)
	}
	m.Run()
}

// scene is a linked pair. Its stories are about one account; load goes to the others.
type scene struct {
	*chaos.Lab
	t       *testing.T
	account string
	load    *chaos.Load
	caches  []*chaos.Cache
}

func newScene(t *testing.T) *scene { return newSceneWith(t, func(*pair.Pair) error { return nil }) }

// newSceneWith adjusts the pair before it starts.
func newSceneWith(t *testing.T, adjust func(*pair.Pair) error) *scene {
	return newSceneOf(t, pair.Options{}, adjust)
}

func newSceneOf(t *testing.T, opts pair.Options, adjust func(*pair.Pair) error) *scene {
	t.Parallel()
	dir, err := os.MkdirTemp("", "twinbox-faults")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record and the logs are in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	s := &scene{t: t}
	opts.Dir, opts.Users = dir, accounts
	p := pairtest.New(t, opts)
	s.must(adjust(p))
	s.must(p.Start(t.Context()))
	s.Lab, err = chaos.NewLab(p, accounts, 1)
	s.must(err)
	s.must(s.Prepare(t.Context()))
	s.account = s.Accounts[accounts-1]
	return s
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// underLoad starts MTAs, users and caching clients on both sides, and gives them a head start.
func (s *scene) underLoad() *scene {
	s.load = s.StartLoad(s.t.Context(), s.Accounts[:accounts-1], chaos.Traffic{Seed: 1, Pace: pace})
	s.t.Cleanup(func() { s.load.Stop() })
	time.Sleep(2 * pace)
	return s
}

// finish waits for the sides to converge, and checks the record against every promise.
func (s *scene) finish() *history.Report {
	s.t.Helper()
	if s.load != nil {
		s.caches = append(s.caches, s.load.Stop()...)
	}
	return s.judge(s.Finish(s.t.Context(), s.caches...))
}

func (s *scene) judge(runErr error) *history.Report {
	s.t.Helper()
	report, err := s.Check(history.Options{})
	if err = errors.Join(runErr, err); err != nil || len(report.Broken()) > 0 {
		s.t.Fatalf("%v\n%v", err, report)
	}
	return report
}

// relink repairs faults, and waits until the sides are linked again, and both have all bodies.
func (s *scene) relink(repairs ...chaos.Repair) {
	s.t.Helper()
	for _, repair := range repairs {
		s.must(repair())
	}
	s.must(s.AwaitLink(s.t.Context()))
	s.must(s.AwaitSafe(s.t.Context()))
}

// eventually retries for as long as convergence may take.
func (s *scene) eventually(try func() error) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), history.ConvergeLimit)
	defer cancel()
	for err := try(); err != nil; err = try() {
		if ctx.Err() != nil {
			s.t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *scene) deliver(side history.Side) chaos.Message {
	s.t.Helper()
	m := s.NewMessage()
	s.must(s.Deliver(side, s.account, inbox, m))
	return m
}

func (s *scene) look(side history.Side, folder string) *history.View {
	s.t.Helper()
	view, err := s.Look(side, s.account, folder)
	s.must(err)
	return view
}

func (s *scene) entry(side history.Side, folder string, m chaos.Message) history.Entry {
	s.t.Helper()
	entry := chaos.EntryOf(s.look(side, folder), m)
	if entry.UID == 0 {
		s.t.Fatalf("%s on %s lacks message %s", folder, side, m.Name)
	}
	return entry
}

// open logs in and selects the inbox, for the rest of the test.
func (s *scene) open(side history.Side) (*chaos.Session, *history.View) {
	s.t.Helper()
	session, err := s.Login(side, s.account)
	s.must(err)
	s.t.Cleanup(session.Close)
	view, err := session.Look(inbox)
	s.must(err)
	return session, view
}

// with finds a message in the inbox, and does something to it.
func (s *scene) with(side history.Side, m chaos.Message, do func(*chaos.Session, history.Entry) error) {
	s.t.Helper()
	session, view := s.open(side)
	defer session.Close()
	s.must(do(session, chaos.EntryOf(view, m)))
}

func (s *scene) remove(side history.Side, m chaos.Message) {
	s.t.Helper()
	s.with(side, m, (*chaos.Session).Remove)
}

func (s *scene) move(side history.Side, m chaos.Message, to string) {
	s.t.Helper()
	s.with(side, m, func(session *chaos.Session, e history.Entry) error { return session.Move(e, to) })
}

func (s *scene) copy(side history.Side, m chaos.Message, to string) {
	s.t.Helper()
	s.with(side, m, func(session *chaos.Session, e history.Entry) error { return session.Copy(e, to) })
}

func (s *scene) flag(side history.Side, m chaos.Message, flag string, set bool) {
	s.t.Helper()
	s.with(side, m, func(session *chaos.Session, e history.Entry) error { return session.Store(e, flag, set) })
}

// holds asserts that a side's folder has exactly these messages, in any order.
func (s *scene) holds(side history.Side, folder string, messages ...chaos.Message) {
	s.t.Helper()
	var got, want []string
	for _, entry := range s.look(side, folder).Entries {
		got = append(got, entry.Message)
	}
	for _, m := range messages {
		want = append(want, m.Name)
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		s.t.Errorf("%s on %s holds the messages %v, want %v", folder, side, got, want)
	}
}

func (s *scene) bothHold(folder string, messages ...chaos.Message) {
	s.t.Helper()
	s.holds(a, folder, messages...)
	s.holds(b, folder, messages...)
}
