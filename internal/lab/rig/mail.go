package rig

import (
	"fmt"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
)

// BinOf returns the deleted mail that a side keeps.
func (r *Rig) BinOf(side int, account string) (all []ledger.Binned) {
	r.Must(r.Sides[side].Peek(account, func(l *ledger.Ledger) {
		l.EachBinned(0, func(m *ledger.Binned) bool {
			all = append(all, *m)
			return true
		})
	}))
	return all
}

func (r *Rig) WantBinned(when, account string, onA, onB int) {
	r.T.Helper()
	if x, y := len(r.BinOf(A, account)), len(r.BinOf(B, account)); x != onA || y != onB {
		r.T.Errorf("%s, the sides keep %d and %d deleted messages of %s, want %d and %d", when, x, y, account, onA, onB)
	}
}

// WantBinsReadable parts the sides, so that each needs its own bodies.
func (r *Rig) WantBinsReadable(account string) {
	r.T.Helper()
	r.Part()
	for side, s := range r.Sides {
		pins := must.Get(s.Bins().Pin(r.T.Context(), r.BinOf(side, account)))(r.T)
		for i, pin := range pins {
			if pin == nil {
				r.T.Errorf("side %d lacks the body of deleted message %d", side, i)
			}
		}
		body.ReleaseAll(pins)
	}
	r.Rejoin()
}

func (r *Rig) SendAndDelete(side int, account, name string, n, size int) {
	r.T.Helper()
	for i := range n {
		r.Must(r.Send(side, account, fmt.Sprint(name, " ", i), size))
	}
	r.DeleteUnread(side, account, name)
}

func (r *Rig) SetHold(account string, held bool) {
	r.Must(r.Sides[A].Change(r.T.Context(), account, func(a replica.Editor) error {
		a.SetLegalHold(held)
		return nil
	}))
}

// RestartBoth leaves neither side anything but its disk to know of the clocks.
func (r *Rig) RestartBoth() {
	r.Stop(A)
	r.Restart(B, r.Sides[B].FS)
	r.Sides[A] = &Server{FS: r.Sides[A].FS}
	r.Start(A)
	r.Settle()
}
