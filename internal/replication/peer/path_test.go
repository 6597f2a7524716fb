package peer

import (
	"testing"
	"time"
)

func TestWhatASampleSays(t *testing.T) {
	const ms, length = time.Millisecond, 250 * time.Millisecond
	for name, c := range map[string]struct {
		was, is kernelState
		want    Sample
	}{
		"random loss":           {is: kernelState{sent: 50, resent: 10, bytes: 5000, acked: 4000, roundTrip: 25 * ms}, want: Sample{Sent: 50, Lost: 10, Moved: true}},
		"a short queue":         {is: kernelState{sent: 50, resent: 10, bytes: 70_000, acked: 60_000, roundTrip: 25 * ms}, want: Sample{Moved: true, Overflowed: true, Loaded: true, Crowded: true}},
		"a long one":            {is: kernelState{sent: 50, bytes: 70_000, acked: 60_000, roundTrip: 60 * ms}, want: Sample{Moved: true, Queued: true, Loaded: true, Crowded: true}},
		"late acknowledgements": {is: kernelState{sent: 2, acked: 100, roundTrip: 60 * ms}, want: Sample{Sent: 2, Moved: true}},
		"one timeout":           {is: kernelState{sent: 2, resent: 1, unacked: 1, timeouts: 1}, want: Sample{Sent: 2, Lost: 1}},
		"another":               {was: kernelState{timeouts: 1}, is: kernelState{sent: 1, resent: 1, unacked: 1, timeouts: 2}, want: Sample{Stalled: length}},
		"a count that wraps":    {was: kernelState{sent: 1<<32 - 1}, is: kernelState{sent: 2}, want: Sample{Sent: 3}},
	} {
		var p sampler
		var states [streamCount]kernelState
		p.states[urgentStream], states[urgentStream] = c.was, c.is
		for i := range states {
			states[i].shortest = 20 * ms
		}
		c.want.Length = length
		if got := p.take(length, states); got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAPathIsNotLoadedByFarLessThanItHasLatelyCarried(t *testing.T) {
	var p sampler
	var states [streamCount]kernelState
	loadedBy := func(bytes uint64) bool {
		s := &states[urgentStream]
		s.sent, s.bytes, s.acked = s.sent+uint32(bytes/ethernetFrame), s.bytes+bytes, s.acked+bytes
		return p.take(p.at+250*time.Millisecond, states).Loaded
	}
	if !loadedBy(200_000) || loadedBy(30_000) {
		t.Error("only the first sample should be loaded")
	}
	for range 40 {
		loadedBy(30_000)
	}
	if !loadedBy(30_000) {
		t.Error("after 10 s the path may have narrowed")
	}
}

// Bug V21.
func TestOnlyAGoodPartOfANarrowPathIsACrowd(t *testing.T) {
	const ms, length = time.Millisecond, 250 * time.Millisecond
	for name, c := range map[string]struct {
		rate      uint64
		roundTrip time.Duration
		want      bool
	}{
		"1 Mbit/s":                         {100_000, 30 * ms, true},
		"a wide path on a busy machine":    {2_000_000, 30 * ms, false},
		"a wide one that was always lossy": {100_000, 21 * ms, false},
	} {
		var p sampler
		var states [streamCount]kernelState
		states[urgentStream] = kernelState{segment: 1500, sent: 10, resent: 2, bytes: 15_000, acked: 12_000, rate: c.rate, roundTrip: c.roundTrip}
		for i := range states {
			states[i].shortest = 20 * ms
		}
		var got [4]bool
		for i := range got {
			got[i] = p.take(p.at+length, states).Crowded
		}
		if got != [4]bool{c.want, c.want, c.want, false} {
			t.Errorf("%s: a sample with a load, and three without, are crowded: %v", name, got)
		}
	}
}

// Bug V21.
func TestThePeersLossesCountAsAnOverflowOnlyWhileTheyLast(t *testing.T) {
	var p sampler
	var states [streamCount]kernelState
	overflowsAfter := func(d time.Duration, early uint32) bool {
		for end := p.at + d; p.at < end; {
			states[urgentStream].received += 10_000
			states[urgentStream].early += early
			p.take(p.at+250*time.Millisecond, states)
		}
		return p.peerOverflows(p.at)
	}
	got := [...]bool{overflowsAfter(time.Minute, 0), overflowsAfter(2*time.Second, 1), overflowsAfter(2*time.Second, 1), overflowsAfter(2*time.Second, 0)}
	if got != [...]bool{false, false, true, false} {
		t.Errorf("before the losses, after 2 and 4 s of them, and afterwards: %v", got)
	}
}
