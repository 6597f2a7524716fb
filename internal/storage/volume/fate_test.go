package volume

import (
	"testing"
	"time"
)

func TestTheFateOfAMissingVolume(t *testing.T) {
	due := Absence{For: Grace, Grace: Grace, Peer: Peer{Current: true}, Elsewhere: true}
	for name, c := range map[string]struct {
		change func(*Absence)
		want   Fate
	}{
		"all is set":                    {func(*Absence) {}, Dies},
		"a moment too early":            {func(a *Absence) { a.For -= time.Nanosecond }, AwaitsVolume},
		"early, with nowhere to go":     {func(a *Absence) { a.For, a.Elsewhere = 0, false }, AwaitsVolume},
		"a year without the peer":       {func(a *Absence) { a.For, a.Peer.Current = 365*24*time.Hour, false }, AwaitsPeer},
		"a peer that is being rebuilt":  {func(a *Absence) { a.Peer.Unfilled = true }, HasOnlyCopy},
		"a peer that lacks one too":     {func(a *Absence) { a.Peer.LacksVolume = true }, HasOnlyCopy},
		"the last volume":               {func(a *Absence) { a.Elsewhere = false }, AwaitsOperator},
		"the last, and no peer":         {func(a *Absence) { a.Elsewhere, a.Peer.Current = false, false }, AwaitsOperator},
		"the data folder's own, linked": {func(a *Absence) { a.Data = true }, AwaitsOperator},
	} {
		a := due
		if c.change(&a); a.Fate() != c.want {
			t.Errorf("%s: its fate is %d, want %d", name, a.Fate(), c.want)
		}
	}
}
