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

// Bug V21. These are samples of real TCP on a full line of 1 Mbit/s. Small packets are still found lost after the load has gone.
func TestLossesJustAfterACrowdEndNoLink(t *testing.T) {
	loaded := Sample{Sent: 19, Lost: 8, Moved: true, Overflowed: true, Loaded: true, Crowded: true}
	samples := []Sample{
		loaded, loaded,
		{Sent: 11, Lost: 6, Moved: true, Overflowed: true, Crowded: true},
		{Sent: 11, Lost: 3, Moved: true, Crowded: true},
		loaded, loaded,
		{Sent: 19, Lost: 8, Moved: true, Overflowed: true, Crowded: true},
		{Sent: 36, Lost: 7, Moved: true, Crowded: true},
	}
	sample := func(at time.Duration) Sample { return samples[int(at/sampleLength-1)%len(samples)] }
	at, ended := sampled(t, calmAndAble(t, 0, 1), time.Minute, sample, 0, 1)
	if ended != nil {
		t.Errorf("after %v the link ended with %v", at, ended)
	}
}

// Bug V21.
func TestAConnectionThatStalledInACrowdGetsOneMoreTry(t *testing.T) {
	const crowd = 3 * time.Second
	sample := func(at time.Duration) Sample { return Sample{Sent: 20, Stalled: at, Moved: true, Crowded: at <= crowd} }
	at, ended := sampled(t, calmAndAble(t, 0, 1), 2*crowd+time.Second, sample, 0, 1)
	if at < 2*crowd || !errors.Is(ended, ErrStuck) {
		t.Errorf("after %v the link ended with %v", at, ended)
	}
}

func TestACrowdDoesNotClearABadNetwork(t *testing.T) {
	sample := func(time.Duration) Sample {
		return Sample{Sent: 35, Lost: 7, Moved: true, Overflowed: true, Crowded: true}
	}
	at, ended := sampled(t, copyingPair(t), time.Minute, sample, 0, 1)
	if ended != nil {
		t.Errorf("after %v the link ended with %v", at, ended)
	}
}
