package listen

import (
	"crypto/tls"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestTicketKeysRotateAndEndThoughTheSidesKeepSwappingThem(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		sides := [2]*Tickets{NewTickets(new(tls.Config)), NewTickets(new(tls.Config))}
		for i, side := range sides {
			go side.Run(t.Context())
			go func() {
				for keys, err := sides[1-i].Keys(t.Context(), [32]byte{}); err == nil; keys, err = sides[1-i].Keys(t.Context(), keys[0].Secret) {
					side.Learn(keys)
				}
			}()
		}
		keysOf := func(side int) []TicketKey { return must.Get(sides[side].Keys(t.Context(), [32]byte{}))(t) }
		has := func(side int, key TicketKey) bool {
			return slices.ContainsFunc(keysOf(side), func(k TicketKey) bool { return k.Secret == key.Secret })
		}
		first := keysOf(0)[0]
		time.Sleep(ticketKeyLife - time.Minute)
		latest := keysOf(0)[0]
		if latest.Left < ticketKeyLife-ticketRotation {
			t.Errorf("the key that seals has only %v left", latest.Left)
		}
		if !has(0, first) || !has(1, first) || !has(1, latest) {
			t.Error("a side lacks a key that is still good")
		}
		time.Sleep(time.Hour)
		if has(0, first) || has(1, first) {
			t.Error("a key has outlived its week")
		}
	})
}
