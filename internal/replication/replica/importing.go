package replica

import "twinbox.dev/twinbox/internal/core/merge"

// MayBeginImporting reports whether the sides are linked, and an account may count as being imported.
func (r *Replica) MayBeginImporting() bool {
	return r.conn.Load() != nil && r.side.CopyOnly() == 0
}

// Importing reports whether an account does so, as far as this side knows.
func (r *Replica) Importing(name string) (on bool) {
	r.nudge(name, func(a *account) { on = a.ledger.Importing.On })
	return on
}

// unserved is merge.Account.NeedsPeer, for all accounts.
func (r *Replica) unserved(s *state) []string {
	if s.link != nil || s.self.Fill == merge.Resumed || s.self.PeerGone {
		return nil
	}
	return r.importing.list()
}

// explainRefusal is for a client that is refused.
func (a *account) explainRefusal() {
	_, _ = a.step(func(*state) { // the client gets its own error
		if a.rules.NeedsPeer() {
			a.r.log.Warn("refused a client, as its account is being imported and needs both sides: bring the peer back, or run `twinbox declare-gone`; "+
				"then run `twinbox import imap` without --more", "account", a.name)
		}
	})
}
