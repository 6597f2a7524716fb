package protocol

// A catch-up joins accounts by the ordinary rounds. These rules say which of its work may be left out, or wait for other accounts'.

// A short backlog follows its bid, but the driver lets it linger, to cross with the report or the verdict. Each side then stores the
// peer's changes together with their numbers: a join takes three commits and two syncs in place of five and three, and no more round trips.

// longestLinger is in bytes. A leader's backlog crosses after the follower's, and not beside it, which on a narrow link must not take long.
const longestLinger = 32 << 10

// Lingers reports whether a message of so many bytes may stay here until the account's next one leaves, or a step leaves the account Urgent.
func (m *Message) Lingers(bytes int) bool { return m.lingers && bytes <= longestLinger }

// mayLinger is for a message that is being emitted. The next must be sure to come though the peer has not had this one.
func (a *Account) mayLinger(m *Message) bool {
	if m.Urgent || m.live || !a.bothSound() {
		return false
	}
	confirmsNothing := m.Taken <= 1 // the peer may be waiting for that
	wholeBacklog := m.Number == 2 && m.Through >= max(1, a.Ledger.Own) && len(m.Changes) <= a.sizes().chunk
	return confirmsNothing && wholeBacklog && m.Report == nil && m.Verdict == nil
}

// Joined is Account.Settled for an account that is not in memory. Both sides go through their queues, so one often
// comes to an account that the other has just dealt with. The caller must keep the account from having a step meanwhile.
func (s *Side) Joined(link uint64, name string) bool {
	defer s.tableOf(name).lock().Unlock()
	t := s.find(name)
	return s.on(link) && t != nil && t.kept.settled
}

// Awaited reports whether a client of either side has waited for the account on this link. Its work must not wait for other accounts' then.
func (a *Account) Awaited() bool { return a.urgent }

// EndsJoin reports whether a message of an account that is not Awaited only acknowledges a verdict, so that the leader may take it at leisure.
func (m *Message) EndsJoin() bool {
	rest := *m
	rest.Ack = 0
	return m.Ack != 0 && rest.OnlyHolding()
}
