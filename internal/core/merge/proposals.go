package merge

// A proposal of release 1.2.0 is a line that crossed before it was durable on its own side. A crash may have left its sender without it.

// AdoptProposals logs as ours the peer's that this disk has listed under that release, as if they were slips.
func (a *Account) AdoptProposals() {
	for _, p := range a.Ledger.Proposals {
		if p.Note != nil {
			if note := a.Ledger.Note(*p.Note); note.Exists {
				a.recordNote(note, ours)
			}
			continue
		}
		adopt(a, p.Message, p.Creates, p.Position)
	}
	a.Ledger.Proposals = nil
}
