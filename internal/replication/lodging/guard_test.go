package lodging

import (
	"testing"
	"time"
)

func TestAStandInThatStaysAwayDefersBouncesForADayAndErasuresForGood(t *testing.T) {
	var away findings
	away.in[notHeard], away.in[peerUnread], away.in[unsettled] = true, true, true
	for _, c := range []struct {
		act     Act
		since   time.Duration
		allowed bool
	}{
		{Bounce, 23 * time.Hour, false}, {Bounce, 25 * time.Hour, true},
		{Repeat, 9 * time.Minute, false}, {Repeat, 11 * time.Minute, true},
		{Destroy, 1000 * 24 * time.Hour, false}, {Vouch, 1000 * 24 * time.Hour, false}, {GiveUpAlone, 1000 * 24 * time.Hour, false},
		{CatchUp, 0, true}, {Wipe, 0, true},
	} {
		if err := away.refusal(c.act, c.since); (err == nil) != c.allowed {
			t.Errorf("act %d, %v after the loss: %v", c.act, c.since, err)
		}
	}
}
