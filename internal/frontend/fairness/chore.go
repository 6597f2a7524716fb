package fairness

import (
	"context"

	"twinbox.dev/twinbox/internal/mail/backend"
)

// Chore returns a turn for work that is done for an account while no client waits, and what ends it. It counts as that account's own.
func (p *Pool) Chore(ctx context.Context, key string) (_ backend.Turn, end func()) {
	account := p.Open(key)
	turn := account.Turn()
	return turn.PacedBy(func() error { return turn.Work(ctx) }), func() {
		turn.Rest()
		account.Close()
	}
}

// PacedBy returns the turn as the store takes one. work must call Work.
func (t *Turn) PacedBy(work func() error) backend.Turn { return pacedTurn{t, work} }

type pacedTurn struct {
	*Turn
	work func() error
}

func (t pacedTurn) Work() error { return t.work() }
