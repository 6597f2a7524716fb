package protocol

import (
	"errors"
	"testing"
	"time"
)

const sampleLength = 250 * time.Millisecond

// sampled is run, in which side 0 is given samples. It stops when that side ends its link, and returns why and when.
func sampled(t *testing.T, pair [2]*server, d time.Duration, sample func(at time.Duration) Sample, heard ...int) (at time.Duration, ended error) {
	t.Helper()
	for ; at < d && ended == nil; at += sampleLength {
		ended = run(t, pair, sampleLength-tick, heard...)[0]
		pair[0].disk.Network = sample(at + sampleLength)
		pair[0].disk.Network.Length = sampleLength
		ended = errors.Join(ended, run(t, pair, tick, heard...)[0])
		pair[0].disk.Network = Sample{}
	}
	return at, ended
}

func oneStalls(at time.Duration) Sample { return Sample{Sent: 50, Stalled: at, Moved: true} }

// Bug R15.
func TestAStuckConnectionCostsNoMoreThanACut(t *testing.T) {
	pair := calm(t)
	at, ended := sampled(t, pair, timing.Lease, oneStalls, 0, 1)
	if !errors.Is(ended, ErrStuck) {
		t.Fatalf("the link ended with %v", ended)
	}
	run(t, pair, timing.Interval())
	if pair[0].isAlone() || pair[1].isAlone() {
		t.Error("a side is alone before it could have dialled again")
	}
	run(t, pair, timing.Lease-at)
	if !pair[0].isAlone() || !pair[1].isAlone() {
		t.Errorf("alone: %v and %v", pair[0].isAlone(), pair[1].isAlone())
	}
}

// run fails if that side is alone beside a lease.
func TestAnAbandonedLinksLeaseStandsUntilThePeerAnswers(t *testing.T) {
	pair := calm(t)
	_, _ = sampled(t, pair, stuckTime-sampleLength, oneStalls, 0, 1)
	_, ended := sampled(t, pair, sampleLength, func(time.Duration) Sample { return oneStalls(stuckTime) })
	run(t, pair, timing.Lease)
	if !errors.Is(ended, ErrStuck) || !pair[0].isAlone() {
		t.Errorf("the link ended with %v; alone: %v", ended, pair[0].isAlone())
	}
}

// Bug L60. These are samples of real TCP, on a path that dropped one direction for 370 ms in every 540.
func TestAOneWayFlapIsNotTakenForOneStuckConnection(t *testing.T) {
	const ms = time.Millisecond
	samples := []Sample{
		{Sent: 20, Moved: true},
		{Sent: 39, Lost: 14, Moved: true},
		{Sent: 23, Lost: 4, Moved: true},
		{Sent: 9, Lost: 4, Stalled: 1001 * ms},
		{Sent: 1, Stalled: 1253 * ms, Moved: true},
		{Sent: 4, Lost: 2, Stalled: 1503 * ms},
		{Sent: 1, Lost: 1, Stalled: 1754 * ms, Moved: true},
		{Sent: 13, Stalled: 2005 * ms},
	}
	sample := func(at time.Duration) Sample { return samples[at/sampleLength-1] }
	at, ended := sampled(t, calmAndAble(t, 0, 1), time.Duration(len(samples))*sampleLength, sample, 0, 1)
	if !errors.Is(ended, ErrBadNetwork) {
		t.Errorf("after %v, the link ended with %v", at, ended)
	}
}

// Bug L60. One bad path loses its packets at once, and gets another full link. A flap keeps losing them.
func TestALinkThatIsStuckAmongRelapsesIsNotMadeAgain(t *testing.T) {
	for relapses, wantCopyOnly := range map[time.Duration]bool{3: false, 4: true} {
		sample := func(at time.Duration) Sample {
			s := oneStalls(at)
			if at <= relapses*sampleLength {
				s.Lost = 6
			}
			return s
		}
		pair := calmAndAble(t, 0, 1)
		_, ended := sampled(t, pair, timing.Lease, sample, 0, 1)
		redial(pair, 0, 1)
		copyOnly := pair[0].CopyOnly() != 0
		if !errors.Is(ended, ErrStuck) || copyOnly != wantCopyOnly {
			t.Errorf("after %d relapses the link ended with %v; the next is copy-only: %v", relapses, ended, copyOnly)
		}
	}
}

func TestWhatEndsNoLink(t *testing.T) {
	for name, sample := range map[string]func(at time.Duration) Sample{
		"a full path": func(at time.Duration) Sample {
			return Sample{Sent: 20, Lost: 8, Stalled: at, Moved: true, Queued: true}
		},
		"a full path with a short queue": func(at time.Duration) Sample {
			return Sample{Sent: 35, Lost: 1, Stalled: at, Moved: true, Overflowed: true}
		},
		"a little loss": func(time.Duration) Sample { return Sample{Sent: 50, Lost: 2, Moved: true} },
		"a burst that overflows a queue": func(at time.Duration) Sample {
			if at%(2*time.Second) < 2*sampleLength {
				return Sample{Sent: 5000, Lost: 2000, Moved: true}
			}
			return Sample{Sent: 5000, Moved: true}
		},
		"a short break, from which one connection is slow to recover": func(at time.Duration) Sample {
			switch {
			case at <= 1500*time.Millisecond:
				return Sample{Sent: 10, Lost: 5, Stalled: at, Moved: at == sampleLength || at > time.Second}
			case at < timing.Lease:
				return oneStalls(at)
			}
			return Sample{Sent: 2, Moved: true}
		},
	} {
		if at, ended := sampled(t, calmAndAble(t, 0, 1), time.Minute, sample, 0, 1); ended != nil {
			t.Errorf("%s: after %v, %v", name, at, ended)
		}
	}
}
