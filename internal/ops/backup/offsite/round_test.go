package offsite

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestAFollowerAndTheOneThatItOustsGiveNoTwoPointsOneTime(t *testing.T) {
	first := newErasedMail(t).follower
	must.Succeed(t, first.load(t.Context()))
	p := point{at: (&round{follower: first, heard: time.Now()}).nextTime()}
	must.Get(first.put(t.Context(), p.prefix(), encodePoint(header{}, nil)))(t)
	second := &follower{Options: first.Options}
	must.Succeed(t, second.load(t.Context()))
	for i := range time.Duration(4) {
		heard := p.at.Add(time.Second + i*time.Millisecond)
		ours, theirs := &round{follower: first, heard: heard}, &round{follower: second, heard: heard}
		if ours.nextTime().Equal(theirs.nextTime()) {
			t.Errorf("both would write a point at %v", ours.nextTime())
		}
	}
}
