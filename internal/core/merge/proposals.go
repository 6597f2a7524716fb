package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// A proposal of release 1.2.0 is a line that crossed before it was durable on its own side. A crash may have left its sender without it.

// TakeBack merges those of ours that a peer of that release returns. It reports the messages whose bodies the crash has taken too.
func (a *Account) TakeBack(changes []Change) (bodiless []mailbox.ID) {
	if a.Health() != Sound { // the peer is about to send all that it has
		return nil
	}
	a.Merge(changes)
	for i := range changes {
		if changes[i].NeedsBody() && a.Ledger.Lacks(changes[i].Message.ID) {
			bodiless = append(bodiless, changes[i].Message.ID)
		}
	}
	return bodiless
}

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
