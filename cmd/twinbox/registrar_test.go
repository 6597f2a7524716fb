package main

import (
	"errors"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Nobody declares the machine gone. Trash is raised there while the sides are apart, and INBOX is quiet.
func TestALostMachineLeavesASmallGapBesideARealRegistrar(t *testing.T) {
	t.Parallel()
	options := pair.Options{Users: 1, Config: upgradeLease}
	for name, begin := range map[string]func(*testing.T) *pair.Pair{
		"a stand-in": func(t *testing.T) *pair.Pair {
			options := options
			options.StandIn = true
			return pairtest.Start(t, options)
		},
		"the directory": func(t *testing.T) *pair.Pair {
			return fleettest.Start(t, fleet.Options{Options: options, Pairs: 1}).Pairs[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := begin(t)
			fillInbox(t, p)
			awaitStatus(t, p.A, "both sides are enrolled", func(p status.Pair) bool { return p.Sides[0].UIDGap == 65_536 && p.Sides[1].UIDGap == 65_536 })
			before := must.Get(examine(p.A))(t)
			p.Wire.Cut()
			shown := pourIntoTrash(t, p.B)
			p.B.Kill()
			must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
			p.Wire.Heal()
			start(t, p.B)
			awaitRebuilt(t, p)
			if now := must.Get(examine(p.B))(t); now.UIDValidity != before.UIDValidity || now.UIDNext != before.UIDNext+65_536 {
				t.Errorf("INBOX was %+v, and is %+v", before, now)
			}
			// A starved machine may have given up on a raise, and so have shown a second UIDVALIDITY.
			now := trash(t, imapSession(t, p.A, pair.User(0)))
			if t.Logf("Trash is %+v, after %v", now, shown); shown[now.UIDValidity] == 0 || now.UIDNext < shown[now.UIDValidity] || now.UIDNext > 1<<20 {
				t.Fail()
			}
		})
	}
}
