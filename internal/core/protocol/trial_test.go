package protocol

import (
	"errors"
	"testing"
	"time"
)

// A busyLine gives the samples of a side that has a backlog to send, and loses a fifth of its packets while it does.
type busyLine struct {
	side   *server
	lost   int // of 35 small packets, once it has fallen quiet
	drain  int // samples that TCP takes to send what it has
	quiet  int // samples of this hush
	hushed time.Duration
}

func (l *busyLine) sample(time.Duration) Sample {
	l.quiet++
	if l.side.Hushed() {
		l.hushed += sampleLength
	} else {
		l.quiet = 0
	}
	if l.quiet > l.drain {
		return Sample{Sent: 35, Lost: l.lost, Moved: true}
	}
	return Sample{Sent: 35, Lost: 7, Moved: true, Overflowed: true, Loaded: true}
}

// Bug V21.
func TestLossesThatStopInAHushEndNoLink(t *testing.T) {
	for drain := range drainSamples {
		pair := calmAndAble(t, 0, 1)
		line := busyLine{side: pair[0], drain: drain, lost: 1}
		const length = 5 * time.Minute
		at, ended := sampled(t, pair, length, line.sample, 0, 1)
		if ended != nil || line.hushed > length/10 {
			t.Errorf("draining for %d samples: after %v, of which %v were hushed, the link ended with %v", drain, at, line.hushed, ended)
		}
	}
}

func TestLossesThatOutlastAHushEndTheLink(t *testing.T) {
	for drain, limit := range map[int]time.Duration{1: 1500 * time.Millisecond, 1000: 2750 * time.Millisecond} {
		pair := calmAndAble(t, 0, 1)
		line := busyLine{side: pair[0], drain: drain, lost: 7}
		at, ended := sampled(t, pair, limit, line.sample, 0, 1)
		if !errors.Is(ended, ErrBadNetwork) || pair[0].Hushed() {
			t.Errorf("draining for %d samples: after %v the link ended with %v; hushed: %v", drain, at, ended, pair[0].Hushed())
		}
	}
}

func TestAFullLineExcusesNoLossesOnceItsBacklogIsOver(t *testing.T) {
	pair := calmAndAble(t, 0, 1)
	line := busyLine{side: pair[0], drain: 1}
	_, early := sampled(t, pair, 20*time.Second, line.sample, 0, 1)
	_, calm := sampled(t, pair, calmTime, sound, 0, 1)
	line.lost = 7
	at, ended := sampled(t, pair, 1500*time.Millisecond, line.sample, 0, 1)
	if early != nil || calm != nil || !errors.Is(ended, ErrBadNetwork) {
		t.Errorf("the link ended with %v, %v, and after %v of losses %v", early, calm, at, ended)
	}
}

// Bug V21.
func TestABacklogDoesNotKeepARepairedNetworkBad(t *testing.T) {
	pair := copyingPair(t)
	line := busyLine{side: pair[0], drain: 1, lost: 7}
	at, ended := sampled(t, pair, time.Minute, line.sample, 0, 1)
	if ended != nil || line.hushed > time.Minute/10 {
		t.Fatalf("after %v, of which %v were hushed, the link ended with %v", at, line.hushed, ended)
	}
	line.lost = 0
	at, ended = sampled(t, pair, 2*retrialTime, line.sample, 0, 1)
	if !errors.Is(ended, ErrRecovered) {
		t.Errorf("%v after the repair, the link ended with %v", at, ended)
	}
}
