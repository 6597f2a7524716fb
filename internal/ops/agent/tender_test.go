package agent

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
)

func TestATenderThatHangsVouchesForNothing(t *testing.T) {
	side, seed := healing.Copy{State: healing.Running, Peer: healing.Safe, Sound: true, Bytes: 7}, healing.Copy{State: healing.Seeded, Bytes: 7}
	for _, c := range []struct {
		seen healing.Copy
		age  time.Duration
		want healing.Copy
	}{
		{side, time.Second, side},
		{side, time.Minute, healing.Copy{State: healing.Stopped, Bytes: 7}},
		{side, time.Hour, healing.Copy{State: healing.Dead, Bytes: 7}},
		{seed, time.Hour, healing.Copy{State: healing.Seeding, Bytes: 7}},
	} {
		if got := (sight{c.seen, time.Now().Add(-c.age)}).now(15 * time.Minute); got != c.want {
			t.Errorf("%v after %v: got %+v", c.seen.State, c.age, got)
		}
	}
}
