package faults_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
)

// busy delivers up to 50 messages a second on each side of the inbox, with a client idling on each of readers.
func (s *scene) busy(readers ...history.Side) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var workers sync.WaitGroup
	every := func(interval time.Duration, do func() error) {
		workers.Go(func() {
			for tick := time.Tick(interval); ctx.Err() == nil; <-tick {
				_ = do() // the record has the error
			}
		})
	}
	for _, side := range history.Sides() {
		every(time.Second/50, func() error { return s.Deliver(side, s.account, inbox, s.NewMessage()) })
	}
	for _, side := range readers {
		idler := s.NewCache(history.Idler, s.account, inbox)
		s.caches = append(s.caches, idler)
		every(time.Second/20, func() error { return idler.Sync(side) })
	}
	return func() {
		cancel()
		workers.Wait()
	}
}

// The check of the record allows one renumbering for each break with readers on both sides, and no other.
func TestABusyFolder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cut      bool
		readers  []history.Side
		promoted bool
	}{
		"is never renumbered while linked":           {false, []history.Side{a, b}, false},
		"is not renumbered if only a was read":       {true, []history.Side{a}, false},
		"is not renumbered if only b was read":       {true, []history.Side{b}, false},
		"is renumbered once if both sides were read": {true, []history.Side{a, b}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			stop := s.busy(test.readers...)
			var repairs []chaos.Repair
			if test.cut {
				repairs = append(repairs, s.Cut())
			}
			for _, side := range test.readers {
				s.entry(side, inbox, s.deliver(side))
			}
			time.Sleep(time.Second)
			s.relink(repairs...)
			stop()
			if report := s.finish(); test.promoted && report.Renumbered == 0 {
				t.Error("the record shows no promotion, so it tested nothing")
			}
		})
	}
}

func TestAPlainOutageRenumbersNothing(t *testing.T) {
	t.Parallel()
	for _, victim := range history.Sides() {
		for name, outage := range map[string]func(*chaos.Lab, history.Side) chaos.Repair{"kill": (*chaos.Lab).Kill, "pause": (*chaos.Lab).Pause} {
			t.Run(name+" "+string(victim), func(t *testing.T) {
				s := newScene(t).underLoad()
				comeBack := outage(s.Lab, victim)
				m := s.deliver(victim.Other())
				s.entry(victim.Other(), inbox, m)
				s.must(comeBack())
				_, _ = s.Look(victim, s.account, inbox) // a stray reader, before the sides have met
				s.relink()
				s.bothHold(inbox, m)
				s.finish()
			})
		}
	}
}

func TestADeletionInFlightSurvivesPromotion(t *testing.T) {
	s := newScene(t)
	heal := s.Cut()
	doomed, other := s.deliver(a), s.deliver(b)
	s.entry(b, inbox, other)
	session, view := s.open(a)
	entry := chaos.EntryOf(view, doomed)
	s.must(session.Store(entry, `\Deleted`, true))
	s.relink(heal)

	if s.entry(a, inbox, doomed).UID == entry.UID {
		t.Fatal("the message was not promoted")
	}
	s.must(session.Expunge(entry))
	s.bothHold(inbox, other)
	s.finish()
}
